# Restores, recoveries and outlines in rings of many arcs, at b906154d

Unchanged programs of five releases ran as separate processes, in rings of up to 32 arcs. The machine was badly overloaded, so times mean little.

## Finds

Each has a script, and its control passed. The last column is from the same trials at a6edfecd, or for OP30 at 05ea5cba.

| Id | What happens | It takes | Repeats | After the fixes |
|---|---|---|---|---|
| OP31 | `import --replace` passes its check, takes every account away, and ends `full` on every run | An app with members near its quota, and several arcs | 5 of 5 | Mended, on 4, 8 and 16 arcs |
| OP30 | After the advised `checkpoint --accept-outage`, versions repeat. A stale guard overwrites a saved value, a cursor misses later writes, and a running gateway stays out | Every voter's disk goes back | 2 of 2 | Mended, also if one of four has rebooted. The arc waits for `recover` |
| OP29 | An interrupted restore has deleted the app's keys, and each further run is refused: it "may not fit" | A file within 2 kB of the largest that passes | 2 of 2 | Mended, but for the case below |

**What is left of OP29.** An app with nothing to lose takes any file whose keys fit. If that import is interrupted in a long list, `--replace` refuses to resume it, for a file in about the top 8% of the quota.
It showed once before the fix and once after. Nothing old is lost, and an import with no flag finished the list.

## Fixes that had not run on real processes

| Id | Trial | Result |
|---|---|---|
| FJ10 | f survivors go back to before a recovery, and meet only those left out. Four rings, of 4 or 7 voters, with reboots, restarts or copied homes. One ran at 3785ab22 | No read or write was served there. Three rings then gave the newer value. In the fourth, two of the new generation's four voters had copied homes, so it refused |
| FL3 | Homes copied back, alone or mixed with snapshots and whole disks, and a wiped voter beside snapshots. Five rings, one at 05ea5cba | The advice in `status` led to a serving arc. `recover` needs `--accept-loss` there, and says so. A whole disk's newer value was kept |
| CK3 | A stop to upgrade from 0.1 with a dead voter, three times; from 0.1 to 0.4 once each at 3785ab22 | It served without that voter, unless the files were dated before the boot. Then it waited, as it should |
| FL4 | Two voters on 310 MB of btrfs, with a snapshot every 2 s, filled four times | No exit and no wrong value, in 848 saved writes. Nothing showed that EAGAIN came, so this is weak evidence |
| CR14 | Chromium with WebTransport alone; three outages of 20 s of every door, by kills and by a cut | Served again after 3 to 24 s, in all six |
| FL2 | At 3785ab22: voters upgraded beside a standby of 0.4, and then rebooted | Served. The rules rose after 16 s, or 192 s if the standby was dead |

## What held

| Run | Result |
|---|---|
| Three rings of 8 arcs that began on 0.4, one half upgraded, with outlined checkpoints. Changes of council, revocations and two recoveries, with clients of both releases | 198 puts, 3,870 gets and 2,376 checks of receipts were right |
| 16 arcs of 7 voters under load, with three runs of `recover --all` | 752 transactions across arcs and 9 exports matched the record |
| 32 arcs and three stewards: two recoveries, of 18 and 17 arcs at once | Both finished, and no read was wrong. The run was stopped before its last check |
| A recovery in mid-upgrade, with a gateway of each release | Every transfer went on, and was whole |
| Restores of about the largest file that passes, in ten shapes: 26 on 16 arcs, 30 on peers of 0.4, and 102 at a6edfecd | All ended with the file's number of keys and items. Six more timed out with exit 76, and were not resumed |
| At a6edfecd, 218 random imports with `--replace` or `--overwrite`, 9 of them interrupted first | All were exact, but that two killed runs of `--overwrite` left padding keys, as the manual says they may |

## Not reached

Cohorts of 19, more than 32 arcs, delay, wrong clocks and liars. `rejoin`, `--reanchor`, write-offs and rekeys; `leave` ran once. Imports into full holders, which a6edfecd handles in a new way. Whether a device stores the whole checkpoint that it fetches.

## Leads

- Two heavily loaded rings were recovered in mid-upgrade, and reads across arcs then timed out for minutes. In the first, `recover --all` found no arc out, and one writer went on. In the second, the gateway of 0.4 once failed where the newer one did not. Overload is the likely cause, since a light load passed. It was not traced.
- With two of four restored voters rebooted, the arc did not wait at all (once, at 05ea5cba). That is K3.
- By the code, an interrupted export that resumes after disks went back trusts repeated versions too.
- By the code, a restore writes a member's grants 32 at a time across arcs, as it did accounts in OP31.
- By the code, a resumed restore counts twice the secrets of groups whose other records are gone.
