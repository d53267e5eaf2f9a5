# BK2: an export dropped payments' notes, with no warning

**Found by** a tester of backups, on real peers.

**Showed.** After a rekey, a device of the old file exported the histories without their newer notes, and exited 0. `import --replace` then erased the notes from the ring.

**Cause.** A note whose secret the file lacked was taken for a payer's junk.

**Fix.** Such an entry is now an unreadable item, so the export is refused as for any other. The entry keeps its value, so `history` still lists the payment, and so does an export after the secret has been given up as lost.
A payer cannot provoke the refusal, because voters take a note only under its account's present secret.

**Test.** `TestAnExportThatCannotOpenANoteIsRefused`.

**Cost.** None.
