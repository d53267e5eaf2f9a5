# R271: a halted sleeper stopped asking, and stayed halted

**Showed.** A sleeper that retired keys had halted got the checkpoint. One voter said that it could not tell, and two others' answers were lost for 10 s. An hour later it was still halted.

**Cause.** The review of a halt ([R100](R100-retired-keys-halt-a-sleeper.md)) closed its inquiry after 3 s without proof, and later reviews reused the closed one.

**Fix.** It goes on asking the silent voters.

**Test.** `TestAHaltedSleeperAsksAgainWhenAnswersAreLost`.

**Cost.** One small message every 8 s to each silent voter, and one more through a relay if that voter only dials out.
