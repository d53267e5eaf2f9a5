# OP3: a peer overwrote and erased its owner's files (also CR3, FC5)

**Fixed.** A tester of operators' tools gave `setup --home` a folder that was in use. Its `settings.json` was overwritten, and `data/20261231.log` deleted.
A tester of the core saw a photograph in `data/` set aside with a damaged store, and erased with it.

**Cause.** Only key files kept a home from being made. Pebble takes any name such as `1.log` for its own, and the peer took all of `data/` for the store.

**Fix.** `store.Files` says which files are a store's. Pebble sees no others, and no others are set aside. No home is made, and none starts for the first time,
where one of its names is taken. `leave` says that a home can be deleted only if nothing else is in it.

**Tests.** `TestNoHomeIsMadeOverItsOwnersFiles`, `TestAFirstStartTakesNoFileForItsStores`, `TestOnlyTheStoresFilesAreOpenedOrSetAside`.

**What failed.** At first a log was told by its contents and the store's mark alone. A tester of that fix lost dated logs when one was empty, or the mark was gone (FC5).
A log whose number is far beyond Pebble's others is now never its own: `TestDatedLogsAreLeftAloneThoughOneIsEmptyOrTheMarkIsGone`.

**Cost.** None.

**What is left.** Files are told by their names. If a home that has run is pointed at another database's own folder, tables such as `000012.sst` pass for a damaged store's.
