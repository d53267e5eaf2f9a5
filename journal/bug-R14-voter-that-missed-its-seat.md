# R14: retired keys can borrow the signature of a voter that missed its seat (open)

**How it showed.** By reading [Y4](bug-Y4-borrowed-signature.md)'s fix, and then in a test. An honest peer is cut off as it gets a seat, and hears neither of that nor of the checkpoint. More than f leaked keys of a retired cohort have it sign for one that they made up. With f liars in its true cohort, a client that has the checkpoint believes the made-up one.

**Cause.** A skip counts every voter of the trusted cohort, and only those that know of their seat refuse a path that goes round it.

**Fix.** None yet. The threat model counts such a voter among the f.

**Test.** `TestRetiredKeysCannotBorrowTheSignatureOfAVoterThatMissedItsSeat`, which is marked.

**Cost.** None.

**What failed.** No rule for the peer can do it. If the leaked cohort is the last that it knew, the true heir and the made-up one look alike. Tracing from every cohort that it has held, with or without a vote, would leave only that case, but would keep more honest peers out ([R13](bug-R13-untraced-results.md)).

A rule for the verifier would close it: count only the voters that signed both certificates. That was tried, and a year's path grew from 2,129 links to 4,512. Every stored path would fail it, so it could hold only for new rules. Clients of d6ef6ac would still shorten those paths by the old rule, and send proofs that no voter accepts.
