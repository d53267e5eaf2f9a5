# R711: a file with a slip in its newest secret resealed a sound key

**Fixed.** The file had sealed one key of its own. It was then allowed to overwrite a key of the first generation, which the true file could no longer read.

**Cause.** Before [the search](../checking-old-app-files.md) had passed, any key that opened with the sealing secret bore it out for a write.

**Fix.** Such a write goes early only if its own keys have that secret already, or the record of rekeys names it.

**Tests.** `internal/client/newest_secret_test.go`.

**Cost.** A limited device with no checksum reads its groups through before it first reseals a key, at each start.
