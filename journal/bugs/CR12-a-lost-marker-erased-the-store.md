# CR12: a store that lacked one empty file was erased

**Fixed.** A tester of the core deleted `data/marker.manifest.*`, as a cleaner of empty files would. The next start deleted every table, with no warning.

**Cause.** With no marker, Pebble makes a new database and takes the old tables for obsolete.

**Fix.** Tables with no marker are a damaged store, which is set aside before Pebble sees it.

**Test.** `TestAStoreThatLacksAMarkerIsDamagedAndKeepsItsTables`.

**Cost.** None.
