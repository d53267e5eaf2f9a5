# Scrubbing, and full disks

**Problem.** Pebble's checksums catch rot only when a block is read, and miss a value that was wrong when written.
A voter with such a value signs results that match nobody's, and is absent without anyone knowing.

## Scrubbing

A certificate signs a block's results and no state root, so there is nothing on the write path to compare with. A
running hash of the state would not help: it would cover what was written, not what the disk holds now.

Running the ordinary copy every day would find and mend rot with no new code, but a holder does not vote while it
copies, and they would all have to take turns. So an audit is the copy's first half: it gets a manifest that more than
f voters sign, and compares it with a scan of its own snapshot at that height. Only a holder that differs stops to copy.
Its own vouch never counts, and a cohort with f = 0 does not scrub, or one rotten voter could overwrite a sound one.

All holders of an arc fall due together, which lets one scan by each voter serve many audits. With 26 holders of two
small arcs, a sound voter received 67 kB and sent 58 kB for a day's scrubs and four peers' repairs. With a write every
third of a second it was 558 kB and 358 kB, because audits miss their height and try again; 2 of 52 gave up, so those are now repeated. I have not measured a large arc.

At first a peer began one audit in each 30 s upkeep, and rot in its second arc waited for the next. Each audit now
starts the one after it.

Wrong results need no scrub. Execution is deterministic, so a holder whose root differs from a certificate's knows that
it is the one at fault. I expected that to cover reads too, since a read that gets no proof is sent again as a
transaction. But six rotten voters leave thirteen to prove it, and they stayed useless. So a read round carries its
sender's root. A mismatch proves nothing, since the sender may lie, and only brings the next scrub forward.

## Full disks

Placement's reserve keeps a peer from filling its own disk, but not another program, and Pebble needs room even to open.
A ballast file that is deleted on the first failed write covers that.

A fixed 40 MiB of ballast passed the test at first, and then crashed a peer in 3 of 4 batches of 4 runs. The peer counted
the freed room as its own, took more writes, and a compaction failed. Now the working room is never reported as free,
and both it and the ballast grow with the store: 24 runs of 24 passed. That also spares a small peer 40 MiB.

Making the ballast before Pebble opened created the directory without syncing its parent, so a crash could lose the
whole store. The store's own crash test caught it.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

Once a day each holder hashes its copy of each arc, and compares that with a manifest that more than f other voters
sign for the same height. It goes on voting meanwhile. An arc's holders scrub within 30 s of each other, so that they
can share the voters' scans, and one that was away scrubs when it is back. Scans pause for 10 ms after each 256 KiB,
which is at most 26 MB/s. A scrub that comes to no verdict is tried again. A peer makes at most one such extra scrub, or one
prompted by a read, in an hour. Cohorts of fewer than 4 voters do not scrub, since one voter's word would decide.
