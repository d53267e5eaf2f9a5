# R352: keys that were written again kept a name that nobody could read

**Found by** a tester of the clients, on real peers.

**Showed.** After `accept --other-file-lost`, the owner wrote the lost file's keys again. `get` gave the new values, but `list` and `export` left the keys out, and advised deleting them.

**Cause.** Every write carries the key's sealed name, and holders stored it only when the key was made. So a name also stayed under a leaked secret for good.

**Fix.** Under rules 5 a put replaces a label of the same length, and so does any other write whose secret is of no later generation. Sealing adds a fixed size, so a true label always has that, and no charge changes.

**Test.** `TestKeysThatAreWrittenAgainAfterASecretWasLostAreListedAndExported`.

**Cost.** A faulty device can now spoil the name of a key that it may write, and could delete anyway. The next sound write mends it. Arcs under older rules behave as before: delete the key first.

**What failed.** At first every write replaced the label. A tester of that fix lost a rekeyed file that had only moved money: the accounts, which need no secret but their names', left the export.
`TestCountersAndListsThatALostFileOnlyChangedAreStillExported` shows that. So the name of a counter or a list stays under a leaked secret until it is deleted.

**After a further rekey.** A second tester found that a counter or list which the lost file *made* stayed hidden if the owner rekeyed once more before writing it. An arc cannot tell a lost secret from an old one, so the client now says.
`accept --other-file-lost` records a `loss` in the file: the generation at which the two files parted, and a random mark, which ordinary rekeys inherit. The nonce of each label carries both.
Such a write also replaces a label of that generation or a later one that has no mark, and any that has another mark, unless the first secret sealed it. Apps that have lost no file behave as before.

The author of the fix found three more cases. A merge, and a file that is accepted again after its successor was lost, need a fresh mark. If the ring does not show that this very file replaces the lost one, as when the
second release accepted it, every generation after the first is in doubt.

Tests: `TestACounterThatALostFileMadeIsExportedAfterAFurtherRekey`, `TestAMergedFileMendsANameThatADescendantOfOneOfItsFilesSealed`, `TestAFileThatIsAcceptedAgainAfterItsSuccessorWasLostMendsNames`,
`TestALossThatAnEarlierReleaseAcceptedCanBeDeclaredAgain`, and for the other side `TestASecondLossHidesNoCounterThatTheLostFilesOnlyChanged`. Both testers' cases pass on real peers, as do five random trees of seven rekeys, losses and merges.

A tester of that fix found two more. If the replacement came from a file that `accept` had refused, the files parted a generation earlier than it said; a rekey of an unaccepted file now records that
(`TestAReplacementThatIsRekeyedFromARefusedFileMendsNames`). And an import wrote nothing to a key that matched its file, so the name stayed hidden; it now gives such a key a write that changes nothing
(`TestARestoreMendsTheNameOfACounterThatHasNotChanged`). The second release's `rekey` drops the record of a loss, so run `accept --other-file-lost` again on the file that it makes.

**Its cost.** Doubt is settled for replacing. After a second loss, a merge or a repeated `--other-file-lost`, and for names that the second release sealed since a loss, the first write may move a sound name to the newest secret.
If that is lost as well, the key is hidden until it is written again. The second release's writes carry no mark, and mend no more than before.

**Rejected.** Naming every secret that the writer has would be exact, but does not fit in a nonce, and any other field changes a request's shape or cannot be read by the second release's peers.
Sealing counters' names with the first secret would leave new names open to a leaked file.
