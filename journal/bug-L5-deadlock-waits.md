# A few busy keys stalled for good (L5)

**How it showed.** 26 transactions a second on 12 keys fell to under half after a pause, and stayed there.

**Cause.** A vote that met an older intent waited 250 ms, while its attempt held in another arc the lock that the older one waited for.

**Fix.** Such a vote is refused at once, unless its transaction lies in one arc.

**Tests.** `simring/shared_keys_test.go`.

**Cost.** More attempts when transactions across arcs conflict.

With [T7](bug-T7-backdated-reads.md)'s claim on a key, that is the likely reason why contended trials carried a quarter more packets than at d6ef6ac. Most of it was a bug, [R122](bug-R122-reads-and-transfers-refuse-each-other.md). In the simulator, 14 peers took 15 transfers and 15 reads of two keys a second, all on four counters,
beside as many plain requests, while one peer after another restarted. One seed, 120 s:

| Build | Packets | Votes in proposals | Mean wait of a transfer, and of a read | Timed out, of about 3,660 |
|---|---|---|---|---|
| Just before both fixes | 269,278 | 36,818 | 209 and 155 ms | 0 |
| With both | 373,768 | 80,902 | 511 and 845 ms | 86 |
| Without this one | 270,537 | 37,300 | 215 and 186 ms | 0 |
| Without T7's, and the same with R122 fixed | 290,636 | 42,574 | 242 and 187 ms | 0 |

With 40 counters and no faults, packets rose by 1 to 2%, and in an idle ring not at all.

On other contended loads it adds 12% to the bytes that peers send, and [two milder rules failed](promises-check.md#follow-up-at-54c3343).
