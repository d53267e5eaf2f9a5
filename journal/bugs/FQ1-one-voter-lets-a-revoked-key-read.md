# FQ1: one voter that lacks a revocation lets the revoked key read its arc

**Open.** A revoked key can read an arc that has confirmed its revocation, through any one voter that lacks it, or a holder that lies. An honest voter can lack it for good if a raised threshold overtook the revocation, until another steward repeats that. The key cannot write there.

**Concerns** security.

**Found by** a developer's trial on real processes, `overtaken`, in two runs of three. The voter also sat in an arc that had not confirmed, so it never took the revocation ([KN11](KN11-an-overtaken-revocation-misses-arcs.md)).

**Cause.** Only the peer where a read enters checks its card. The other voters sign for that peer, whoever asked it.

**Why it counts.** The manual promises `denied` only once the key meets a peer that knows, and this client meets none. But a super-majority that knows lets the read through, and `revoke` does not name this arc among those that may still obey the key.

**To try.** A round could name its gatherer's checkpoints by their fingerprint, and a voter with others ask for the readers' cards before it signs. More than f objections must then drop that reader alone, or it would spoil everybody's rounds. That changes the protocol, and does nothing against a holder that lies, which has the sealed records anyway. No fix was attempted.

**Tests.** `TestARevokedKeyCannotReadAnArcThatHasConfirmedItsRevocation` is marked, and has no liar. In its control, `TestARevocationDuringACutBindsEveryArcOnceItHeals`, the same voter takes the revocation and the read fails.
