# PC1: `Sorted` never ended on a group that transfers kept busy (also TX8)

**Found by** a tester who checked a record against every promise, and a tester of transactions.

**Showed.** At 60 transfers a second, every page of changes had a sequel.

**Cause.** A page ends before a locked key. The coordinator held intents back only for that key, and another was locked by the next request.

**Fix.** After two such pages, `Changes` asks the coordinator to hold the whole group's intents back, as for a listing. After 1.25 s it takes the short page. Watches of a group do not ask, and coordinators of version 0.4 ignore it.

**Test.** `TestAFollowerCatchesUpThoughPaymentsKeepItsGroupLocked`.

**Cost.** Such a reader delays the group's payments as a listing does. That was not measured.

On an overloaded machine TX8's script was right in two runs of three. In the third every call of `Sorted` ended, but the longest took 12.4 s, which is over its bound. That was not traced.
