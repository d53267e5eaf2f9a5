# F15: the founding steps, and files as people save them

**How it showed.** `admit *.request.json` failed beside the stewards' requests. UTF-16 files, and a card with a byte-order mark on a phone, were called damaged.

**Cause.** `admit` stopped at the first request that was not a peer's or an app's. Four readers each had their own idea of a byte-order mark.

**Fix.** `admit` passes over stewards' requests among others, and says so. All readers of files share `jsonfile.Text`, which is one call of `x/text`.

**Test.** `cmd/ringcohort/ordinary_files_test.go`, `TestAcceptTakesACardWithAByteOrderMark`.

**Cost.** None.

**What failed.** Nothing else was tried.
