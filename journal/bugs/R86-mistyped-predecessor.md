# R86: the app file's checksum left out its predecessors

**Showed.** A file with one digit of a predecessor's key changed was loaded. It would never take that key for revoked, and so would go on sealing with the leaked secret.

**Cause.** F2's checksum covered the secrets alone.

**Fix.** It covers the predecessors too.

**Test.** `TestAWrongPredecessorIsNoticed`.

**Cost.** None. No release has written the narrower checksum.
