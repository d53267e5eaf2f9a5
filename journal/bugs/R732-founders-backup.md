# R732: a backup from before a founder's first start was not noticed

**Fixed.** [K3](K3-old-disks.md)'s fix had left this as a limit. If a super-majority of the founders went back to backups that they made right after `found`, and no other holder was heard, they served an empty ring.

**Cause.** Only a running peer wrote a birth, so that founded homes could be copied. But the founding steps of every release move a home before `found`.

**Fix.** `found` writes it. A founded home that is then copied needs `--moved`, like any other.

**Tests.** `TestABackupFromBeforeAFoundersFirstStartIsNoticed`.
