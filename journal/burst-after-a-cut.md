# The burst after a cut

**The burst has no one cause, and the goal of 5 s is still missed where CPU is short.** The long tails after it were single arcs with [starved coordinators](pulse.md).
A later look found [why these changes showed so little](upheaval.md).

## What it consists of

`experiments/healing/costed.py` builds a simulator that splits its CPU by message. These are 640 peers at a quarter of the load, through a 30% cut of 40 s, before the changes below.

| A peer's ms of CPU a second | Calm | 5 s into the cut | The first 5 s after it |
|---|--:|--:|--:|
| Blocks, ballots and answers | 9.3 | 4.1 | 3.7 |
| Handshakes and connections | 1.4 | 3.7 | 7.4 |
| Acknowledgements and wake-ups | 4.3 | 7.9 | 5.5 |
| Pings, searches and relays | 0.5 | 5.2 | 3.3 |
| Holders catching up | 1.2 | 0.4 | 2.5 |
| Lookups | 0.3 | 0.7 | 2.3 |
| Rounds of reads | 0.7 | 0.6 | 1.5 |
| Uplink probes | 0 | 0 | 1.2 |
| Placement's questions | 0 | 0.3 | 0.7 |
| **All, with the rest** | 18.5 | 24.7 | 31, which was all that there was |

Withdrawals, finishers, copies and changes of term were each about 1% or less. The handshakes were pages', devices' and peers', in about equal parts.
Real peers on one machine showed the same kinds of message, with 85 packets a second in the calm and 160 after the cut.

## What changed

| Change | Why | Alone |
|---|---|---|
| Voters do not blame a coordinator that answers while the arc is out | Each arc came back with its best voters shunned, and its clients at the wrong one | 8 changes of term in the cut, not 38 |
| A refusal repeats the probe of an arc that is out, as does another arc's return | Probes waited for the budget of retries, so refusals outlasted the cut by up to 9 s | no gain that showed while CPU was short |
| A peer goes on naming the owner of a silent joining address | An unnamed question needs TLS. Peers that thought their ring small knocked at every address, and the dials opened as the cut healed | the last failure came 3 to 9 s sooner, in a build that had gained from other work too |

    ringlab sim experiments/healing/packed-cut.json --peers 320 --load 0.25 --cores 8 --seed 31

The calm takes three quarters of those cores, and seed 33 had only 7. The seeds are new. "After" has the same day's cheaper peers and clients too. A failure is counted when it ends, which is up to 5 s after it began.

| Seeds 31, 32, 33 | Requests that failed after the healing | The last, s |
|---|---|---|
| Before | 800, 872, 1,590 | 10.8, 10.4, 17.3 |
| **After** | 548, 558, 902 | 10.0, 7.6, 12.7 |
| And fewer second dials, and rarer stand-in rounds on a late machine | 669, 466, 761 | 8.9, 9.8, 12.0 |
| And a new client that turns to one stranger a second | 472, 530, 664 | 8.8, 7.9, 12.2 |

**On 16 packed real hosts the first 10 s were no better:** 54% of writes were answered, before and after. The failures that followed lasted 33 s before, and 57 s after on hosts that lost far more of their CPU.
On 10,240 peers the hottest arc failed on and off for 30 s, and again at a later handoff. Its coordinator needs 165 ms a second, and no peer on those hosts got over 180.

## Not kept

`experiments/healing/fewer-reactions.patch` has the last two rows. Their gains are near the noise. Fewer dials would keep a peer without UDP out of reach for up to 16 s more, and the limit on strangers made an honest arc change term on a slow network.

Pausing a standby's catching up while its machine is late gained nothing that showed. Smaller fetches, or a lower priority for them, gained 9 to 25 ms of 390 on the writes beside them, over eight seeds that differ by more.

## Some of the findings were the checker's

Most of `serves`' findings on real hosts ran from just before the cut to just after it, in arcs that had been out. The checker left out failures behind a lock before it saw that their own arc was out, so nothing parted the two.
Nine answers and the next 31 refusals, which a hot key gets in 0.15 s, passed for 20 s of starvation. Such failures now stay, and end the stretch as other failures in an outage always did.

## What to try next

- A handoff that only drops a dead standby stalls a hot arc like any other. It could wait for the replacement.
- A hot arc's coordinator has no slack on a shared host. Less work for each of its requests would do more than any rule about roles.
- A page or device whose request is late opens up to ten connections.
