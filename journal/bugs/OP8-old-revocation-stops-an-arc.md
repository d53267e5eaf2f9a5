# OP8: `invite` published an old revocation, and stopped an arc

**Found by** a tester of the operators' tools, on real processes.

**Shows.** A voter's revocation passed its census, and was not published. Another voter died. The steward's next `invite` handed the revocation on, and the arc stopped.

**Cause.** Only anchors and recoveries were looked at again before an unpublished checkpoint was handed on.

**Fix.** A later command takes the census again, unless the outage was accepted. If that fails, it drops the checkpoint and names the keys.

**Test.** `TestAnUnpublishedRevocationIsCountedAgainBeforeItIsHandedOn`.

**Cost.** Until it is published, she admits nobody offline.

**Left.** A new steward hands on the change that names her uncounted, since she cannot enter the ring without it. It keeps the seats' cards.
