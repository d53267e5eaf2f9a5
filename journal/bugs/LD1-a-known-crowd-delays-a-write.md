# LD1: a crowd that knows its arcs can time out another app's write

**Open.** If a hundred clients write at the same moment to peers whose uplinks have 2 Mbit/s, another app's write can time out, on about one ring in six. Nothing is lost.

**Concerns** apps.

**Found by** the control of [J23](J23-a-crowd-of-first-contacts.md), which had passed on its one seed.

**Shows.** Version 0.5 has it too, but **it has become commoner.** These are failures on the same 144 shifts of the seed, and only the first and last differ by more than chance.

| 4fdf3b8f | Before the beat | 32104f3a, the beat | faa441dd, and the commit before | 807303d5 |
|---|---|---|---|---|
| 11 | 12 | 19 | 15; 15 | 26 |

**Cause.** Not traced, and no fix was tried. It is probably [J45](J45-a-crowds-flood-fails-another-app.md)'s. The last step has the changes to holding and throttling writes, to withdrawals and to probes.

**Test.** `TestACrowdThatKnowsTheArcsStopsNone` is marked, and otherwise unchanged. `TestACrowdThatKnowsTheArcsSparesMostRings` fails if it shows on over half of the rings.
