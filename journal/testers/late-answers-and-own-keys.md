# Testing late answers and a group's own key, at 54b67ee4

Unchanged programs ran as separate processes, with cohorts of 4. No confirmed write was lost or applied twice, and no page was wrong. But FP3's fix has two holes, and CL24's costs a little more than it says.

## Finds

Each has a script, and its control passed. None loses anything.

| Id | What happens | Promise | Repeats |
|---|---|---|---|
| FS1 | A gateway hears an answer a minute late, and is then cut off for 30 s, or its arc is out. Its next write under an app's own id gets 504, though all has been well for 30 s and a get was served | P14 | 10 of 10 |
| FS2 | At 2 Mbit/s, while large values beyond the page keep changing, one write of the group's own key makes a sorted page `unavailable` | P87 | 4 of 4 with a limit of 200, and 2 of 4 with a limit of 1 |
| FS3 | The arc splits while an answer is late. 20 s after it is heard, a write under an app's own id gets 504 in the upper half | P14 | 5 of 12, and 0 of 12 in the lower half |

FS1 and FS3 are also at 6bfa702f. `refreshClock` gives up after 20 s, and asks only at the arc's start. Those causes were read.
FS2 came with CL24's fix: 6bfa702f serves each such page in 2.1 s. CL24's cost has the page of over 128 keys, but not the page that is only the own key. CL21's entry has neither.

## What held

| Trial | Result |
|---|---|
| CL24's script | 8 of 8 right |
| 7,777 sorted pages, with random limits, prefixes and directions, amid 14,857 transactions in new groups | Each was a state that its group had during the call. At 6bfa702f, 89 of 5,680 were not |
| 7,679 more on 4 arcs, with transactions across arcs and 18 kills or pauses | All right |
| Writes under new ids after a late answer: one answer or 40, a limited device, a transaction across 4 arcs, a cut of 10 s on waking | All served. At 6bfa702f the device and the writes after that transaction got 504. The others were not run there |
| 4,782 adds under an app's own ids, resent through four gateways, of which three were paused for 21 to 65 s at a time, while peers were killed | All 5,945 sendings were served, and every balance was exact |

## Changed tests

Neither fix made a test less strict. `TestANamedWriteIsServedAfterAnAnswerWasHeardLate` lost its mark, and kept its checks. The rest is new, with two marked tests, for R640 and FP3.

## Not reached

Clocks that stop or go back, and resends that are told `full`: these were only read, and their unit tests pass. Expiries and full arcs under `Sorted`, and 19 voters.
A member's pass was served after a pause at both commits, so that trial shows nothing.

## Leads

These are from reading.

- A lag that grows by under 20 s with each answer asks for no time, since each is compared with the last.
- If a client's first answer is late and its own clock is as slow, it asks for no time either.
- A refusal ends the question about the time, with FS1's result.
- FS2 should also meet a page of over 4 MiB, or one with an unreadable key, since those take several reads.
