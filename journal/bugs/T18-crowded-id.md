# T18: an app left an intent that never ended

**How it showed.** A read's id was used for eleven large writes. Its intent stayed for good, and with it other apps' votes in other arcs.

**Cause.** Every step loaded the id's memos first, and gave up past 32 MiB.

**Fix.** Under rules 5 a read that has memos of its own goes on with those. A crowded attempt that is past its deadline is too old, so that its intents in other arcs end as well.

**Tests.** `commit/crowded_test.go`.

**Cost.** None.
