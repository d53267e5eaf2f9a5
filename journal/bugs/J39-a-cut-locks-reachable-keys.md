# J39: in a cut, keys whose own arc serves are refused

**Open.** If an arc goes out in the middle of a payment, the account in the other arc may take only adds until it is back.

**In full.** If an arc goes out in the middle of a transaction that its sender cannot take back, the keys in other arcs take only adds until it returns. That is a payment with a busy account there, a member's, or one whose sender is cut off too. Nothing is lost.

**Concerns** apps.

**Found by** the [target's run](../target.md), which answered 93.5% of servable requests in a 30% cut.

**Showed.** `target` with 80 peers, seed 5308 and a tenth of the load answered 10,681 of 11,318. Of the requests that failed in the cut, 561 were told that their key may be locked.
On 48 peers with one hot account, two seeds of four answered under half.

**Cause.** Mostly intents that wait for an arc which is out of reach. That arc may have voted yes, so the key's own cannot decide alone.
Copies had been suspected. Nine small runs with no hot key, six of them with newcomers joining, answered every servable request.

**Fix, in part.** A trusted signer [takes its attempt back](../taking-back.md). That entry says why the rest cannot be decided.

**Test.** `TestACutFailsNoRequestWhoseSuperMajorityIsInReach`, marked.
