# LD1: a crowd that knew its arcs could time out another app's write

**Fixed.** If a hundred clients wrote at the same moment to peers whose uplinks have 2 Mbit/s, another app's write could time out, on about one ring in six.

**Shows.** Version 0.5 has it too, but it had become commoner. These are failures on the same 144 shifts of the seed, and only the first and last differ by more than chance.

| 4fdf3b8f | Before the beat | 32104f3a, the beat | faa441dd, and the commit before | 807303d5 |
|---|---|---|---|---|
| 11 | 12 | 19 | 15; 15 | 26 |

**Cause.** It went with [J23](J23-a-crowd-of-first-contacts.md), by the same changes, so late writes probably drew the same redirects and lookups. Why it had become commoner was not found.

**Test.** `TestACrowdThatKnowsTheArcsStopsNone`, now on six rings. No write failed on 48.
