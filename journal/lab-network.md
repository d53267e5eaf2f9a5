# A lab network that collapses where real ones do

## The problem

The simulator said that one account takes 1,000 transfers a second. On real hosts with 1,500-byte packets and CUBIC it took 50, and
collapsed at 100. The simulator sent any message in one flight, and drew one resend for it. What it lacked was the congestion window:
at 1% loss and 80 ms a connection carries about 12 packets a round trip, so a block of 50 kB takes three, and the next block is larger for it.

## Three ways to model TCP

| | Events for a message that fits | Why not |
|---|---|---|
| Every packet and acknowledgement is an event | two for each packet | a day of copies is 80 million packets at 320 peers. Not built |
| A formula for the rate, from the loss | one | it has no slow start, and no memory of the last loss, which is what a busy connection suffers from. Not built |
| **The sender draws each packet's fate, and acts when it would have heard** | one | chosen |

The third keeps a list of what is in flight and of what was lost, and sets a timer only while the window holds bytes back. It knows
the future, so acknowledgements are never lost or queued. A downlink belongs to another host, which may be running at the same time,
so its drops are the exception: the receiver holds the bytes for a round trip, and sends word back.

One stream alone gets 96% of a clean 10 Mbit/s line, as Linux's does. With 1% loss it gets 18%, where Linux got 15% with single losses.

With 40,000 hosts that only echo, one worker went from 0.74 to 0.55 million events a second, and from 1.3 to 1.9 GB. `home-storm` has 3% more events.

## Calibration

Writes answered at each step, and their p99 at the first. The code is ec1a25e's throughout, and each figure is one run.

| | `warm-account` | `ingest` | `hottest-account` |
|---|---|---|---|
| Real hosts, real CUBIC | 100% in 1,387 ms; 19%; 4% | 100% in 952; 70%; 25% | 1.3% |
| The earlier simulator | 100% in 734; 100%; 100% | 100% in 435; 100%; 100% | 100% |
| First try | 100% in 1,340; 97%; 30% | 100% in 903; 99.2%; 52% | 1.2% |
| That with every loss single | 100% in 2,560; 42%; 2.5% | 100% in 823; 96%; 44% | |
| **With jitter counted in the round trip** | 100% in 1,280; 37%; 26% | 100% in 868; 96%; 50% | 0.9% |
| 200 real processes on that model, on 4 hosts of 8 cores | 100% in 1,724; 41%; 27% | 100% in 1,160; 97%; 47% | 2.3% |

The first try's acknowledgements came back in 80 ms, where the mean is 85. Those 6% took `warm-account`'s second step from 97% to 37%, so that
step lies on the cliff, and shares past it say little. Nothing else was fitted. The model stays kinder than the real hosts under overload.
Real processes on it give the simulator's figures, so CPU time is not the reason. Delayed and lost acknowledgements may be.

## Guesses that nothing measured

- A quarter of the loss comes in outages. Outages defeat parity but help TCP, which halves its window once for a run of losses, so neither
  extreme is the hard case for both.
- Queues hold 100 ms. The transports were compared at 50 and 300.
- Heavy-tailed sessions are log-normal with a spread of 1.5. A peer's first session is drawn as the rest of one that is under way. Scenarios ask for them, and
  the older ones keep exponential sessions, so that their figures can still be compared.

Routers and networks without UDP are dealt out in turn, not drawn. The largest app sends a quarter of a small ring's traffic, and one seed in 25 would have left it no UDP.

## Real processes

The choice was between network namespaces with real kernels on emulated links, and running this model in real time. Namespaces need root, and
one forwarder for every packet. The model took the place of the runner's own guess at TCP. Sockets behind NAT get made-up addresses that
encode their real ones, so that a third peer can be told of one and punch through.

## Declared data

Storing it was out of the question, and so was sharing one buffer among many records: hashing a gigabyte for nine voters takes seconds for each copy.
So a copy fetches filler through its ordinary window, and the peer's own disk notes what it has. An arc of 1 GB then takes minutes.

Moved bytes were first counted from samples, as a whole arc for each copy that ended. That gave 575 GB for `home-day`, where 119 GB crossed
the links, since a returning holder's catch-up looks like a copy. They are now the bytes fetched.

## Old rings and devices

A past is made up, with the product's own code for shortening a lineage: a handoff every 15 minutes, among holders of whom 2% are replaced each day.
A month of it is about half a megabyte for each arc.

Devices at first kept their clients for good. Each then held that lineage for every arc that it had used, and 3,200 of them took over 30 GB. They now close
after 10 idle seconds, which is also harder: seven requests in ten come from a client that knows nothing.

## What the harder network broke

Eight tests missed a wait or a cost, and none gave a wrong answer. Six move large values or copies over TCP. The other two had passed by their seed:
on the earlier network, a standby among liars lagged in 3 seeds of 10, and a read starved behind intents in 1.
