# R515: after an abandoned change of council, a sitting steward admitted nobody

**Open.** If a steward's replacement is published late, the cards that she signed meanwhile are void. Admit their holders again.

**In full.** If a steward's replacement is completed, and published only after the ring has gone on without it, the cards that she signed meanwhile are void. Their holders are `denied` until they are admitted again. Nothing is lost.

**Concerns** stewards.

That is what the fix of the following has left.

**Found by** a tester of the fix of [R511](R511-council-change-undone.md), which caused it.

**Showed.** Ada drafted her own replacement, number 200, and abandoned it. Others completed 101, 102 and 103, and her every `invite` was refused.

**Cause.** A steward admits nobody while a draft that she has signed, and that revokes her, may be completed. That was taken to last until the ring reached its number, which is now 100 ahead.

**Fix.** She records in `follows.json` which checkpoint such a draft follows. She admits again once there is a later one, since the draft's last signer asks the ring, and is then refused.
The ring must have answered the same command, so that she sees the draft if it was published after all. The refusal names the cure.

**Test.** `TestAStewardAdmitsOnceTheRingHasGoneOnWithoutHerReplacement`.

**Cost.** One more file, since the second release would refuse a new member in `signed.json`. She cannot admit offline until she signs another checkpoint.

**What is left.** She cannot see a replacement that was completed and has not been published: one whose last signer missed the later checkpoint, or went ahead offline with `--accept-outage`.
It keeps only the cards that it lists, and the ring cannot tell her later ones from a thief's. `TestAReplacementThatIsPublishedLateVoidsNoSoundCard` is marked.
Refusing her for as long as the draft might be published is the first bug again. Having the ring refuse it would let a stolen key outlast its removal.
