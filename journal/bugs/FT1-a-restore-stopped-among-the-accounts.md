# FT1: among full holders, a restore that stops while it writes the accounts back cannot resume

**Open.** Among full holders, if `import --replace` of a large app with members is stopped while it writes the accounts back, every rerun can end `full`. The other accounts stay removed until there is room and the same import is run again.

**Concerns** saved data.

**Found by** a tester of the fixes to restores, on real peers, 2 times of 2. 6bfa702f has it too.

**Showed.** An app had over half of its arc, and its backup had a key that it had since deleted. Ctrl-C or SIGKILL after the first batch left 32 of 100 accounts, and `export` exited 4. The app still held 181 kB that the restore would delete, several times what the rest needed.

**Cause.** That of [FR2](FR2-a-rerun-wants-more-than-was-held.md), for records. `weigh` asks in every run for twice the size of each. The first run deletes all spare keys beyond that, and trades some of the rest for accounts. What `defund` frees is not held. So the rerun has less than it asks for, and `secure` refuses.

**Test.** `TestARestoreThatStopsAmongTheAccountsResumes`, marked. It failed 12 times of 12, and passed 8 of 8 with no stop. Keys fall in arcs by chance, so its mark lets it pass.

**Tried.** `weigh` asked only once for the size of a record that the app has. An earlier form of the test still failed, 3 times of 3. It was found too late for more.

**To try.** Turn removed accounts into padding, as [FP4](FP4-two-restores-share-one-room.md) proposes. Or have the first run keep a margin that a rerun does not ask for.
