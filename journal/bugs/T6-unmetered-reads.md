# T6: scans by an empty app stopped every holder of an arc (also G6)

**How it showed.** A scan of 86 bytes read 200 MiB, and 100 a second failed all of another app's writes.

**Cause.** Pages and rounds were bounded by what they returned, and not by what they read.

**Fix.** Under rules 5 a page ends after 4 MiB, and a query loads nothing once its answer is too large. Under any rules a round ends after 16 MiB, and voters refuse one past 32.
A bound for each round still let rounds fill the loop, so what a query reads and does not return is a debt of its app (`reads/debt.go`). Voters charge each other's rounds in the same way.

**Tests.** `TestOneQueryReadsLessThanAWholeBlockMay`, `node/read_work_test.go`. On four real peers, none of the other app's 40 writes failed, where all had.

**Cost.** A scan passes other apps' data at 32 MiB a second in each arc, shared by all who scan. One query under rules 3 or 4 can still read gigabytes, since old and new voters must give the same answer.
