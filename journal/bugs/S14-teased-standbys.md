# S14: one stranger kept every honest peer from being ready

**How it showed.** A peer with no place passed a busy arc's newest certificates to its standbys and learners, and never sent a block.
Nine of ten dead voters stayed seated and the arc stopped. Seven far accomplices, who always said "ready", took 7 of 19 seats in 14 minutes.

**Cause.** A holder answered "ready" only while it knew of no certified block that it lacked. Anyone can show it one.

**Fix.** It answers "ready" once it has recovered, and gives its height and time. The voter already judged those against its own.

**Tests.** `liars/teasing_test.go`.

**Cost.** None: a voter never believed "ready" from a holder more than 64 blocks and 30 s behind.
