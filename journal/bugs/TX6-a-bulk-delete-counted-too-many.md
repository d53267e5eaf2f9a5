# TX6: `DeleteGroup` counted keys that it had not deleted

**Found by** a tester of transactions.

**Showed.** Three clients emptied one group of 1,000 keys, and each said 1,000.

**Cause.** It counted the deletes that it sent.

**Fix.** Each delete follows a get of the key's version, in the same transaction.

**Test.** `TestBulkDeletesAtOnceCountEachKeyOnce`.

**Cost.** Twice the ops and remembered results. The time was not measured.
