# Values apart

A load wrote 24 bytes to the disk for each byte of data, and a peer at the peak wrote about 60 GB a day. Most of it was compaction of values that never change.
A check or a lock read and rewrote a whole value, and a CAS that was bound to fail carried its value to every voter.

## In the rules

| What | Where | Why |
|---|---|---|
| A guarded write's value is hashed apart | `wire/apart.go` | the signature holds without the value |
| A coordinator withholds the values of a vote that fails its checks | `txn/withheld.go`, `models/withheld.pml` | they would only fill uplinks |
| A value over 512 bytes is stored apart from its head, which keeps a stub | `txn/values.go` | checks, locks, recounts and listings of names read heads only |

A voter refuses a block that withholds a value which it turns out to need. So a withheld vote does exactly what the whole one would. The searching liar's game `edits` attacks that. The gain for uplinks has only a unit test, and has not been measured on a ring.

Nothing migrates. A head that earlier rules wrote keeps its value until it is next written, and old receipts keep their form.

## In the store

| Design | Verdict |
|---|---|
| Our own files of values, with counts of their users | on paper: a second store to keep safe through power cuts and full disks |
| Pebble's blob files, never rewritten | wrote least, but deleted values outlast a purge |
| Blob files, put in order once a table points into 20 | saved only a quarter |
| **Blob files, put in order at 480, and rewritten when a quarter is dead or in a purge** | built: `store/blobs.go` |

A store of 0.5 opens as it is, and its values move as compactions reach them. So there is no step to resume, and none that needs room.

Pebble 2.1.7 panics at a missing blob file, a bad footer, or a bad block in a rewrite. It also drops a failed rewrite's error and leaves its file. We guard against each, and the store's tests of damage and of full disks cover blob files.

| Loading 400,000 records | Written, GB |
|---|---|
| No blob files | 12.5 |
| Blob files | 7.1 |
| And 16 flushes to each compaction of level 0 | 5.7 |

A larger base level and a multiplier of 6 took off a little more.

## Figures

These are [four real voters](../experiments/real-data/README.md) on three cores of a busy VM. Each is one run, and the earlier figures had five cores.

| Measure | Before | After | Goal |
|---|---|---|---|
| Written for each byte of a 1 GB load | 24 | 9.3 to 9.7 | 8, missed |
| Puts a second in that load | 3,950 | 5,700 | |
| On disk for each byte | 1.4 | 1.8 | |
| GB a day at 16 writes a second | 57 to 64, at 2.3 GB | 24 to 30, at 2.9 GB | 20, missed |
| GB that a purge writes | 3.9, at 2.3 GB | 3.7 to 6.8, at 2.9 GB | |
| A cold read of a large value | 1 read, 16 µs | 3 reads, 45 µs | |

The day's new figure comes from runs of 4 to 7 minutes, and the old from 34. So it leaves out rare large compactions, and is too low by an amount that we do not know.
One purge was followed by a second of 3 GB. We could not explain that, nor repeat it in two tries. [DA2](bugs/DA2-a-purge-rewrote-the-store.md) was a worse one.

We filled an arc to 1.7 million records through about 20 kills and pauses, and every record read back right.
Ringstress's `powercuts`, `fulldisk` and `midway` passed once each. Their arcs are small: no large arc has had its power cut, and no large store of 0.5 has been opened on a full disk.

## A quiet voter still writes 600 kB a second

On 2,560 peers, voters wrote 750 and 620 kB/s in two windows before all this, and 640 and 610 after. The goal was a third, and is missed. Their arcs hold few real bytes, so compaction was never the cost there.
On one voter with 40 writes a second, the [log](plain-log.md) was 81% of it, at 7 to 10 kB for each sync:

| Part of the log | Share |
|---|---|
| Certificates, each stored twice | 33% |
| Blocks | 30% |
| Values again, as state | 19% |
| Other state | 15% |

Whole pages add 21% to that. A new log is also filled with zeros, which doubles the first 20 MB after each start, and so much of a short run.
The peers that seemed to hold nothing were mostly standbys, which write about 165 kB/s. An idle store has only three goroutines of Pebble's.

| Design, none built | Would save | Price |
|---|---|---|
| A record refers back to bytes that the log has already | about 22% | a log that retires by thirds must keep what is referred to |
| Compressing each sync | about 45% | 3% more CPU, which is what a packed host lacks |
| Logging no state, and running the blocks again at a start | a third | the store would depend on the rules |

Fewer rounds a second would cut every part at once.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| What | First | Then | Rewritten |
|---|---|---|---|
| Blocks | a log of about `--memory` bytes | blob files, if they outlast it | never |
| Heads, request ids and small values | the log | tables | by each compaction |
| Values over 400 bytes | the log | blob files, which tables point into | once a table points into 480 files, a quarter of the files' bytes are dead, or a purge comes |

With little room, a tenth may be dead. An earlier release's store opens as it is, and its values move as compactions come to them.
