# R516: some overtaken checkpoints still keep a steward from signing (open)

**Found by** the author of the fix of [R514](R514-revocation-overtaken-by-a-raised-threshold.md), of which it is the rest.

**Shows.** Bo's checkpoint ends an admission key, and the ring refuses it because a raised threshold came first. Ada repeats it, with another list of kept cards, and Bo refuses her draft.
By the code, the same holds if his was a recovery, for the 14 days in which he signs nothing that leaves it out. If the council needs him, it completes nothing.

**Cause.** He judges a draft's contents against all that he has, so that he undoes nothing which part of the ring may have taken.

**Way out.** The refusal names it: he deletes `known.json`, runs `sign` on the change of council, and repeats the command.

**Test.** `TestAnOvertakenEndOfAKeyCanBeRepeatedWithAnotherList`.

**Why it is open.** Lists merge to the cards that both keep, so he would sign for cards that stay void wherever his own checkpoint was taken. No fix was tried.
