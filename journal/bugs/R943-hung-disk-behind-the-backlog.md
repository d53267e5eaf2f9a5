# R943: a disk that hung while room was taken back was not reported

**Fixed.** A nearly full peer whose disk hung in a compaction cast no votes, and neither `status` nor `/healthz` named the disk.

**Concerns** volunteers.

**Cause.** Only a sync that had begun was timed, and these waited in the backlog.

**Fix.** The backlog's running step is timed too.

**Test.** `TestADiskThatHangsWhileRoomIsTakenBackIsReported`.
