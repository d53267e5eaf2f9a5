# R200: the check of an old app file shut sound files out

**How it showed.** After [R2](R2-old-app-files.md), a sound file with no checksum got `unavailable` for keys in healthy arcs:

| Case | What its client waited for |
|---|---|
| An app or a device with no keys yet, and any arc out | that arc |
| The app's only key in reach is locked | the lock |
| A rekeyed file whose newest secret has sealed nothing | all of the app's keys. With nothing out, 8 MB in a device's group took longer than the timeout |
| The file has not heard that its old key is revoked, and all values are sealed again | a key with the old secret, of which there is none |
| A device with many groups | the first 32, and not the request's own |

**Cause.** The search ended only with proof, or with the last key. A page passes at most 4,096 keys of any app, so on a large ring there is no end in reach.

**Fix.** A search that has found nothing against the file is given up after a third of a request's timeout, or 5 s, counted from when its arc was found.
The request's own group is searched first, and the secret that seals follows what the client has heard. `accept` never gives up, since a checksum is for good.

**Tests.** `internal/client/sound_old_file_test.go`. The test of a silent arc in `vetting_test.go` now makes the check that `accept` does.

**Cost.** In those cases a new client's first request waits that long. [R201](R201-slip-out-of-reach.md) was the other side of this choice, and its fix has replaced this one.
