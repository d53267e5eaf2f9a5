# R510: `revoke` counted a voter that cannot vote, and stopped the arc for good

**Found by** a tester of the operator's tools, on real peers.

**Showed.** Of 7 voters, a phone had lost `data/` and was copying again. `revoke` of two others exited 0. The phone needed the word of five voters before it could vote, and four were left, so only `recover` could help.

**Cause.** The census took a phone to be running unless most members saw it as down, and any other voter if it answered at all.

**Fix.** A voter that stays counts only on its own signed word that it has a copy, remembers its votes and has not halted. That is the count with which `recover` begins: it halts nobody, members relay it to phones,
and the second release answers it. A voter that accepts connections must also have been current once during the census.
Whether the arc is serving is still judged by who is up, or a stricter count would make it seem out, and so lead to the laxer rule for such arcs.

**Test.** `TestRevokeDoesNotCountOnAPhoneThatCannotVote`, and the tester's script, with and without the wipe.

**Cost.** The census waits its whole timeout for a voter that is up and does not give that word, and asks each cohort three times a second meanwhile. A voter too slow to answer is not counted, so the command may refuse until it is run again.

**Limits.** The word is of that moment, and a liar can give it. It does not show a disk that has just begun to hang, which is [R532](R532-revoke-counts-a-hung-disk.md).
Nor does it show a seat that has lapsed, or a phone that is behind, but in the simulator the arc served within a minute beside those: the revocation's checkpoint ends a lapse, and enough voters are left to vouch for a copy (`TestAVoterThatLagsOrHasLapsedMakesUpTheSuperMajorityAfterARevocation`).
