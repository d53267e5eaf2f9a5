# R27: a willing peer far from every voter was not found

**How it showed.** In a ring of 200 in which only the voters and one newcomer on the far side offered an arc, a dead voter was still seated after 4 minutes.

**Cause.** Voters knew their own neighbours, and the 42 peers nearest the arc's centre, whatever those offered. This was the rest of [S13](S13-few-offers.md).

**Fix.** `placement/search.go`. A voter that knows too few willing peers has the overlay explore overlapping regions, out to the farthest that any peer may offer the arc from.
It goes on while a seat has no candidate. If only standbys are lacking, it searches for a minute in each 15. While a far stranger is wanted, the regions up to it stay explored,
so that it is not forgotten, and a nearer one is found too. Each voter searches for itself, and there is no new message.

**Tests.** `TestAWillingPeerIsFoundThoughItIsNoVotersNeighbour`, in which the seat is filled in 34 s, and `TestEachVoterFindsAFarWillingPeerToStandBy`.

**Cost.** While it searches, a voter runs up to [40 more](R263-searches-used-up.md) of the overlay's searches, and knows up to about 830 more peers.

**Rejected.** Having peers volunteer. Each would have to keep looking up every arc in its reach, though nearly none is short.
