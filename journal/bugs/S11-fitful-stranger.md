# S11: one stranger made every replacement take 93 s

**How it showed.** A near stranger said that it was copying, and ignored questions for 12 s in every 25. Each dead voter kept its seat for over 90 s, with honest standbys ready.

**Cause.** Any silence of 2 s began a candidate's grace again, so each change waited for the longest wait, counted from the end of the dead voter's grace.

**Fix.** A voter waits for nothing once another has been silent for 47 s, unless the voters have changed meanwhile: that exception keeps the changes to two. A short silence no longer gives a candidate its time again.

**Test.** `liars/fitful_test.go`.

**Cost.** None found.
