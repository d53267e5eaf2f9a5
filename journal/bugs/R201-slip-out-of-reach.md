# R201: a mistyped old app file passed if no key of its app was found in time

**How it showed.** The author of [R200](R200-sound-old-files-held-up.md)'s fix showed it. A file with no checksum had a wrong blinding secret, and the app's only keys were in a silent arc. A saved key was reported absent.
A later reading added that one request with a short timeout ended the search for good.

**Cause.** A search that had found nothing was given up after a time, and the file was then trusted. But the client gets the very same answers as a sound file of an app with no keys, so time proves nothing.

**Fix.** No search is given up (`client/vetting.go`). To spare sound files, a request waits only for what it rests on:

| Request | Waits for |
|---|---|
| a read, a listing or a scan | any key that the file can read. A limited device's card already bears out its names |
| a write | that, and a key that has the secret which will seal this write, or the record of that secret |
| `accept` | all that, and the newest secret |

Each is also served once every key has been seen and none tells against the file. The search begins at the request's own keys, so one that exists usually ends it in one read.
It goes on for ten minutes after a request has given up, for the sake of a retry. A write is vetted after it has asked whether the old key is revoked, and sealed again if the search hears so.

**Tests.** `TestAMistypedOldFileIsNoticedThoughItsAppsKeysAreOutOfReach` and `TestAShortTimeoutDoesNotEndTheCheckOfAnOldFile` failed before.
Four cases of R200's tests demanded service with no proof, which is this bug. They now have a key in reach, or expect `unavailable` until the search has ended.

**Cost.** A sound old file gets `unavailable` while no proof is in reach:

- for any request that names no stored key, if all of the app's keys are locked or out, or if it has none and any arc is out;
- for the same, if the app has few keys or none on a ring that is too large to search in time;
- for a write, if nothing has yet been sealed with a rekeyed file's secret and it cannot read a record of it, until all of its keys have been read.

`accept --secrets-compared` is the way out: it gives the file a checksum on its owner's word.

**What failed.** The first version took the record of rekeys alone as proof. But an earlier release's `accept` leaves one for a mistyped file too: `TestAMistypedFilesOwnRecordOfRekeysProvesNothing`.

**What no check can do.** Any secrets suit an app with no keys, or a limited device whose groups have none.
