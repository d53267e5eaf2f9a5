# R312: after a rekey, a resend of an applied write was told that it was `invalid`

**Fixed.** One client of a rekeyed app applied a write. Another, of version 0.2 or with a file that lacked the new secret, resent it under the same id, and got
"the request id was used for a different request: give this one a new id". An app that does so applies the write twice.

**Cause.** Since [Y5](Y5-fingerprints.md), a value's fingerprint is keyed with the secret that seals it, so the arc saw two requests. Rules 5 [note that secret](R372-resend-before-the-revocation.md)
with a yes. Rules 3 and 4 note none, and rules 5 none with a failure. Those records outlast an upgrade by an hour and a half.

**Fix.** If a request may differ from a remembered one only in fingerprints whose secret is not known, the arc says so (`txn/shape.go`). The client tries each of its secrets.
It gets the first result if one fits, and otherwise `outcome_unknown`. A request with no values, or whose ops could not have given the remembered results, is still `invalid`. Rules 6 note the secret with a failure too.

**Tests.** `TestOtherFingerprintsAfterARekeyLeaveTheOutcomeOpen` and `TestAFileThatLacksTheSecretIsNotToldThatItsResendIsAnotherRequest` send under each of rules 3 to 6, and resend under rules 6.

**Cost.** An id that rules 3 or 4 remembered, and that really is reused for other values, gets `outcome_unknown` and not `invalid`. Nothing of the second request applies.

**Rejected.** Answering with the first outcome would confirm another value that reused the id, and so would sending no fingerprints. Sending the old ones first is Y5.
Keeping `invalid` for an app that was never rekeyed fails, since an old file cannot tell that there is a newer one.
