# R515: after an abandoned change of council, a sitting steward admitted nobody

**Found by** a tester of the fix of [R511](R511-council-change-undone.md), which caused it.

**Showed.** Ada drafted her own replacement, number 200, and abandoned it. Others completed 101, 102 and 103, and her every `invite` was refused.

**Cause.** A steward admits nobody while a draft that she has signed, and that revokes her, may be completed. That was taken to last until the ring reached its number, which is now 100 ahead.

**Fix.** She records in `follows.json` which checkpoint such a draft follows. She admits again once there is a later one, since the draft's last signer asks the ring, and is then refused.
The ring must have answered the same command, so that she sees the draft if it was published after all. The refusal names the cure.

**Test.** `TestAStewardAdmitsOnceTheRingHasGoneOnWithoutHerReplacement`.

**Cost.** One more file, since the second release would refuse a new member in `signed.json`. She cannot admit offline until she signs another checkpoint.

**Limits.** She cannot see a replacement that was completed and has not been published: one whose last signer missed the later checkpoint, or went ahead offline with `--accept-outage`.
If it is published later, the cards that she signed meanwhile are void, and their holders must be admitted again.
