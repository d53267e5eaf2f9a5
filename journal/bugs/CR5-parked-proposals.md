# CR5: one voter's proposals for a far term slowed an arc for its whole epoch

**Found by** a tester of the core, with a stand-in that had one voter's key.

**Showed.** After 32 proposals for a term near 2^40, the median put went from 4 ms to over 100.

**Cause.** A proposal that came before its parent was kept, whatever its term. Each block had them all looked at again, and they pushed true ones out.

**Fix.** Only those of the present term are kept. Their coordinator could slow the arc anyway, and they go with its term.

**Test.** `TestAVoterKeepsNoProposalOfATermThatNothingProves`.

**Cost.** A voter that has missed both a term's start and the blocks before it needs that term's first proposal again. That was not measured.
