# N10: a client closed links on which answers were due

**Showed.** With room for 32 links, a client that asked 100 peers got 32 answers.

**Cause.** The longest unused link is the one that has waited longest.

**Fix.** A client passes its bound rather than close a link used in the last 5 s, up to three quarters of its sockets.

**Tests.** `TestAClientKeepsTheLinksOnWhichAnswersAreDue`.

**Cost.** Past its sockets it still closes them. The simulator's bound on links does not model the exception.
