# Testing the new handoff: slow lines, full disks and restarts

Tested at 52c64d7e, on unchanged peers in network namespaces. No read was stale and no sum was wrong. There are five finds. Each has a script and a control that passes. All use the default charter, in rings of at most seven peers.

## Finds

| Id | What happens | Takes | Repeats |
|---|---|---|---|
| CR10 | `status` tells the only holders of saved writes that they hold nothing and are safe to stop. Once they stop, the arc is out and `recover` refuses, until they are started again | `leave`, with successors on slow lines | 3 of 3 |
| CR7 | A newcomer is seated in an arc that has outgrown its disk. It fills the disk and exits after every start. The arc serves no read or delete. After a `leave`, `recover` refuses; a larger disk mends it | A burst between a copy and its handoff | 6 of 6 |
| CR8 | Restarted phones know only the server that has left. The arc stays out with every voter up, until they are given `--join` | A clean restart just after a `leave` | 3 of 3 |
| CR11 | Newcomers that are 45 MB behind count as ready. Their seats stop a sound arc for over 90 s | Joins on 4 Mbit/s, and a burst | 2 of 2 |
| CR9 | A leaver that restarts after its handoff waits, with no warning, until `leave` is run again | A clean restart | 2 of 2 |

## What held

`cr_steps.py` has peers join and leave under load. Half of the newcomers have 8 or 30 Mbit/s. It kills, stops, pauses or cuts one, some or all peers when a log shows a copy's start or end, or an epoch's end. The load has registers, transfers and bursts of up to 48 MB.

Seven runs had 2, 4, 7 or 19 voters. Six had splits. Four each had phones, full disks, and 32 ms round trips.

Together they had 102 joins, 100 finished leaves, 304 restarts, 123 pauses, 73 cuts and 54 disks filled by another program.
They checked 31,603 saved puts, 29,591 reads, 9,906 transfers and 2,042 sums. No put that was refused showed up later. No peer crashed.
Every key served within 13 s of the load's end. Two more leaves hung, as in CR9.

- Seven peers were all killed in the middle of a slow handoff. The arc served at once, on restored lines. `checkpoint` had refused while it was out (1 run).
- CR7 with a small capacity on a large disk served, at four times that capacity, as in KN15 (1 run).

The cores were shared, and disks were in memory. No fault was planted to test the checker. In one run of four voters, a bug in the rig ended the kills, pauses and cuts early. The share of traffic on UDP was not measured.

## Not reached

The finds with 19 voters. Power cuts, packet loss, liars, wiped disks, mixed versions and splits for size. A checkpoint that succeeds during a stranded handoff. Copies from the outgoing voters were not aimed at.

## Leads

- Once, with splits, full disks and 32 ms, the last `leave` ended 78 s after the load stopped. It was not traced.
- From reading: a standby should have CR7's fault too, since a peer that holds an arc ignores the size in a question.
- From reading: fetched blocks are not held to the disk's end. A small voter that returns to a grown arc may exit as in CR7.
- From reading: `endVisits` still drops a crowded learner's copy while its word binds it. If it is then seated in a split arc, its copy may wait for room for ever.
- From reading: a holding's `predecessor` is only in memory. New voters that all restart after copying a first state may never get the arc's past, and sleepers would then need `rejoin`.
