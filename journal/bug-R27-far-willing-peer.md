# R27: a willing peer far from every voter is not found

**Open.** In a ring of 200 in which only the voters and one newcomer on the far side offered an arc, a dead voter was still seated after 4 minutes.

**Cause.** Voters know their own neighbours, and the 42 peers nearest the arc's centre, whatever those offer. This is the rest of [S13](bug-S13-few-offers.md).
A fix needs a search for offers, or a way for a peer to volunteer. Neither was tried.

**Test.** `TestAWillingPeerIsFoundThoughItIsNoVotersNeighbour`.
