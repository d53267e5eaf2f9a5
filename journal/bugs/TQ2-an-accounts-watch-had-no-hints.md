# TQ2: a watch on an account heard of a payment up to 20 s late

**Found by** a tester of [statements](../statements.md). No release had this.

**Cause.** Blocks gave no hints for any record, so the watch read only when it renewed its lease. Its test had no limit on time.

**Fix.** An account's funds give hints, to those who may read them.

**Test.** `TestAPayeeHearsOfAPaymentAtOnce`.
