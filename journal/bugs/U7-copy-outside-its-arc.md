# U7: a copy could write any key of the store

**How it showed.** A captured arc named honest peers as standbys, and served a record whose key lay in another arc. A balance of 100 was then read as 1,100, with a true proof.

**Cause.** A piece was written if it hashed to the manifest, which the captured cohort had chosen.

**Fix.** `local.apply` refuses a piece that has a key outside its bucket, or an empty value. The buckets already had to cover the arc exactly.

**Test.** `TestACopyOfACapturedArcCannotWriteOutsideIt`, `TestACopyOfACapturedArcCannotWriteAPeersOwnRecords`.

**Cost.** None.

**What failed.** Nothing else was tried.
