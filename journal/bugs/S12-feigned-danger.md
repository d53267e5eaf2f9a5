# S12: three liars unseated a voter that was away for 15 s

**How it showed.** Three voters went on voting and ignored placement's questions. A fourth restarted, and lost its seat.

**Cause.** Four voters that were unfit in any way dropped the grace of all.

**Fix.** Only those that are barred, revoked, or silent to the overlay's probe as well count. Voters that decline still hasten a change, but cost nobody else its grace.

**Test.** `liars/feigned_danger_test.go`.

**Left.** Liars that fall wholly silent are a real danger, whatever their reason. The manual says so.
