# R372: a resend got `invalid` while a rekey's revocation was spreading

**Found by** a tester of the fronts, as a suspicion.

**Showed.** A client that had heard of the revocation applied a write under the new secret. Another, which had not, resent it and was told to give it a new id. So was a client with the old file.

**Cause.** A refused client tried only older secrets' fingerprints. The old file cannot make the newer ones at all.

**Fix.** A client tries the fingerprints of each of its secrets that the refusal does not rule out. Under rules 5 an arc mixes the secret's generation into a request's outline, and gives it with the refusal.
A client that lacks that generation ends with `outcome_unknown`, as does one of the second release.

A tester of that fix resent a lost file's write with its replacement, whose secret has the same generation, and still got `invalid`. So `accept --other-file-lost` now notes in the file up to which generation it may lack one.
Such a file gets `outcome_unknown` for a real reuse too, until its next rekey.

**Tests.** `TestAResendWhileARevocationSpreadsIsNotInvalid`, `TestAResendOfALostFilesWriteIsNotCalledInvalid`.

**Cost.** The old file gets `outcome_unknown` also if it really has reused an id for another value. Under rules 4 it still gets `invalid`, as in [R312](bug-R312-old-client-resends-after-a-rekey.md), until the arc hears of its revocation.

**Open.** A third tester found that a merge dropped that note, which is mended, and two cases that it does not cover: the mislaid file resends its replacement's write, or the lost file was two rekeys ahead.
`TestAMislaidFilesResendOfItsReplacementsWriteIsNotCalledInvalid` is marked. A client cannot tell those from a reused id unless the refusal names the secret, and not only its generation. That is not built.
Calling every such refusal `outcome_unknown` would take `invalid` from all rekeyed apps.
