# R30: a restart brought back a certificate whose block had been shed

**Showed.** A lying coordinator had the voters store one hidden certificate, and then showed higher ones on other forks until its block was shed. After a restart every voter reported a block that nobody had, and no term could open.

**Cause.** A rise of the highest certificate was stored only with the next signature, while shedding went by the one in memory.

**Fix.** A term's certified blocks are on one chain, so the certificate is stored whenever its term changes, ahead of any deletion.

**Test.** `TestARestartDoesNotGoBackToAShedBlock`.

**Cost.** One more small write, unsynced, for each term.
