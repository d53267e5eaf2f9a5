# F2: one wrong digit in an app file

**How it showed.** With one digit of the blinding secret changed, `get` said "no such key", and `export --out` exited 0 and replaced the last backup with an empty file. With a wrong sealing secret, `put` spoilt the value.

**Cause.** Only the signing key was checked, against the card. The export was committed before anything looked at what it had left out.

**Fix.** Every file that is written carries `secrets_checksum`, a hash of the app's id and all its secrets, and loading refuses a file that fails it. `App.MarshalJSON` adds it, so no writer can forget. An export is judged before any of it is written: it fails if it can read no key, if the ring records a secret that the file lacks, or if the file has no checksum and most keys are unreadable.

**Test.** `cmd/ringcohort/mistyped_test.go`.

**Cost.** One optional member in the app file, which earlier releases pass over. An export that needs a newer file now writes nothing, where it wrote a part and exited 1. A device that leaves more junk than the app has keys stops the export of a file with no checksum.

**What failed.** Files from earlier releases have nothing to check against, so their gets and puts are still exposed: see R2.
