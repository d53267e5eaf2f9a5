# R270: a holder gave saved writes up after a cut of three minutes

**Showed.** Of three restored voters, one denied the holder's last block, one said that it could not tell, and the third was out of reach. After three minutes the holder gave up the only copy.

**Cause.** The fix of [R241](R241-quick-liars-erase-the-past.md) waited for more voters only that long.

**Fix.** Once contradicted, a holder waits until more than 2f have answered. If the denial is a lie and at most f voters are faulty, that many do.

**Tests.** `TestAContradictedHolderOutwaitsALongCut`. `TestALiarsDenialHoldsNobodyBackOnceTheOthersHaveAnswered` shows that the wait ends.

**Cost.** With more than f faulty, a liar can hold a sleeper back until enough voters return, unless more than f show its block.
