# Large entries on a narrow link

## Problem

The first run on separate hosts (4 hosts of 8 cores, 480 peers, 80 ms, 1% loss) began by loading 1 MB for each peer in 100 kB values.
Each host needed to receive about 3 GB. Within two minutes each had sent 13 to 18 GB, single peers held 500 MB of queued messages,
and the 8 GB disks were full. Every earlier test had used small values or wide links.

We reproduced it in the simulator (`TestOverloadedUplinksCarryLittleTwice`): 26 peers with 5 MB/s uplinks, offered three times what
a coordinator can broadcast. It saved 24 of 240 writes and moved 871 MB.

## Wrong guess

We blamed resends: a stalled coordinator sent its whole proposal again, a lagging voter fetched 2 MB from another source at every
timeout, standbys got uncommitted blocks twice, and clients resent after a wait that allowed for their own link alone. All four were
real and all four are fixed (a small reminder replaces the resend; it relies on links keeping their order). Together they gave 23
saved and 838 MB: no gain.

## Cause

The coordinator refused new entries once an app's lane was a second behind. The client then turned to other voters, as it must to get
round a censor. They relayed the entries, and the coordinator had to accept relayed ones or be deposed. So the refusal did nothing, the
queue grew until every entry in it had timed out, and then the voters deposed the coordinator anyway.

## Options

| Option | Why not |
|---|---|
| The coordinator refuses relayed entries too, and voters believe it | any censor would say "overloaded" |
| Longer patience under load | the queue still grows, and real failovers slow down |
| **Voters do not relay or time entries of an app that they see filling the blocks** | chosen: it rests on what each voter sees committed, not on the coordinator's word |

The price: a lying coordinator can leave out single requests of an app that is getting 32 kB or more into every block of that arc.

## Figures

The first two rows are from a ring that split into two arcs partway through, which we had not intended; the others are from one arc,
whose uplink allows about 80 writes.

| Build | Saved of 240 | Moved |
|---|---|---|
| before | 24 | 871 MB |
| no blind resends | 23 | 838 MB |
| heavy apps not relayed | 63 | 248 MB |
| a lane is also refused once it holds four blocks' worth | 70 | 254 MB |

## With a split

Left to split, the same ring kept its goodput but not its thrift: it saved 88 writes and moved 551 MB, where the test would allow 440.
About half of what it committed was committed after its client had given up. Three more ideas did not mend that, and none was kept: a
limit of two blocks for a lane (64 saved, 558 MB), keeping later chains on the bulk connection too (63, 569 MB), and refusing requests
that are near their deadline (84, 537 MB). [Parcels](parcels.md) mended it for values of this size, and the test splits again.
