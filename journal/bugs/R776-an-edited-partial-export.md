# R776: a partial export that an editor had saved replaced the last whole one

**Fixed.** A partial file that had gained a byte-order mark, or been sorted, passed for whole. The next partial export to its name then renamed it over `FILE.whole`.

**Cause and fix.** Only the file's first bytes were looked at. It is now read as an import reads it.

**Test.** `TestAPartialExportThatAnEditorHasSavedIsStillNotWhole`.
