# BK6: an import called a trimmed history "already there"

**Found by** a tester of backups, on real peers.

**Showed.** After `account trim`, `import --overwrite` exited 0 with every key already there, and the history stayed empty.

**Cause.** A history was taken to match if its account had funds, and was not read.

**Fix.** It is compared first. If it differs, the import is refused as for other balances, and advises `--replace`. To overwrite it would lose a payment that was made meanwhile.

**Test.** `TestATrimmedHistoryIsNotCalledAlreadyThere`.

**Cost.** Such an import reads every history. It was not measured.
