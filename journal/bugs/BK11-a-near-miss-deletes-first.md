# BK11: a restore that misses its quota can fail after deleting keys

**Open.** `import --replace` of a file that is somewhat too large for the app's quota, as with many small keys, deletes the keys that are not in it, and then cannot finish.

**Concerns** saved data.

**Found by** the author of BK10's fix, by reading.

**Cause.** The check before deleting knows only a lower bound of what the file will take. An exact one must allow for what each arc can borrow.

**Test.** `TestAFileOfTooManySmallKeysReplacesNothing`, marked.
