# Where the ring breaks

## The questions, written before the runs

40,000 peers fit their hosts only at a quarter of the load. These rings are small enough that their hosts have room, so that what breaks is the product.

1. Do 2,560 peers answer 99.99% of the storm's writes at the whole load, with a p99 under 1,200 ms? That takes 48 hosts.
2. What breaks at twice and four times the load, with ten times the hottest record or account, and in a storm of 20%? The clients alone need up to 30 cores, so one machine cannot tell. Each is 640 peers on 16 hosts.
3. Do wobbling budgets bounce any data on separate hosts, with wide arcs? That is 640 peers on 8.
