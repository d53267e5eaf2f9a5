# The fixes to restarts, recovery and disks

Tested a1c777b0, 45ee0fe2 and 27704608 on real processes, beside abbee437 and release 3baa0ff9.

## What ran

- The scripts of CR12, CR13, CR15, CR16, OP20, OP21, OP23, OP24 and PC25. All pass with their fixes.
- Over 200 random reboots of some or all of 5 to 9 peers under checked writes, mixed with wipes, restores, lost logs and an upgrade. About 50 also dropped unsynced data.
- Full ext4, btrfs and tmpfs disks, with restarts and damage.
- Seven recoveries from minorities, five across a cut. Only one side ever served.
- Councils of 1 of 4 on old, mixed and full rings; power cuts after revocations.

No random run read a wrong value. Three stopped together while the machine's own disk stalled, and like runs passed on disks in memory.

## Finds

| Id | What happens | At abbee437 |
|---|---|---|
| FL1 | Every disk goes back with no reboot, yet the arc serves old values and loses saved writes, if a second snapshot is tried, the snapshots predate the upgrade, or one is mounted elsewhere | it never waited |
| FL2 | A standby of 0.4 stays a member after the rules rise. If the voters reboot, the arc is out until it is upgraded, though every peer runs | yes |
| FL3 | After all homes are copied back, `status` advises only `--accept-outage`, which does not help | no |
| FL4 | On btrfs that snapshots have filled, a write can get EAGAIN, and the voter exits. A rare race | yes |

## Not reached

XFS, ZFS, quotas, 19 voters, clocks that are put back, hung disks beyond CR13, and removals of stewards that race a cut.

## Leads

- A voter with 190 MB on its own 400 MB disk missed an overwrite of all of it. Its replacement filled the disk, and had not ended two minutes later. That may starve its other arcs.
- Beside such a stuck member, a reboot of the others kept the arc out for 25 to 55 s. RC2 records that cost. A rotten copy with no room might do so for good.
- A dead standby with no successor was still a member after 70 s, so a power cut then needed the stewards.
- By reading: a failed write of the home's `checkpoints` is tried again only at the next checkpoint or start.

## A trap

A filler whose test disk had failed to mount filled the machine's disk for most of a minute. Check the mount, and cap the filler.
