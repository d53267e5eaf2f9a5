# R359: a mistyped file that had made one key was trusted

**Fixed.** 0.2 saved one put with a mistyped app file. After the upgrade that key bore the file out. `get` said that the app's 20 sound keys were absent, and `import --replace` deleted them.

**Cause.** One readable key proved a file, and a restore deleted any number of unreadable ones.

**Fix.** A file with no checksum may call a key absent, or make one, only after [one search of the whole app](../checking-old-app-files.md) has found no key that other secrets wrote.
`import --replace` changes nothing while the app has an unreadable key or list item, unless `--unreadable` is given.

**Tests.** `TestAMistypedFileThatHasBeenInUseIsNoticed`, `internal/client/mistyped_in_use_test.go`, `TestARestoreDeletesNoUnreadableKeyUnasked` and `TestARestoreDeletesNoListWithAnUnreadableItemUnasked`.

**Cost.** One search for each app, and for each request while it is empty. The first needs every arc. If a mistyped copy wrote first, the original needs its owner's word too. A script that restores over junk needs the flag.

**Limit.** A mistyped file with no checksum is served if its app is empty or it made all of the app's keys, and so is a slip in a secret that has sealed nothing, or a limited device that 0.3 or earlier made from such a file.
Nothing that it may read tells it from the original. If two files both wrote before any search, each keeps its own keys until the owner says which is true. A running client that found its app empty searches again for each request,
but goes by its last search while the next is slow or an arc is out, since otherwise a sound file would be shut out of a large ring. `ringcohort accept --app FILE` gives a file a checksum.
