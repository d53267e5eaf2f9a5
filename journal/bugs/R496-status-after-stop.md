# R496: a stopped phone's status looked like a finished `Leave`

**Found by** a tester of the clients, as a suspicion.

**Showed.** After `Stop`, `mobile`'s `Status` listed no arcs and gave no error. That is the sign that `Leave` is done, so an app that was suspended in mid-handover could delete its home too soon.

**Cause.** A closed peer gives the zero status, and only a failed store was told apart.

**Fix.** `Status` gives an error once `Stop` has been called.

**Test.** `mobile`'s test of a phone that catches up asks after each `Stop`.

**Cost.** None.
