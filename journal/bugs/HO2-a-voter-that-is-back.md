# HO2: a voter that had copied again counted as absent, for up to as long again

**Found by** a tester of handoffs, on real peers.

**Showed.** One of four voters lost its data and copied for 90 s. Then another died, and a newcomer got that seat after 89 s, not 29.

**Cause.** A voter with no copy answers no question, so the gaps between questions doubled. The others then took two voters for silent, and so themselves for cut off.

**Fix.** A voter is asked every 4 s while it says that it is copying, and for 20 s afterwards.

**Test.** `TestAVoterThatHasCopiedAgainIsSoonHeard`.

**Cost.** One small question from each holder every 4 s, during such a copy.
