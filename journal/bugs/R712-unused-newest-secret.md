# R712: `accept` passed a mistyped newest secret that had sealed nothing

**Fixed.** It did so even if the ring's record of rekeys named another.

**Cause.** Only keys counted against a secret, and `accept` asked for nothing in its favour.

**Fix.** A record that names a secret which a rekeyed file lacks counts against it. `accept` wants a key or the record to bear the newest secret out, or the owner's word, unless the file is being admitted for the first time.
A file's attestation covers its predecessor, which the new record would otherwise shut out.

**Tests.** `internal/client/newest_secret_test.go` and `TestAnOldFileWorksUntilItsSuccessorHasItRevoked`.
