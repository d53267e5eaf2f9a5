# R312: after a rekey, the second release's client was told that an applied write was `invalid`

**How it showed.** A tester of the operator's tools, and one of the fronts, ran clients of both releases on a rekeyed app. The new one applied a write, and the old one resent it under the same id.
It got "the request id was used for a different request: give this one a new id". An app that does so applies the write twice.

**Cause.** Since [Y5](Y5-fingerprints.md), a value's fingerprint is keyed with the secret that seals it, and the second release keys it with the blinding secret. The arc saw two requests.

**Fix.** Under rules 5, if a request differs from a committed one only in its fingerprints, and another secret keyed them, the arc answers that it is too old to judge. Every release's client
takes that for `outcome_unknown`, and says to read the keys. This release's client knows that answer by its detail, and treats it as before (`txn.VerdictOf`).

**Tests.** `TestOtherFingerprintsAfterARekeyLeaveTheOutcomeOpen`. `TestATransactionAcrossArcsThatIsResentAfterARekeyAppliesOnce` covers the new client.
The made-up values of `TestOtherValuesUnderOneIDAreAnotherRequest` now begin with a generation, as sealed ones do. Since R372, the first test's applied value has a note, as this release's have.

**Cost.** The old client gets `outcome_unknown`, and not the first outcome, also if it really has reused an id. Rules 4 are frozen, so the changelog has a rekeyed app upgrade its clients all together, or after the peers.

**Rejected.** Answering with the first outcome would confirm another value that reused the id, and so would sending no fingerprints. Sending the old ones is Y5.

**Left.** Under rules 4 the answer is still `invalid`, also to a file that lacks the secret, which `TestOtherFingerprintsAfterARekeyLeaveTheOutcomeOpenUnderRules4` shows, marked. Neither those rules nor the old client can be changed.
