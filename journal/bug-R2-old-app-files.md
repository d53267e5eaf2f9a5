# R2: a mistyped app file of an earlier release (open)

**How it showed.** A file with no checksum and one wrong digit in its blinding secret reports a saved key as absent.

**Cause.** Nothing in such a file, and nothing at a known place on the ring, depends on the secret.

**Fix.** None yet. Exports are guarded (F2), and `accept` and `rekey` add a checksum.

**Test.** `TestAMistypedFileWithNoChecksumIsNoticed`, marked as open.

**Cost.** None.

**What failed.** Argued, not built: a scan before the first request. It may visit every arc for a small app, a limited device may not scan, and a device's junk looks the same as a wrong secret. Left to try: a record on the ring, at a name made from the app's id alone, which the first sound client writes.
