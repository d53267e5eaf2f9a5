# Y5: an old file could test guesses at values that the new secret sealed

**Showed.** A file from before a rekey found a put's request id, and then its value, in 0.3 s.

**Cause.** A value's fingerprint was keyed with the blinding secret, which never changes.

**Fix.** From the second generation on, it is keyed with the secret that seals the value. If an arc proves that it knows the request's id by other fingerprints, the client tries the older keys in turn, so a resend across the change still counts as one.

**Tests.** `TestAnOldFileCannotTestGuessesAtANewValue`, `TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce`.

**Cost and limits.** A request that reuses another's id is refused only after it has been sent with the old fingerprints too, so its value can be guessed at. A client of an earlier release, with a rekeyed file, cannot be told the outcome if it resends what this one sent: [R312](R312-old-client-resends-after-a-rekey.md).
