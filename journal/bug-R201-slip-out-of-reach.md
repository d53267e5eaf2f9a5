# R201: a mistyped old app file passes if no key of its app is found in time (open)

**How it shows.** A file with no checksum has a wrong blinding secret, and the app's only keys are in a silent arc. A saved key is reported absent, as in earlier releases.
The same holds for an app with few keys on a large ring, and for a wrong sealing secret if no key that it sealed is found.

**Why it stays.** The client gets the very same answers as a sound file of an app with no keys. Refusing both was tried, and shut sound files out ([R200](bug-R200-sound-old-files-held-up.md)), which are by far the commoner.
A file with a checksum is not affected.

**Test.** `TestAMistypedOldFileIsNoticedThoughItsAppsKeysAreOutOfReach`, marked.
