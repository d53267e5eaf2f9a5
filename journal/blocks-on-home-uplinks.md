# Blocks on home uplinks

## The problem

The first storm with limited uplinks never began. Its preload of 40 kB values was more than coordinators could send, which should
have cost some seconds. Seven minutes later, under light traffic, about nine requests in ten still failed.

Counting messages on 56 peers showed why. Proposals were 6 MB each, and 18 copies take 17 s at 50 Mbit/s. Voters deposed each
coordinator before its block had left, and the next proposed the same entries. Voters also shared late entries with each other, up to
2.3 GB in 10 s, and each relay renewed an entry's life, so the work never expired. The first arc's height stood still for the 90 s
that I watched.

## The choice

- A term starts with blocks of 64 KiB, and grows them while they are certified in good time.
- A voter has at most 16 KiB, or one entry, shared with the others at once. One entry is enough to make them time the coordinator.
- A relay does not renew an entry's life.

The same burst then drained within about a minute.

My first pacing went by a block's whole time. On slow disks that never looked fast, and a greedy app saved 6 writes where it had
saved 1,515. Pacing now subtracts the term's fastest block, and it saves 1,280.

## One large value

One value of 1 MB takes 10 s to reach a super-majority at 10 Mbit/s, and was not saved in a minute. Having voters pass blocks on to
each other would share that load.

That one value also took its arc out for over 90 s: voters read the sending as silence, and each new coordinator tried it again. Having
the coordinator give notice first got it saved, in 44 s, but the arc still stalled for a minute more, on the standbys' copies and on
resends of the entry. With those copies on the bulk connection, and resends answered from a kept receipt, it is saved in 17 s with no
change of coordinator. The notice is a liar's way to stall too, so it has a budget, and that leaves transactions above about 1.5 MiB
unable to pass such a link. [Parcels](parcels.md) have since replaced this, but for older releases.
