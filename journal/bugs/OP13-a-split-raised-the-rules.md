# OP13: a split in mid-upgrade raised the rules over old voters

**Found by** a tester of upgrades, on real peers.

**Showed.** Two of four voters still ran version 0.4, and ran `leave` just as a split fell due. Both halves got rules 7 with the same four voters, and refused every key until those two were upgraded.

**Cause.** A voter reported the rules that its next voters could run. A split goes before a handoff, and keeps the present voters. So does a handoff on whose seats the reports disagree.

**Fix.** A voter reports only the rules that both the present and the next voters can run. If a super-majority still run version 0.4, they can do it among themselves.

**Test.** `TestASplitRaisesNoRulesOverVotersThatCannotRunThem`.

**Cost.** When the last old voter is replaced, the rules rise in a handoff of their own, which changes no seat.
