# Trying to break one arc's room (R12) and the survey (R154)

The question was whether the bounds on a captured arc harm an honest one. Each trial was simulated, with budgets of 4 MB. All but the last two were run again with the rooms taken out, and then did no harm.

| Trial | With R12's fix |
|---|---|
| Writes at full speed until `full`, with a voter down | it catches up |
| Budgets that fall below the data, with a voter down | it catches up |
| An arc that is already past its room, and a voter restarts | it catches up |
| One small voter is down while the arc passes its room | it stays behind, even after deletes: [R250](bugs/R250-voter-behind-for-good.md) |
| One large arc among eight, with equal budgets | it bounces: [R251](bugs/R251-outsize-arc-bounces.md). Its neighbours move too: [R254](bugs/R254-outsize-arc-sheds-others.md) |
| An arc that is already past its room, and a voter is wiped | its copy stalls: [R252](bugs/R252-no-copy-past-the-room.md) |
| Budgets dip by 30% | `full` at once: [R253](bugs/R253-dip-makes-an-arc-full.md) |
| R154: twenty random trees of honest splits, a third of them silent | every part that serves is anchored, and signers accept the proofs. Without the first cohorts, this test and R154's own fail |

An arc past its room was made by lowering capacities, and not by upgrading peers of the second release. No snapshot and no real peer was tried. The refusal of far arcs was only read.

## Changed tests

| Change | Verdict, by reading |
|---|---|
| The `captured` judge excused a holder that shed the honest arc | Looser, and it hid R254. It is strict again |
| The seats judge takes a posing liar to accept connections only if its cohort does | As strict. It applies only after `pose`, which the older games lack, and only to a liar as another's rival |
| A voter may die while fewer than f liars are seated, where all liars used to count | Stricter: more voters die |
| The captured harnesses write through `Hashes` | As strict: only the liars' own store changed |

## The strict judge

Seeds 1 to 319 and 520 to 919 of `captured` found nothing, and nor did 1618. Seed 346 did not end in a minute, where a seed usually takes a third of a second. At a35bade, before these fixes, it did not end in 25 s either.
Its simulated time does pass. About 100 canvasses a second get answers from the captured arc, and both stack samples had a peer hashing evidence in `attempt.entryFor`.
The cause was [R330](bugs/R330-result-names-another-arc.md).
