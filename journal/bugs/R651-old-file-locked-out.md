# R651: an upgrade locked out the sound file of an empty app

**Fixed.** Beside 500 MB of another app, every command with a file from `invite app` of 0.1 or 0.2 was `unavailable` after 5 s. The message advised `accept`, which needed a card that was never written.

**Cause.** Each command searched the ring afresh, and a scan read every app's values.

**Fix.** A scan skips arcs where its app has nothing. The [search](../checking-old-app-files.md) goes on from where the last command got, and is made once for an app. `accept --app FILE` needs no card.

**Tests.** `TestAScanReadsNoValuesInAnArcWhereItsAppHasNothing`, `TestAScanMissesNoKeyThatTheCountsDo`, `TestAnAppIsSearchedOnce`, `TestAReadOnlyDeviceGoesOnFromWhereItsCheckGot` and `TestEachRemedyForAnOldFileNeedsOnlyThatFile`.

**Cost.** While the app is empty, each start still asks every arc once, until `accept --secrets-compared`.
