# ST7: a new draft silently replaced an unfinished recovery

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** A recovery waited in `checkpoint.json`, and its drafter revoked a phone. Every command exited 0, and the arc stayed halted.

**Cause.** A draft includes its author's unfinished one, but a recovery cannot be included, and was left out in silence.

**Fix.** Only a recovery of the same arcs may take its place. Anything else is refused, and told of `--out`.

**Test.** `TestANewDraftDoesNotReplaceAnUnfinishedRecovery`.

**Cost.** None.
