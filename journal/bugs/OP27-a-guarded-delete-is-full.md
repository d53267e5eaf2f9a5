# OP27: a delete across arcs under a made-up id is `full`

**Open.** An app far over its quota can be told `full` for a delete across arcs, if it gives a request id of its own.

**In full.** An app that is far over its quota is told `full` for a delete under a request id of its own, if the transaction also touches an arc where it frees nothing. The same delete with a drawn id is served. Nothing is lost.

**Concerns** apps.

**Found by** a tester of the operators' tools, on real processes.

**Showed.** An app was over 4 MiB past its quota in two arcs. It deleted 500 kB in one, with a check in the other and an id of its own. It was told to delete something.

**Cause.** The id takes 44 bytes for good in the second arc, where nothing is freed.

**Fix.** The refusal now names the id, and the manual says that each arc judges for itself. The same delete with a drawn id is served.

**Why it is still refused.** An arc cannot know what another frees, and one that took the sender's word would let an app grow past its quota without end.

**Tests.** `TestAGuardedDeleteUnderAMadeUpIDIsServedFarOverTheQuota` is marked. `TestAnAppThatIsFarOverItsQuotaMayKeepAnIDOnlyIfItFreesAsMuch` checks the refusal's words.
