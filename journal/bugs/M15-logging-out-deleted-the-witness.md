# M15: logging out deleted the witness

**Fixed.** When an ordinary user logs out, systemd removes her files in `/dev/shm`. A stopped peer's next start then counted as one after a reboot, and its arc could wait.

**Fix.** Such a user's witnesses go in `/run/lock` or `/tmp`, whichever is a tmpfs that she may write to. A folder that exists is kept to, so an upgrade loses no witness. On a system with neither, `/dev/shm` is still better than none.

**Test.** `TestAWitnessGoesWhereLoggingOutLeavesItButAnOldOneIsKept`. The fault was read from systemd's manual; neither it nor the fix was run under a login manager.
