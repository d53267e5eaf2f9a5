# R83: an old file can test guesses at a value whose request id was used before

**Showed.** A request id was used before a rekey. A different put with that id was refused, but had by then gone out with the old secret's fingerprint.

**Cause.** A refusal did not say which fingerprint the arc remembers, so the client sent the older ones to learn whether this was a resend (Y5).

**Fix.** Under rules 5 the refusal carries the remembered hash of the request. The client tries the older fingerprints against it by itself, and sends only one that matches, which the arc has seen already. A memo also keeps an `Outline`, a hash without fingerprints, and the arc gives its hash only to a request with the same outline. Otherwise a limited device could test guesses at requests on other groups.

**Test.** `TestAnOldFileCannotTestGuessesAtAValueThatIsRefused`, with three kinds of bait; `TestARefusalTellsNothingOfARequestOnOtherKeys`; and `TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce`, now across a change of rules too.

**Cost.** 10 bytes in each remembered request. A resend after a rekey gets `outcome_unknown` if its arc remembered it under rules 3 or 4. Those were at first tried the old way, but a captured arc can claim that of any id (`TestAnArcsBareWordDrawsNoFingerprintOfALeakedSecret`).

**What failed.** With no second try at all, a true resend across the change is refused although it was applied, which is a wrong answer.
