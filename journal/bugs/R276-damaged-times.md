# R276: a damaged `.clocks` file was never replaced, and kept peers from being remembered

This came with the fix of [R210](R210-commands-with-a-slow-clock.md). Nothing was lost.

**How it showed.** With that file cut short, every command with `--request-id` and a slow clock exited 75. No command saved its peers or checkpoints, and only one that named `--remember` warned of it.

**Cause.** Saving stopped at the error from reading that file.

**Fix.** Such a file counts as empty, and is replaced when there is a time to keep. That costs one refusal for each arc.

**Test.** `TestDamagedTimesDoNotKeepPeersFromBeingRemembered` failed before.
