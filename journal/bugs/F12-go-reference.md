# F12: `App.Device` could not be called, and `go doc` had no fields

**How it showed.** Another module could pass only nil as the scheme, which panicked. `go doc -all` showed bare aliases.

**Cause.** The scheme's type and the aliased types are internal.

**Fix.** Nil means Ed25519. The aliases' comments list the fields and methods.

**Test.** `reference_test.go`.

**Cost.** None.

**What failed.** Nothing else was tried.
