# E12: a device with only a checkpoint's outline talks to revoked peers

**Open.** A device whose file has only the outline of a large checkpoint talks to the peers that it revoked, until the next checkpoint. They can misdirect it and see its address, but prove nothing false.

**Concerns** security.

**Found by** a review of promises that had been made weaker.

**Cause.** The [outline](../small-device-files.md) leaves those keys out, and a device takes the whole checkpoint for one that it has already.

**Argued, not built.** The keys do not fit in a file of 50 kB: 10,000 take 320 kB before encoding. With prefixes short enough to fit, a peer could grind a key like an honest one's, and have itself revoked.
What is left is to fetch the whole checkpoint behind the first request, which costs each new device 200 to 500 kB of a volunteer's uplink.

**Test.** `TestADeviceWithAnOutlineLearnsWhichPeersAreRevoked`, marked.
