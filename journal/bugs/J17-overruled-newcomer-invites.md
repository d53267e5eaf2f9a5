# J17: a newcomer whose change of council was overruled was said to admit apps

**Found by** a tester of changes of council, and not followed up.

**Refuted.** `invite` first asks the ring, and refuses a steward who is not on the merged council. `TestAChangeOfCouncilThatAnotherOverrulesFails` now tries it, and passed with no change.
If she cannot reach the ring, she is told which checkpoint she goes by. The sitting stewards are warned until they seat her or revoke her key.

**The other half** was that [R514](R514-revocation-overtaken-by-a-raised-threshold.md)'s last advice left a pending revocation out without a word. It says to repeat the overtaken command, and now also that its revocations do not hold until then.
