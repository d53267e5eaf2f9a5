# KN17: SIGTERM waited for a hung disk (also J31)

**Fixed.** A tester of old suspicions held a peer's syncs, and told it to stop. It still ran after 45 s.

**Cause.** Starting, resigning and closing all wait for the disk, with no deadline.

**Fix.** The process ends 20 s after it is told to, with status 1 and the reason. That is as safe as a crash.

**Test.** `TestAPeerThatIsToldToStopDoesSoThoughItsDiskHangs`.

**Cost.** A store that takes longer to close replays its log at the next start.
