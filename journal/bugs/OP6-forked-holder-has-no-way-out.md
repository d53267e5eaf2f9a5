# OP6: the holder of another history could neither be recovered from nor rejoin

**Found by** a tester of the operators' tools, on real peers.

**Showed.** Three of four voters went back to snapshots, and changed cohort. The fourth stopped, and advised `recover`, which could not find it. `rejoin --accept-loss` sent its owner to `recover` too.

**Cause.** The holder answered lookups with the rival's later cohort. And `rejoin` refused every halted holding.

**Fix.** It answers with its own cohort until a checkpoint retires that. `rejoin --accept-loss` gives up a copy that only a fork has halted, on which no recovery can rest.

**Test.** `TestAForkedHolderShowsItsOwnCohortAndCanRejoin`.

**Cost.** A client that asks that peer is sent to the older cohort first. That was not measured.
