# R372: a resend got `invalid` while a rekey's revocation was spreading

**Found by** a tester of the fronts, as a suspicion. Two later testers found the cases with lost files.

**Showed.** A client that had heard of the revocation applied a write under the new secret. Another, which had not, resent it and was told to give it a new id. So was a client with the old file,
and, after `accept --other-file-lost`, either of the two files if it resent the other's write.

**Cause.** A refused client tried only older secrets' fingerprints. A file that lacks the secret cannot make them at all, and nothing told it that it lacked one.

**Fix.** A client tries the fingerprints of each of its secrets that the refusal does not rule out. A value's nonce ends in a note that names the secret of its fingerprint, by 39 bits of the hash that
the app's record of rekeys already shows to holders. The note depends on no value. Under rules 5 an arc remembers it with a yes, and gives it with the refusal if only the fingerprints differ.
A client that lacks that secret ends with `outcome_unknown`, as does one of the second release. One that has it still gets `invalid` for a real reuse.

The nonce is the one place that every release accepts, and leaves out of a request's shape. A resend with another secret's fingerprints is sealed again with that secret's note, since it may be the one that is applied.

**Tests.** `TestAResendWhileARevocationSpreadsIsNotInvalid`, `TestAResendOfALostFilesWriteIsNotCalledInvalid`, `TestAMislaidFilesResendOfItsReplacementsWriteIsNotCalledInvalid`,
`TestAResendOfAWriteOfALostFileThatWasTwoRekeysAheadIsNotCalledInvalid`, `TestAResendsNoteNamesTheSecretOfItsFingerprints`.
On real peers the third tester's 21 resends all got `outcome_unknown`. In 300 pairs of sendings by three files and both releases, most of them racing, each write applied once and none was `invalid`.

**Cost.** A file that lacks the secret gets `outcome_unknown` also if it really has reused an id for another value. A rekeyed app's nonces have 128 random bits, and its remembered writes take up to 10 bytes more.
What rules 3 and 4 remembered is [R312](R312-old-client-resends-after-a-rekey.md).

**What failed.** The refusal first gave only the secret's generation, which two rekeys of one file share. A note in the replacement file, of the generations that it may lack, missed the mislaid file's resends and a
lost file that was two rekeys ahead, and is gone. Mixing the secret's name into the request's outline would have left so few bits of that hash that a device could test guesses at requests on other keys.
