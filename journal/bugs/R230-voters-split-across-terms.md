# R230: voters that were split across terms never came together

**Showed.** Of 19 voters, eight only dial out. One lying successor showed its term end to those eight, the next showed its own to four of them, and six liars then fell silent. The arc stopped.
With two releases in the cohort, one such term end was enough. With no liar, 13 live voters of two releases took 3.9 s to replace six dead ones.

**Cause.** The fix of [G1](G1-kept-complaints.md). Voters one failover apart used to ask for the same terms, and now asked for terms a round apart, as did voters of the two releases. No group had more than f.
A voter that was behind heard of a later term only from one that it could dial, or from a certificate.

**Fix.** From its second round of complaints in a term with no certificate, a voter shows its term end to each successor that it asks. A successor then is in the latest term of those that ask it, and can be asked for only two of its own.
Under rules 3 and 4, voters ask for the very next terms, as the second release does.

**Tests.** `TestVotersThatAreSplitAcrossTermsComeTogether` and `TestACohortOfTwoReleasesReplacesItsCoordinator`. Both pass before G1's fix. The second release is played by today's voters with their complaints rewritten.

**Cost.** One more message with such a complaint. Until its arc has rules 5, a liar that keeps complaints costs two failovers.
