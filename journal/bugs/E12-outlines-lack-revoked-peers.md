# E12: a device with only a checkpoint's outline talks to revoked peers

**Open.** For its first minute, a new device in a large ring may talk to revoked peers. They can misdirect it and see its address, but prove nothing false.

**In full.** For its first minute, a device whose file has only the outline of a large checkpoint talks to the peers that it revoked. They can misdirect it and see its address, but prove nothing false.

**Concerns** security.

**Found by** a review of promises that had been made weaker.

**Cause.** The [outline](../small-device-files.md) leaves those keys out, and a device took the whole checkpoint for one that it had already. So this lasted until the next checkpoint.

**Fix.** A whole checkpoint now takes its outline's place. A client that is still in use after a minute asks a peer for it, and remembers it for later runs.

**What is left.** The keys do not fit in a file of 50 kB: 10,000 take 320 kB before encoding. With prefixes short enough to fit, a peer could grind a key like an honest one's, and have itself revoked.
A filter that is salted after the revocations could not be ground. At one false hit in 4,096 it takes 23 kB in the file, which passes 50 kB after five changes of council, and a device would shun some honest peers. It was not built.
Fetching at once would cost volunteers 200 to 500 kB for every brief visit to a page. It would not close the hole either, since the first peer that the device asks may be a revoked one.

**Tests.** `TestADeviceWithAnOutlineLearnsWhichPeersAreRevoked` was marked. `TestADeviceThatStaysLearnsWhomItsOutlinesCheckpointRevoked` and `TestNoOtherCheckpointTakesAnOutlinesPlace` came with the fix.
`TestADeviceKnowsWhomItsOutlinesCheckpointRevokedFromItsFirstRequest` is marked.

**Cost.** That download, once for each device that stays a minute, or at each such run if it remembers nothing.
