# The size of the product

**The goal.** This release was to be no larger than version 0.5, apart from its frozen rules and its new features for apps. **It is missed.**

    experiments/product-size.sh 4fdf3b8f HEAD

That counts every line of Go, comments and blank lines too, outside tests, their support, the lab, the examples and generated code.
The features are counted by their files' names, so their few lines in shared files count against the rest. The TypeScript client is left out.

| Lines | Version 0.5 | This release | Change |
|---|--:|--:|--:|
| All | 114,201 | 135,177 | +20,976 |
| Frozen rules | 4,068 | 10,344 | +6,276 |
| Local copies, with their fronts | 0 | 3,096 | +3,096 |
| Members, with officers, tills and statements | 5,060 | 7,136 | +2,076 |
| **The rest, which the goal is for** | 105,073 | 114,601 | +9,528 |

| Within the rest | Version 0.5 | This release | Change |
|---|--:|--:|--:|
| `txn` | 7,945 | 8,967 | +1,022 |
| `entry` | 0 | 1,016 | +1,016 |
| `gateway/redis` | 3,132 | 4,027 | +895 |
| `wire` | 3,794 | 4,596 | +802 |
| `spread` | 0 | 795 | +795 |
| `spent` | 0 | 781 | +781 |
| `reads` | 1,136 | 1,639 | +503 |
| `store` | 3,765 | 4,190 | +425 |
| `pacemaker` | 1,545 | 1,966 | +421 |
| `courier` | 3,564 | 3,973 | +409 |
| `fanout` | 432 | 0 | -432 |
| Other packages | 79,760 | 82,651 | +2,891 |

## What was tried

| Search | Found |
|---|---|
| `deadcode` from the programs, and a list of declarations that no product code names | two accessors that only tests used, and one parameter. The rest is used by the web page or the lab |
| Messages that nobody sends, fields that nobody sets, and constants that are only compared | none |
| Runs of five equal lines, and functions whose syntax trees are half alike | a wait for a time or a context, written nine times, and a scan of stored records, written five times. Each now stands once |
| Branches on old rules and old versions | each opens stored data of a released version, so each stays |

Those changes saved about 50 lines, and splitting three files that had two jobs each cost as many in imports.

**A wrong guess.** Three redesigns were expected to have left thousands of lines behind. They had not: `fanout`, the import's padding and the code that served beside
version 0.4 all went with the changes that replaced them. The growth is new mechanisms, each of which has a caller and a test.

**Left alone.** About 35 loops count matches and 20 find the first. A generic helper would save about 200 lines, but some are in the rules of voting, and a loop reads as well.

## What would close the gap

Only giving a behaviour up would. These are the largest that this release added.

| Part | What would be lost |
|---|---|
| `entry`, and its callers | two round trips of a new device's first request ([entries](entries.md)) |
| `spread` and `reply`, less the `fanout` that they replaced | two thirds of a busy arc's rate ([carriers](carriers.md)) |
| `spent` | each arc's waits and their causes, in `status` and `health` ([measuring](where-the-time-goes.md)) |
| Most of the growth of `gateway/redis` | the guard against a library's resends ([resends](redis-resends.md)) |
