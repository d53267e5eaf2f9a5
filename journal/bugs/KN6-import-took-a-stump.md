# KN6: an import extended an app's own list, and took a file's first line for all of it

**Found by** a tester of old suspicions, on real peers. Both were left by [R373](R373-import-extends-a-list.md) and [R313](R313-cut-inside-the-first-checksum.md).

**Showed.** An app appended one item and removed two, in one transaction, and a plain import then lengthened the list. An export that was cut just before its first checksum imported one key of three, with status 0.

**Cause.** Any list whose version lay two above its last item was taken for an unfinished import. Only `--replace` refused a file with no checksum and no last newline.

**Fix.** A list is continued only if one transaction added exactly the file's batch, and then ran exactly seven more ops on it. Every mode refuses such a file if it has one line, as that stump does.

**Tests.** `TestAnAppsOwnEditIsNotTakenForAnImportsMark`, `TestAnExportThatIsCutAnywhereReplacesNothing`.

**Cost.** Five more ops in a batch of 100. A list that version 0.4 left unfinished needs `--overwrite`. A file of one line needs its newline, or `--edited`.

**Rejected.** An item or a key that records the progress would be data that nobody saved, if the import were abandoned. So an app that copies the import's very transaction is still taken for it.
