# Backups of any size

The largest app has about 300 million records. An import kept several maps of all its keys, at 370 bytes a key or more, and an export an index of 55. An import also had 1 MiB under way in all, cut from 16 MiB of its file, so more arcs only made its batches smaller.

## Where the keys go

| Design | Verdict |
|---|---|
| Sort runs on disk, and join the file with a sorted scan | On paper. It suits an import. But an export must know, as each page comes, whether a key has changed, or else spool every page of every round |
| A hash table in a file | On paper: one random read for each key, once it outgrows the page cache |
| bbolt | On paper: it maps its file, and takes keys in random order badly |
| **A small Pebble store, keyed by position and a hash of the name** | Built: `backup/table.go`. It sorts the file, finds repeated keys and serves both commands. Scans come in its order |

Its tables lie in files with no names, so a killed command leaves nothing. The lines stay in one such file, in their first order, so that compactions move only 45 bytes a key. The price is one random read for each key, which a spinning disk would not bear once the file outgrows its cache. We have not measured that.
An export's own sort, by name, stays as it was because it is sealed. It now merges at most 1,024 runs at once.

An import no longer keeps a fate for each key. Every pass can be repeated, so it keeps counts, and the first 10,000 names of each kind that it reports.

## A window for each arc

Each arc has a lane, which takes its batches from the table and finds its own pace. Up to 256 lanes share a window, which grows by 1 MiB for each arc, to 32 MiB, while requests take under 1.25 s. Scans share such a window too.
While an arc has had none of the file's keys, a lane reads nothing first, and checks each key against the arc's last mark of absence.

In the simulator, with round trips of 200 ms and no limit on CPU or lines, 100,000 small keys took these seconds, in one run each:

| Arcs | Writing, before | After | The whole import, before | After | Export, before | After |
|---|---|---|---|---|---|---|
| 1 | 71 | 43, or 68 with every read | 114 | 87 | 86 | 86 |
| 4 | 69 | 17 | 82 | 30 | 25 | 25 |
| 16 | 71 | 12 | 81 | 18 | 17 | 11 |

Pages of one arc come one at a time, which is all of an export's time there, and half of an import's.

## On real peers

`experiments/real-data/import.sh`, with four peers and the command on two cores of a VM whose load was over 100. Old and new ran in turn, and these are all the timed runs. MB is the command's most memory.

| Keys, and bytes of each value | Import before | After | Export before | After |
|---|---|---|---|---|
| 100,000 of 20 | 11.0 and 12.2 s; 130 and 134 MB | 10.6 and 8.6 s; 74 and 75 MB | 2.2 and 2.7 s; 64 and 62 MB | 2.5 and 2.6 s; 71 and 72 MB |
| 1,000,000 of 20 | 153 s; 905 MB | 107 and 93 s; 74 and 82 MB | 21 s; 130 MB | 27 and 26 s; 64 and 75 MB |
| 20,000 of 1,000 | 4.8 s; 95 MB | 4.0 s; 72 MB | 3.1 s; 60 MB | 2.5 s; 74 MB |
| 200,000 of 1,000 | 45 s; 207 MB | 35 s; 82 MB | 18 s; 68 MB | 22 s; 78 MB |

The first of the new runs at 100,000 still read every batch. Checking and sorting 10 million lines took 70 s and 69 MB, and wrote 4.5 GB.

- **Memory** at ten times the size is within a tenth, but for an import of the larger values, at 14% more. It still grows with an app's members, its unreadable keys and its longest list.
- **The goal of 40 s for a million keys is not shown.** The two cores were full: the command took 39 s of CPU, and each peer about 37. A quarter of the command's CPU is on its loop, and over half of a peer's, so a quiet machine may come near.
- **An export costs up to a quarter more time,** and over half more CPU at a million keys. About 28% of that CPU is the table.

Four kills of `import --replace`, each with one peer or all, left an app that a last run made exactly the file.

## A million keys, profiled

On four cores of a busy machine, a million keys of 20 bytes took 66 s and 190 s of CPU: 45 in the command, and 36 in each peer. The steps below were added in turn, one run each.

| Step | Wall, s | The command's CPU | A peer's CPU |
|---|--:|--:|--:|
| Before | 65.7 | 45 | 36 |
| An app that was empty is not read back for other keys (8 s of the wall); notes of writes are not indented (1.6 s of CPU); tables end where heads and the index do (a peer's compactions, 7.9 s to 4.6) | 50.5 | 37 | 29 |
| The command's heap may grow to 3.5 times what is live; no error is formatted for each empty author (1.1 s) | 44.3 | 27 | 27 |

An import writes in order, so its tables should only ever be moved down. But a table that held the last heads and the first keys of the next space covered every head to come, and each compaction rewrote it and its neighbours.
The bounds cost up to three more tables a flush.
An import into an app that was empty no longer names keys that others write while it runs. `--replace` still does.

A heap that grows by a factor also multiplied the differences between sizes, to 14 and 17%. So both commands now keep 24 MB that they never touch, which spares as much CPU and costs about 35 MB.
With that, and with the voters' own gains of the same day:

| Keys, and bytes of each value | Import, s; MB | Export, s; MB |
|---|---|---|
| 1,000,000 of 20, before | 64.9; 75 | 23.2; 65 |
| 1,000,000 of 20 | 42.6; 111 | 19.8; 103 |
| 100,000 of 20 | 4.4; 103 | 2.0; 101 |
| 200,000 of 1,000 | 17.7; 109 | 16.6; 106 |
| 20,000 of 1,000 | 2.0; 98 | 1.5; 102 |

Other runs of the million took 46.6 and 46.9 s. In one that was profiled, the import and its peers had 122 s of CPU, and other programs about a third of the four cores. On two cores it cannot take under 57 s.

What is left is spread thin. The command parses each line twice (5 s), sorts (5), seals and sends (10). A peer runs blocks (6), stores them (3), and flushes and compacts (7).

## Wrong guesses

- We expected the unread batches to spare the voters. They save a round trip, but no CPU that we could measure: the write looks up the same absent keys. A voter reads 4 to 8 kB for each key, most likely because tables' filters do not fit its 20 MiB.
- A sixth of the command's CPU was in neither sorting nor sealing. Noting a write before it is sent hashed each key's position once for every other key.
- Pebble's older table format pools channels, which crashed tests in virtual time once a table spilled. The columnar one does not.
