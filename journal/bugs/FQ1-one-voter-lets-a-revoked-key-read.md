# FQ1: one voter that lacks a revocation lets the revoked key read its arc

**Fixed,** but for a holder that lies, which has the sealed records anyway. A revoked key could read an arc that has confirmed its revocation, through any one voter that lacks it, or a holder that lies. An honest voter can lack it for good if a raised threshold overtook the revocation, until another steward repeats that. The key cannot write there.

**Concerns** security.

**Found by** a developer's trial on real processes, `overtaken`, in two runs of three. The voter also sat in an arc that had not confirmed, so it never took the revocation ([KN11](KN11-an-overtaken-revocation-misses-arcs.md)).

**Cause.** Only the peer where a read enters checks its card. The other voters sign for that peer, whoever asked it.

**Why it counts.** The manual promises `denied` only once the key meets a peer that knows, and this client meets none. But a super-majority that knows lets the read through, and `revoke` does not name this arc among those that may still obey the key.

**Fix.** Each ballot has the fingerprint of its voter's checkpoints. While more than f differ from the gatherer's, it answers only rounds that list their readers' cards, and a voter that finds one revoked names it and does not sign.
Once more than f have named a key, the gatherer ignores its reads. Cards in every round would have cost each reader 300 bytes to 18 voters.

**Cost.** If a revoked key reads through an entry, such a gatherer's rounds with that entry's other readers fail for up to 20 s. Six bytes in a ballot. When a checkpoint spreads, the rounds in flight are sent again after their timeout.

**Tests.** `TestARevokedKeyCannotReadAnArcThatHasConfirmedItsRevocation` has no liar, and `TestACoordinatorThatLacksARevocationServesOthersAndNotTheRevoked` has that voter coordinate. In its control, `TestARevocationDuringACutBindsEveryArcOnceItHeals`, the same voter takes the revocation and the read fails.
