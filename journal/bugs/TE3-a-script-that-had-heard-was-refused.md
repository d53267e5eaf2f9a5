# TE3: a script that had heard its reply was refused on its next run

**Fixed.** A script that closed its sending side 20 ms after a write, and then read the reply, was taken to have timed out. Its next run got `OUTCOME_UNKNOWN`.

**Fix.** The gateway waits for the last reply to be acknowledged or reset before it judges.

**Test.** `TestAScriptThatHeardItsOnlyReplyCanBeRunAgain`.

**Cost.** A proxy acknowledges too. Behind one, a resend is stopped only if it comes before the first sending has been answered ([TW1](TW1-a-resend-that-the-gateway-cannot-see.md)).
