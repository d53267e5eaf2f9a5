# KN7: a damaged partial export replaced the only whole one (also J9)

**Found by** a tester of old suspicions, on real peers.

**Showed.** A partial export was cut short. The next one renamed it over `FILE.whole`, and said that the last whole export was kept.

**Cause.** A bad line made the reader forget the heading, and a file that could not be read was taken for whole.

**Fix.** The heading is kept. Only a file whose checksum holds replaces `FILE.whole`. Any other that may be whole is kept as `FILE.unchecked`.

**Test.** `TestADamagedPartialExportReplacesNoWholeOne`.

**Cost.** A partial export reads the old file twice. It was not measured.
