# R175: a key that was locked across a cut was blamed on its sound arc

**How it showed.** The promise check's `ringlab sim scenarios/audit-healing.json --seed 430024` broke `serves`. A third of the peers were cut off for 39 s, and one app got no answer to 8 requests to a sound arc:
"3 of 7 voters answered". All were for `member/12`, which a swap had locked 0.4 s before the cut took its other arc. Such a lock is documented. Nothing was lost.

**Cause.** Voters say nothing while a key is locked, so the client could not tell that from an arc that is out. `serves` did not know of such locks.

**Fix.** A request that has used half of its time also reads a key of the arc that cannot exist (`client/witness.go`). If that is proved, the error says that the arc answers, and that a key may be locked.
A write whose vote was put off says so too, where it used to claim that its attempt could not be sent.
`serves` passes over a request if an unanswered transaction on one of its keys has another key whose arc was out both then and now. Such a request does not end a stall either.
A second reader found that this also excused a transaction whose resend had been answered, and a lock from an earlier outage. Now any earlier answer ends the excuse, and so do 20 s in which all of the transaction's arcs were well.

**Tests.** `TestALockAcrossACutIsNotBlamedOnItsSoundArc`, and nine cases in `TestServes`, of which six must still break the promise. `TestEveryAppIsServedByASoundArcThroughAWideCut` replays the seed.

**Cost.** One more read for a late request, and at most one at a time for each arc. None is sent if voters have said that they are overloaded or have no super-majority.
