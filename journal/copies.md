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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### How a copy runs

| Step | What happens |
|---|---|
| Survey | The receiver asks every voter for its height. It signs each question, and the voter signs the whole question again with its answer. |
| Pick a height | It takes a height that more than f voters offer, which needs no new block, so a stalled arc can be copied. If the voters have moved past it, it picks one a little ahead, and the coordinator commits empty blocks to get there if need be. |
| Vouch | Every voter keeps a snapshot at that height. f + 3 of them cut it into buckets of about 256 KiB and sign the manifest of bucket hashes. Past 4 MiB they also sign ever longer beginnings of it, so fetching starts while they scan. More are asked if some refuse, disagree or stall. The receiver needs more than f signatures of each. |
| Compare | The receiver hashes its own data in each bucket's range, and skips those that match. |
| Fetch | For each other bucket it sends a 4-byte digest of each record that it has. The holder says which to keep and sends the rest. Records that it does not keep are deleted. |
| Check | A bucket is written only if it has the manifest's hash and size, and no key outside its range. The manifest must cover the arc exactly, and hold at least the bytes that the voters claim. The copy is done after a sync. |

The data on disk is the only record of progress. After a crash, or if the holders lose the snapshot,
the receiver gets a new manifest and fetches what still differs.

A holder that sends a false piece or stalls is shunned for 2 s to 256 s. It is not taken to stall while the receiver's own
downlink, if that carries at least 100 KiB/s, may be the cause. Once an attempt has stalled, 4 KiB/s will do, so a copy ends over 80 kbit/s.
Voters go on inviting a peer that is copying for 15 minutes, and a second more for each 2 KiB of the arc.

A holder sends data through a relay only if none with a direct link serves well, or a seat waits.

### How fast

| The copy is | It goes |
|---|---|
| of a peer that is due a vote, while a seat is empty or its voter is absent, leaving, barred or out of room | at full speed |
| of such a peer, if the arc has at most 256 MiB and so can be copied before its voters settle | at full speed |
| any other, from a holder that has committed no write for a minute | at full speed, after those above |
| any other | in a *trickle*: each holder sends 128 KiB/s for all such copies together, or an eighth of its uplink if it has measured that to be more |

A holder whose timers run 4 ms late or more is short of CPU, and trickles up to eight times slower, even with no writes, unless the arc has under 64 MiB.

So 19 holders refill a standby of 4 GB in about half an hour, and two in an hour. Over UDP a trickle's packets are evenly spaced. Over TCP its pieces are.

### A cohort's first state

Until a new cohort has committed a block, too few of its voters may hold the arc to vouch for it. So a new voter that gets too few answers in 2 s also asks the voters
that handed over. They vouch for the state that the cohort starts with, from their disks alone, whether or not they have a place in it.
More than f of one cohort must sign: the two are never added up. Voters whose cohort a checkpoint has retired are not asked.

### Replacing a whole copy

A holder that lags too far, or whose data has rotted, keeps what it has until the replacement is verified and on its disk.

| Stage | The old copy | After a crash |
|---|---|---|
| Until more than f voters vouch for a later state | Goes on voting and serving, unless it is known to be rotten | Opens as it was |
| While the difference is fetched, into a staging area beside it | Is paused, and resumes if the fetch fails | Opens as it was |
| Once every bucket matches | Is given up in one write, and the staged records are moved into place | The move finishes, with no help from other peers |

A copy whose buckets all match ends even if its epoch has. The peer needs room for the difference meanwhile. A peer with no whole copy writes in place.

### Spares

| When | A spare |
|---|---|
| The peer needs the room | Is deleted, those farthest from the peer first |
| The store is due for its purge, twice a day | Catches up, deletes included, unless it is under an hour old |
| It has not caught up after 30 minutes of running, or the peer no longer offers its arc | Is erased, so that deleted values go |

Voters serve a former member for 30 days. More than f of them must remember it.

### Hashes

A bucket's hash is that of its leaves, which are runs of about 16 KiB that end where the keys say. A large value counts by the hash in its head,
so voters read only the values that they send. A scrub reads the holder's own, and so does a receiver. Scans and pieces are read beside the thread that votes.

A voter remembers the leaves of its last scan, in about 8 MB for each GB, and reads again only those that it has written to since.

### Limits

| What | Limit |
|---|---|
| Fetches under way | At least 4, or half as many after each stall. The number follows the path, so that a piece takes about 2 s, with 2 to 8 from one holder. One from a holder that trickles |
| Their memory, for all of a peer's copies | Half of its budget for queued bytes: 12 to 128 MiB |
| Upload | The peer's upload limit. The receiver that has gone longest without a piece is next. |
| A copy that a seat waits for | Gets 7 of 8 turns in a holder's queue, and of its UDP packets for copies. While it flows, the receiver's other copies keep to one fetch. An arc that is out favours only as many as it needs, each for a bounded share of what it says is left |
| Without UDP | up to 8 TCP connections to each holder, while under half of the peer's connections are in use |
| Snapshots on a holder | One for each receiver in a cohort, so no receiver can crowd out another |
| Life of a snapshot | 30 s after the last ask, and at most an hour |
| Empty blocks that receivers can ask for | 32 at a time, and 50 a second for a cohort in the long run |
| Manifest | One message. About 320 kB for each GB |

### Figures

A returning peer receives [about as many bytes as it missed](figures-of-earlier-releases.md#a-returning-peers-copy), and sends 4 for each record in a bucket that differs.
When few small records change, spread over the whole arc, those digests outweigh the changes. `go test -v ./internal/handoff` prints both.

| Its downlink | Arc | The link needs | It took |
|---|---|---|---|
| 50 Mbit/s, with UDP and without | 300 MB | 48 | 54, 61 |
