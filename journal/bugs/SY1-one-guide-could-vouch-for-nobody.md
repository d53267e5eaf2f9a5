# SY1: after a loss, a ring with one public peer took in no newcomer that cannot be dialled

**Fixed.** Three homes and a relay had lost their only public voter. A fourth home joined through the relay, and after two minutes held nothing. `TestHomesThatNobodyCanDialServeThroughARelay` failed so in about one run of ten.

**Concerns** volunteers.

**Cause.** With a tenth of its neighbours away, a peer judges strangers that cannot be dialled by the word of two different guides, and calls no jury. Guides are public, and here there was one.
So the voters never saw the newcomer alive and never invited it, for the hour that a loss counts. It got in only if two voters heard of it before their next measure of the loss.

**Found** by the same steps in the simulator, with random gaps between them: 82 of 600 seeds failed, and the others took up to 94 s. A trace showed one voter inviting, and the other two never asking the relay about it.
The first guess, that it hung on the peers' positions or on who coordinated, was wrong.

**Fix.** A peer goes by hearsay only if it has as many guides as a jury has seats. With fewer, a jury is one or two questions. All 600 seeds now take at most 10 s.

**Test.** `TestANewcomerIsSeatedThroughTheOnlyRelayAfterALoss`.
