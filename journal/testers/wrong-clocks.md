# A test of the fixes for wrong clocks, overtaken quotas and second snapshots

Tested at 0768b630, on real processes, beside 3baa0ff9 and abbee437.

## What ran

- **Wrong clocks,** with 4, 7 and 19 voters: busy and idle arcs, firewalled newcomers, a power cut, leaving, and peers of 3baa0ff9. Wrong peers were relieved within a minute wherever a standby was ready.
- **Load:** three runs on 12 peers in 4 arcs, one of mixed releases, with clock steps, kills and pauses. A checker of paired counters found nothing wrong in 30,667 transactions, and every arc ended healthy.
- **OP28:** five splits of a quota, one of mixed releases, with deaths, a restart and newcomers. All served.
- **FL1:** both fixed runs now wait. Putting the newest disks back ends the wait.

## Changed tests

| Test | Verdict |
|---|---|
| simrun's damaged peers | Sound. Any other peer's fault is still a crash |
| `TestSettledRingSendsNothing` | Exact, but it ends before the hourly comparison |
| `TestAnArchiveDatedByAFastClockIsStillErased` | As strict: it fails if a future date counts as recent |

## Finds

Each repeated, and its control passed.

| Id | What happens |
|---|---|
| FN1 | After an accepted outage, the disks from before the restore are believed. Later writes are lost, with no warning. This was FL1's lead |
| FN2 | One voter that was merely stopped ends the wait of all those that know that their disks went back. Saved writes are lost, with no reboot |
| FN3 | A regression. If q voters are 45 s fast, peers with the right time decline the arc, so no dead voter is replaced. Fast newcomers can bring that about. A ring whose only founder is fast never grows. Both earlier commits replace the voters, and serve |

FN1 and FN2 need more than f old disks.

## Not reached

Liars, drifting or suspended clocks, large arcs, a recovery beside wrong clocks, and OP28 across several arcs.

## Leads

- A relieved peer goes on comparing itself with its old cohort, and offers the arc again when enough of that cohort die. Once, five such peers took dead voters' seats while warning of their clocks. They seem to count as copying until they decline.
- One peer whose clock had been put right still held no arc 100 s later. Declining counts as shedding, so it may wait until a voter is lost.
- From reading: a voter that restarts in an idle arc, with its clock where it stopped, may ask nobody until the next write.
