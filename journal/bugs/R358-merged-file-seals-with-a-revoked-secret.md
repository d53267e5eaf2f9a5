# R358: a merged app file sealed with a revoked file's secret

**Found by** a tester of the clients, on real peers.

**Showed.** Two files were rekeyed from one, and the first was lost and revoked. After `rekey --app lost.json --also used.json`, the file still in use could not read the merged one's writes.

**Cause.** Both secrets had one generation. A keyring chose the generation by the files still in use, and then took its first secret.

**Fix.** A merge notes the fingerprint of each predecessor's secret. The keyring seals, and marks requests, with that of the first one that is not revoked.

**Test.** `TestAMergedFileSealsWithTheSecretOfTheFileThatIsStillInUse`.

**Cost.** A merged file has one more optional member. While both of its parents are in use, only the first can read its writes, as before: no secret of that generation suits both.

**What failed.** Nothing else was tried.
