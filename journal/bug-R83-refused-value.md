# R83: an old file can test guesses at a value whose request id was used before (open)

**Showed.** A request id was used before a rekey. A different put with that id was refused, but had by then gone out with the old secret's fingerprint.

**Cause.** A refusal does not say which fingerprint the arc remembers, so the client tries the older keys to learn whether this is a resend (Y5).

**Fix.** None yet. It needs an id that repeats while holders remember it, the old file, and a holder's view of the transaction.

**Test.** `TestAnOldFileCannotTestGuessesAtAValueThatIsRefused`, marked as open.

**What failed.** Argued, not built: without the second try, a true resend across the change is refused although it was applied, which is a wrong answer. Left to try: have the refusal carry the remembered digest, under new rules, so that the client compares it unseen.
