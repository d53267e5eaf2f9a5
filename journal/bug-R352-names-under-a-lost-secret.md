# R352: keys that were written again kept a name that nobody could read

**Found by** a tester of the clients, on real peers.

**Showed.** After `accept --other-file-lost`, the owner wrote the lost file's keys again. `get` gave the new values, but `list` and `export` left the keys out, and advised deleting them.

**Cause.** Every write carries the key's sealed name, and holders stored it only when the key was made. So a name also stayed under a leaked secret for good.

**Fix.** Under rules 5 a put replaces a label of the same length, and so does any other write whose secret is of no later generation. Sealing adds a fixed size, so a true label always has that, and no charge changes.

**Test.** `TestKeysThatAreWrittenAgainAfterASecretWasLostAreListedAndExported`.

**Cost.** A faulty device can now spoil the name of a key that it may write, and could delete anyway. The next sound write mends it. Arcs under older rules behave as before: delete the key first.

**What failed.** At first every write replaced the label. A tester of that fix lost a rekeyed file that had only moved money: the accounts, which need no secret but their names', left the export.
`TestCountersAndListsThatALostFileOnlyChangedAreStillExported` shows that. So the name of a counter or a list stays under a leaked secret until it is deleted.

**Left.** A second tester found that a counter or list which the lost file *made* stays hidden if the owner rekeys once more before writing it. `TestACounterThatALostFileMadeIsExportedAfterAFurtherRekey` is marked.
An arc cannot tell a lost secret from an old one, so either this or the case above remains, unless the client says which it is. Deleting the key and making it again in one transaction mends it.
