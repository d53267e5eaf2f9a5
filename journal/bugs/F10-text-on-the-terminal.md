# F10: a liar's and a device's text reached the terminal

**How it showed.** A refusing voter's escapes were printed in a write's error. A key with a line break in it passed for another key in `list`.

**Cause.** Neither was quoted.

**Fix.** The client cuts every detail from the ring to 300 characters, and quotes it unless it is all printable. `list` quotes a name that has a control character, is not UTF-8, or begins with a quote.

**Test.** `TestALiarsWordsAreQuotedInAWritesError`, `TestADevicesKeyCannotPassForAnotherInAListing`.

**Cost.** Scripts need `list --json` for such names.

**What failed.** Nothing else was tried.
