# Copying an arc without a marker block

## Agreeing on a height

More than f voters must describe the same state. A marker block would name that state, but needs a
super-majority, and a wiped voter may be the very one that the arc is waiting for. So the receiver
names a height, and each voter takes a snapshot when it stands there.

An idle arc has every voter at one height, and a small one copies in three round trips (253 ms at 80 ms).
On a busy arc that first try fails, and shows how fast the arc moves; the next aims ahead. With a
block every 1, 20 or 80 ms the copy took 513, 589 and 529 ms.

Only a few voters should scan, but a voter asked later has already passed the height. So keeping and
scanning are separate: all voters keep the snapshot, which is cheap, and f + 3 scan. A fetch names a key
range, so every voter can serve data without having scanned.

## Moving only what was missed

Buckets alone do not do it. Keys are hashed, so changes fall evenly: 160 changes in a 16 MB arc touched
nearly every bucket. With a 4-byte digest for each record, the receiver took in 139,702 bytes for 126,720
missed, and sent 69,070. Digests can be that short because the bucket's SHA-256 is the real check and a
retry has a new salt. The price is that a bad piece does not prove a lie, so holders are shunned for a
time, never for good.

The weak case is few changes among small records. With 1% of 200-byte values changed, the digests (167,516
bytes sent) were twice the 76,800 missed. A second level of digests might cut that, for another round trip
on each bucket; it was not built.

## A wrong guess about relays

The first version relayed each ask through one public voter, drawn afresh each time, on the guess that
resends would soon find an honest one. A sweep of 40 seeds for each of ten kinds of lie, with 6 liars among 19
voters, showed otherwise. With 6 of the 7 public voters lying, most relayed answers were spoiled, and the survey
closed on six false heights and one true one. Now an ask that was not enough goes through every public voter.

| Lie | Worst of 40, one relay | Worst of 40, all relays |
|---|---|---|
| Height too low | not done in 20 minutes | 4.6 s |
| Height too high | 88 s | 4.6 s |
| Refuses to hold | 121 s | 6.3 s |

`TestOneHonestRelayIsEnough` keeps the case.

Asking through every relay each time was wasteful while a receiver waited for a height: in a ring growing to 200 peers, a copy took in
197 reports from 19 voters. A relay that has brought an answer is now relied on for three asks, which made that 148. Over 40 seeds
of each lie, no mean time rose by more than 2%.

## A slow downlink

The simulator limits only uplinks, so no run had shown whether a newcomer catches up in twice what its link needs. With a queue
in front of the receiver it did not. At 1 Mbit/s, 11 MB was not done in 177 s, against a need of 88 s. At 4 Mbit/s, 14 MB cost 20 MB.
Each holder had a few seconds to answer, the receiver's own queue was longer, and so it asked another holder for the same bucket.

Shrinking the window when pieces are slow would let a few slow liars throttle the copy, so that was not tried. A fetch is now overdue only
after twice the time that all those under way need at the rate seen so far, and the window starts at 4. The two copies took
93 s and 14 MB.
