# R359: a mistyped file that had made one key was trusted (partly open)

**Found by** a tester of R311's fix, on real peers.

**Showed.** The second release saved one put with a mistyped app file. After the upgrade that key bore the file out. `get` said that the app's 20 sound keys were absent, and `import --replace` deleted them.

**Cause.** One readable key proves a file, and a restore deleted any number of unreadable ones.

**Fix.** `import --replace` changes nothing while the app has an unreadable key, unless `--unreadable` is given. It reads every list for that: a second tester lost one whose name was readable and whose last item was not
(`TestARestoreDeletesNoListWithAnUnreadableItemUnasked`).

**Tests.** `TestARestoreDeletesNoUnreadableKeyUnasked`. `TestAMistypedFileThatHasBeenInUseIsNoticed` is marked. `TestAnOwnersSlipsLoseNothing` now expects the refusal, and then passes the flag.

**Cost.** A script that restores over junk needs the flag. A restore without it reads the app's lists once more.

**Left, and why.** Such a file still calls the sound keys absent. It and the true file each read their own keys and not the other's, and both have the app's signing key, so nothing on the ring tells which is which.
Going by the larger number of keys was weighed. It takes a scan of the whole app by each new client, and any device could then shut out a sound file with junk.
