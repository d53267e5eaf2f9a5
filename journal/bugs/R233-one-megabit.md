# R233: on slow uplinks, large writes depose one coordinator after another

**Open.** Where every uplink has only 1 Mbit/s, almost no write of 10 to 30 kB is saved.

**In full.** Where every uplink has about 1 Mbit/s, writes of 10 to 30 kB depose one coordinator after another, and 19 voters save almost none.

**Concerns** volunteers.

**Shows.** Every voter has 1 Mbit/s, and a client makes 12 writes, one after another, each with 5 s.

| Voters | Value | Saved | Changes of term |
|---|---|---|---|
| 4 | 10 kB | 12 | none |
| 4 | 30 kB | 11 | one |
| 7 | 30 kB | 4 | about one a write |
| 19 | 10 kB | 0 | about one a write |

Small writes can do it too, in a burst. Seven voters with 1 Mbit/s and buffers of 2 s took a preload of 40 values of 900 bytes, and then under two writes a second. On 4 seeds of 16 none of those was answered in 10 s, as coordinators were deposed in turn.
An earlier build of this release lost some or all on 5 seeds, and without the preload neither lost any. `TestAnArcOnSlowLinesWithDeepBuffersGetsOverABurst` is marked. The test of traces had passed on that ring by its seed, and now has a warm-up of 40 s in place of 6. It passes so on 24 seeds of 24.

**Cause.** A voter takes 8 Mbit/s for granted until it has measured its own uplink, which it does only after a slow commit. With 19 voters there is a second cause. The coordinator's pacer begins at 1 MB/s and keeps half of that, so a broadcast overflows its own line, which drops acknowledgements and heartbeats with the rest.
Voters take that for silence. The client takes it for a crash, and sends its write to all of them. Each then shares it with every other.

**Eased.** A voter waits longer before it shares a write of up to 16 KiB that would cost it over 64 KiB to share: as long as 1 Mbit/s takes to send that, which is 1.5 s for 10 kB and 19 voters. A censor of such writes lasts that much longer.
On 2.4 Mbit/s, 19 voters and writes of 10 kB lost a write or a coordinator on 3 of 8 seeds before, and do on 2 of 16. `TestACoordinatorAsSlowAsTheOthersStays` has that case, so a change of timing elsewhere can fail it.

Longer votes ([R440](R440-clocks-restored-too.md)) did fail it, and a trace showed a third cause. Small messages pass large ones, so a reminder came before its proposal, which was then sent twice.
A coordinator now sends no reminder of a large proposal for as long as 1 Mbit/s takes to broadcast it, up to 2 s. With 4 voters on 2.4 Mbit/s and 12 writes of 60 kB, 9 of 48 seeds failed before, and 2 do.
Delaying the sharing of large writes instead gave 5. Neither changes the case of 19 voters and 10 kB, which fails on 8 of 48.

**What a voter needs.** Two arcs at the peak, 6 writes and 30 reads a second each, share 19 voters. A third accept connections, and the rest have 1 Mbit/s up and 5 down.

| Public voters' uplinks, Mbit/s | Answered | p99 of all requests on three seeds, ms |
|---|---|---|
| 3 | 78%, on one seed | |
| 5 | all | 970 to 1,160 |
| 10 | all | 410 to 450 |

On 3 Mbit/s lone writes of 15 and 30 kB kept their coordinator in twelve runs of 60, but one later run of 100 at 15 kB did not. There a flood of 120 kB stops no other app.

**With [carriers](../carriers.md)** 3 Mbit/s serve the peak, and 7 voters on 1 Mbit/s save 100 writes of 30 kB in one term. With 19, writes of 10 kB are saved but can still cost a term, and those of 30 kB fail.

**Tests.** `TestTheSlowestLinesAllowedServeThePeak`, `TestAFloodOfLargeWritesOnSlowUplinksStopsNoOtherApp`. `TestThreeMegabitsServeThePeak`. `TestACoordinatorOnOneMegabitStays` is marked for 19 voters. With the later reminder its case of 4 passes, on the one seed that it has.

**Failed.** Measuring after each failover saved a few more with 4 and 7 voters, and prevented almost no failover. Telling the voters their true rate mended those sizes, and not 19.

| Later attempt | Result |
|---|---|
| Voters that know their true rate, and a pacer that begins below it | 19 voters on 1 Mbit/s saved 9 of 12 writes of 10 kB, with three changes of term, and none of 30 kB |
| A pacer that lowers its floor at the first queue that it meets | on 2.4 Mbit/s 1 of 16 seeds failed, but more of them were slow |
| No silence check, and more time, for a write that costs much to broadcast | 1 of 16 seeds failed. It was left out, since on any line a dead coordinator would then keep such a write waiting for up to 3 s more |
