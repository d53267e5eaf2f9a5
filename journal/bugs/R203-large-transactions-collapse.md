# R203: too many large transactions at once saved almost none

**How it showed.** Four real peers that all vote in eight arcs were sent 72 transactions of 1 MB at a time, each on four keys. They saved 4 of 288, and 270 of 288 single puts of that size.
In the simulator 2 clients saved 51 to 79 transactions of 100 kB in 15 s, and 24 clients saved 1 or 2.

**Cause.** There were four, with [R204](R204-clients-fill-a-downlink.md).

| Cause | Fix |
|---|---|
| A transaction needs all of its arcs, and each picked by itself what to serve. Most got some arcs, locked keys there, and had to be carried to the others only to be refused | The client asks one arc first, and the others with its yes, which they put first. An arc with no other large vote says so at once, and the others are then asked without waiting |
| Every app could spread one parcel whatever the window, oldest first, so 16 apps made all of them late | Apps take turns for the window, each with the write that has longest to live. The least window is 128 KiB, down from 512 |
| Voters' relays of large writes took up to two thirds of their uplinks, ahead of the parcels. An arc that was only spreading did not count as busy, so they insisted on each, and deposed coordinators | An offer makes an arc busy. Once a timed large write has run out in a busy arc, a voter times no new one for 10 s |

| | Before | After |
|---|---|---|
| Simulated, 24 clients: saved in 15 s | 6 | 61 to 68 |
| Real, `ceiling -copy 0 -arc-peers 1 -clients 24 -rounds 4` on four cores: saved, of 288 | 4 | 17 |
| The same: another app's small writes that failed | 57 of 125 | 3 of 130 |

**Tests.** `TestMoreLargeTransactionsThanArcsCanCarryStillSaveSome`, `TestALargeTransactionWaitsForOneArcOnlyIfThatHasOthers` and `TestKeysAreFreeAgainAfterABurstOfLargeTransactions`.

**Cost.** A large transaction across arcs takes one more round trip, or about twice as long if its first arc has another large one under way. A censor that shares its arc with many flooding apps is found later, since voters time their large writes in turn and now rest between.
`Coming` has a new meaning with no bytes, which earlier clients ignore.

Near an arc's capacity, that doubling makes transactions time out. A tester of the fix ran eight writers of 150 kB and eight of 10 kB, on four keys each, against four real voters with 10 Mbit/s up and nearly full cores. Of the large ones, 83 of 152 were saved, against 185 of 212 by the earlier client. Without the small writers, 183 of 184 were. The simulator saves 315 of 429 over nine seeds, and 529 of 613 if no client waits for its first arc.

**Left.** [R322](R322-large-writes-crowd-out-their-own.md). A transaction still goes whole to each arc for its vote, and again for its resolution.

**What failed.** Arcs that all favour the lowest hashes saved 24. Asking one arc first only after a client's own timeouts saved 23 to 32, since the first wave's leftovers filled the next.
Doing so only when the timeout leaves time for two rounds on home links left the real run as it was.
Letting a client ask all arcs behind up to two other large votes saved 515 of 592 in that simulated mix, but a sixth fewer in the burst. On real, starved processes it saved 42 of 86 against 37 of 84, so it was left out.

**On those four cores** six transactions at a time saved 27 in about half a minute, so 17 in 21 s is about what the disks carry. Keys were free 21 to 27 s after the burst, against 30, since each abandoned intent still costs every arc a large block.

**Calls that ended seconds past their timeout,** with 900 puts of 1 MB at once, wait for nothing but their context. In a run where they ended up to 7.8 s late, bare timers in the same starved process rang up to 3.8 s late. Nothing was changed.
