# The target on 2,560 peers, with wide arcs

## The question, written before the run

Version 0.5 leaves 2.7% of the target's storm unanswered on 2,560 peers, and over half of its hot keys' writes. Do wide arcs, one beat, the signer's word and slow refills answer 99.99% of them, with a p99 under 1,200 ms? And where does the time then go?

One machine cannot say. It holds 320 real peers, which are 8 wide arcs, so every hot key shares an arc with another, and the hot streams are three quarters of all writes. Its packets never leave the kernel.
2,560 peers at about 50 ms of CPU a second need 128 cores, their clients 55, and each host's tunnel about one more. Version 0.5 ran on 64 hosts of 8 cores, and those leave room for hosts that lose half of their CPU to other tenants. So that is the size.

## The second question, written before its runs

The second run answered 94% of the storm's writes, where the prototypes had answered all but 2. It had another seed, and hosts that lost twice as much CPU. Is the code worse than its prototypes, or was their one run lucky?
Only the two builds in turn, on the same hosts and seed, can say. Each can stop when the storm ends.

## The third question, written before its run

Five fixes came from those runs. What does the landed code do through the whole scenario, the cut included, on a seed that nobody has seen?
