# CK8: `TestSave` gave up on its last handoff

**Found by** a run of CI on a slow machine, once.

**Showed.** While it made its fixture, the test waited 30 s for a leaver's handoff to be certified, in vain.

**Cause.** Not proved: 48 reruns all passed, in which that wait took 3 to 19 s. Reading shows two faults in the test's set-up.

1. Placement may hold a change back for up to 60 s (`MaxWait`), so 30 s was less than the product is allowed.
2. If the chosen block's term ended before its certificate, the test dropped every later ballot of that arc.

Later runs showed why the wait is so long. The test's second peer leaves within 8 s of the handoff for its first. A voter takes what it finds so soon for part of the churn that it has just
answered (`leftOver`), and waits for 15 s of calm, so that no key changes hands more than twice. Six runs that logged the rule took 16.4 to 18.7 s. Anything that stirs the arc meanwhile begins the 15 s again,
so 30 s allowed for one stir and not always for that. The product kept its promise. The run that failed was not reproduced.

**Fix.** The wait is 60 s, and a block whose term has ended is chosen anew. The product and the checks of stored data did not change.

**Test.** `TestSave`. Neither fault was shown on demand.

**Review.** Someone else read a first version, which waited 120 s. They found it looser than the promise of settling, proposed 60 s, and saw that a late proposal could be chosen again. Both were changed, and not read again.
A block that was certified unseen may still be forgotten, which would fail the test by a timeout.

**Cost.** The limit is twice what it was, so this test no longer notices a handoff that takes 30 to 60 s.

**The cause, found later.** The test failed in 2 runs of 8 on busy cores, though it waited 60 s. A log of every message in a further failure showed why: a vote of the transfer that it had just left unresolved came again, in the second half.
The test took that block for its write in the first, and stalled both halves, so no handoff could ever be certified. It now stalls only a block with its own write. The product had no part in it.
