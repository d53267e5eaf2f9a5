# Making exports and imports fast

A million small keys took 151 s and 643 MB to export, and 100,000 took 63 s to import. An export scanned one arc at a time in pages of 100, fetched again each value that a page had brought,
and kept several maps of all names. An import made a read and a write for each key.

## The roofline

| | What cannot be avoided | Cost |
|---|---|---|
| Export | Two scans, since the second shows that the first was of one instant. The client opens every name and value on its one loop | 4.6 µs a key for each scan on the busy machine below, so 9 s for a million |
| Import | Each voter looks a key up twice, and stores it and a memo, on its one loop | about 30 µs a key there, so 3 s for 100,000 |

## Old beside new

c23e584 and 89e6179 took turns on an idle 32-core EPYC, with 100,000 small keys on `ringcohort dev --peers 4 --cohort 4 --standbys 0 --arc-peers 2`. Every exported line was checked.

| | Import, s | Export, s | Export's memory, MB |
|---|---|---|---|
| Before | 65.6, 61.7, 66.6 | 13.1, 13.7, 12.6 | 86 |
| After | 6.4, 6.9, 6.3 | 1.15, 1.23, 1.11 | 48 |

The import misses its goal of 6 s.

## What each change gains

Four real peers and four arcs, on a 32-core EPYC whose load was 85 to 145 from other work. So CPU times mean more than the others. The keys have 14 bytes and the values 20.
Each row takes one change out, and is one run or the mean of two.

| 100,000 keys | Seconds | CPU seconds |
|---|---|---|
| Export | 2.0 | client 2.2 |
| with a get for each value | 20.8 | 22.5 |
| with pages of 100, not 1,000 | 3.5 | 3.7 |
| one arc at a time | 2.6 | 2.3 |
| Import | 9.3 | peers 19.9 |
| if voters copy all results for each key's memo, and load the app's deletions for each mark | 12.0 | 28.0 |

A million keys exported in 18 s, 12.7 s of CPU and 120 MB, or 25 s one arc at a time. Collecting garbage at 40% of growth took 596,000 keys from 112 MB to 90, for a tenth more CPU.

In the simulator, with one arc of 19 voters, 80 ms and values of 100 bytes:

| Uplinks; keys | Import before; after | Export before; after |
|---|---|---|
| 20 Mbit/s; 10,000 | 172 s; 17 | 94 s; 7.4 |
| 1.5 Mbit/s; 2,000 | fails; 98 s | not reached; 8.3 s |

## The design

- **Scans fork at arcs' bounds,** which each arc's first page shows. All pages share the 1 MiB that may be under way.
- **The export keeps no names in memory,** but for lists that it has yet to fetch. It has a hash and a version for each key, at most 50 bytes, and sorts its spool on disk.
- **A batch is a short cut.** It has the checks and ops that its keys would have alone, so a late one is as harmless. If it fails in any way that changes nothing, its keys go singly.
- **A scan skips arcs where the app has nothing** ([R651](bugs/R651-old-file-locked-out.md)).

## What failed, or was left

| Idea | Finding |
|---|---|
| A fixed 2,048 keys under way | At 5 Mbit/s the import ended with `outcome_unknown`. It now begins with 32, and goes by how long batches take |
| A second scan without values | On paper: voters would read them anyway, and charge them as waste at 32 MiB/s. It needs an index |
| One scan, from a snapshot | On paper: it halves the work, but holds back even an idle app's writes, and keeps copies for the whole export |
| Memory that does not grow at all | On paper: each round would have to sort its scan on disk |
| Batches across arcs | On paper: they need intents, and one arc that is out would lock keys in all |

The guess that the client would limit an import was wrong: voters do. Left as they were: an export makes a get for each list, an import keeps its file's names in memory,
and a scan reads other apps' values in any arc where the app has a key.
