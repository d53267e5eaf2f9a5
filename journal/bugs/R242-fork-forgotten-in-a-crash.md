# R242: a crash undid a halt at a fork

**Showed.** A holder met two histories, warned, and lost power ten seconds later. It started with no halt, and later gave its data to voters that could not tell whether they descended from it.

**Cause.** The proof and the halt were written and not synced, and a halted holder syncs nothing else.

**Fix.** They are synced.

**Test.** `TestACheckpointEndsNoHaltAtATrueFork`.

**Cost.** One sync.
