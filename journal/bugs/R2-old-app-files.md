# R2: a mistyped app file of an earlier release

**How it showed.** A file with no checksum and one wrong digit in its blinding secret reported a saved key as absent. With a wrong sealing secret, its writes spoilt values.

**Cause.** Nothing in such a file, and nothing at a known place on the ring, depends on the secret.

**Fix.** A client with such a file sends no request that names a key until stored keys have borne the file out (`client/vetting.go`, `evidence.go`). It scans from the request's own position, and halves what is left into at most 32 stretches, so that a silent arc holds up only itself. A limited device lists its groups instead. One readable key proves the blinding secret, and a sealing secret is proved by a key that it opens or by the record of rekeys. Since any device can leave junk, a file is refused only after the whole app has been seen. Scans and deletes by blinded name did not wait, which [lost data](R311-replace-with-a-mistyped-file.md).

`device` and `rekey` used to add a checksum to whatever secrets they were given, which would have hidden a slip for good. Now only new secrets get one, and `accept` adds it after the same check.

**Test.** `TestAMistypedFileWithNoChecksumIsNoticed`, `TestAcceptGivesAChecksumOnlyToAFileThatTheRingBearsOut`, and `internal/client/vetting_test.go`. `TestAMistypedFileWithNoChecksumLeavesTheBackupAlone` now writes its stray key with a file whose checksum matches the slip, since the old file is refused.

**Cost.** One more read before a client's first request, if that names a key that exists. An app with few keys, or none, needs [a scan of the whole ring](R201-slip-out-of-reach.md). An app whose only keys are junk is `denied`. `accept` has a `--timeout`, and now asks the ring about an old file.

**What failed.** A record on the ring that the first client writes: a mistyped first client would shut the true file out. No check can fault a file whose app has no keys, and a mistyped file that wrote under an earlier release can be borne out by its own strays.
