# Checking an app file that has no checksum

Files of 0.1 and 0.2 have no checksum, and may be mistyped copies. 0.3 trusted one as soon as it could read any stored key. That failed both ways.
A mistyped file reads the keys that it made itself ([R359](bugs/R359-mistyped-file-in-use.md), [R650](bugs/R650-accept-vouches-for-a-slip.md)).
And the sound file of an empty app searched the ring at each start, and never finished ([R651](bugs/R651-old-file-locked-out.md)).

## What could bind the secrets

| Candidate | Finding |
|---|---|
| The card, the app's id, the signing key | Nothing. Both releases drew each secret by itself |
| A limited device's card | Its groups bind the blinding secret of the file that signed it, which may be the mistyped one |
| The record of rekeys | It binds only the newest secret, and its place depends on the blinding secret |
| Stored keys | They bind everything, but only all of them together do |

## Options

| Option | Why not |
|---|---|
| Read every key at each start (tried) | Right, but any arc that is out stops every old file. Beside 500 MB of another app a start took 8 s, and the timeout is 5 |
| Trust a sample, or the majority | The mistyped file may have made most of the keys |
| Tell a slip from junk by trying the thousand secrets that differ in one digit | Both files then know that they have a twin, and neither knows which is true. Larger slips pass |
| The first client leaves a record | In an empty app a mistyped first client would be trusted for good |
| **Read every key once, and leave the verdict on the ring** | Chosen |

- **The search** ends with the app's last key, or the first that other secrets may have written. Unsealed junk and later generations do not count. Nor does a rival rekey's key, if the ring records this file's secret.
- **The attestation** is a keyed digest of the secrets, at a place that does not depend on them. It is kept once in each half of the ring. A later client needs one read, and a mistyped one is refused by it.
- **Until then,** a request whose keys all exist and can be read is served after one more read of each. It calls nothing absent, and makes or spoils nothing.
- **Progress is remembered** for an hour beside the remembered peers, so commands that time out add up. So is a finished check, for good, since a read-only device cannot attest.
- **A scan skips an arc** whose counts show that the app has nothing there. An empty app's search costs one small read for each arc.
- **A limited device** cannot search. If its card is made from a file with no checksum, it also names the attestation's groups, and the device relies on that.

## What is impossible

| Case | Why |
|---|---|
| Calling a key absent, or making one, while an arc is out and the app has never been searched | The file gets the very answers that a mistyped one would, whose app's sound keys are in that arc. This takes back that much of [R200](bugs/R200-sound-old-files-held-up.md) |
| Telling which of two files is true, if both wrote before any search | Each reads just its own keys, and both have the signing key. Both keep the use of those, and are refused the rest until the owner speaks |
| Faulting a file whose app is empty, or that made all of its keys | Any secrets suit it. An empty app's verdict is therefore not kept, and `accept` wants the owner's word for it. A running client searches again for each request, for up to half of its timeout. Waiting for the end would bring R651 back on a large ring |
| Faulting a secret from a rekey of 0.1 that has sealed nothing | 0.1 kept no record. The file is served and attested, or a sound one would search at each start. `accept` wants the owner's word |
| Telling a slip in the newest secret from a rekeyed file whose successor 0.2 or 0.3 accepted | The record of rekeys names a secret that each lacks. Both need the owner's word |
| Faulting a limited device that 0.3 or earlier made from a mistyped file | It may read only its mistyped groups |

The owner's word is `accept --app FILE --secrets-compared`. It needs no card and no ring, and attests if it can.

## Wrong guesses

- That a scan could skip other apps' values. They lie in the same blocks of the store as the keys, so that takes an index.
- That `accept` had one hole. It had three more, which R650 lists, and a review found [R711](bugs/R711-resealed-with-a-slip.md) and [R712](bugs/R712-unused-newest-secret.md).
