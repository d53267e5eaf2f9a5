# FT1: among full holders, a restore that stops while it writes the accounts back cannot resume

Among full holders, if `import --replace` of a large app with members is stopped while it writes the accounts back, every rerun can end `full`. The other accounts stay removed until there is room and the same import is run again.

**Concerns** saved data.

**Found by** a tester of the fixes to restores, on real peers, 2 times of 2. 6bfa702f has it too.

**Showed.** An app had over half of its arc, and its backup had a key that it had since deleted. Ctrl-C or SIGKILL after the first batch left 32 of 100 accounts, and `export` exited 4. The app still held 181 kB that the restore would delete, several times what the rest needed.

**Cause.** That of [FR2](FR2-a-rerun-wants-more-than-was-held.md), for records. `weigh` asks in every run for twice the size of each. The first run deletes all spare keys beyond that, and trades some of the rest for accounts. What `defund` frees is not held. So the rerun has less than it asks for, and `secure` refuses.

**Fix.** An import [reserves its room in the voters](../holding-room.md). What it removes stays reserved, and its rerun asks for no more than the first run had.

**Test.** `TestRestoresAmongFullHolders` stops one after its first account, among real full holders.
