# R359: a mistyped file that had made one key was trusted

**Fixed.** 0.2 saved one put with a mistyped app file. After the upgrade that key bore the file out. `get` said that the app's 20 sound keys were absent, and `import --replace` deleted them.

**Cause.** One readable key proved a file, and a restore deleted any number of unreadable ones.

**Fix.** A file with no checksum may call a key absent, or make one, only after [one search of the whole app](../checking-old-app-files.md) has found no key that other secrets wrote.
`import --replace` changes nothing while the app has an unreadable key or list item, unless `--unreadable` is given.

**Tests.** `TestAMistypedFileThatHasBeenInUseIsNoticed`, `internal/client/mistyped_in_use_test.go`, `TestARestoreDeletesNoUnreadableKeyUnasked` and `TestARestoreDeletesNoListWithAnUnreadableItemUnasked`.

**Cost.** One search for each app, which needs every arc. If a mistyped copy wrote first, the original needs its owner's word too. A script that restores over junk needs the flag.

**Limit.** Only stored keys bind an old file's secrets. So the ring cannot fault a mistyped file whose app is empty or has only its keys, a secret that has sealed nothing, or a limited device that was made from such a file. If both files have written, only their owner can say which is true.
