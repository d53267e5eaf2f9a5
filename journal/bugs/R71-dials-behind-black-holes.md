# R71: Addresses that never answer kept a small peer from dialling others

**How it showed.** With 1,024 files, while it sent to 100 peers that were off, a peer's message to a live one over TCP was lost.

**Cause.** The fix for N18 allows 48 dials at once. A dial's 5 s ran while it waited behind others that used up all of theirs, and those were dialled again at once.

**Fix.** The 5 s begin with the dial's turn. Addresses whose last dial timed out share half of the places.

**Test.** `TestAddressesThatNeverAnswerHoldUpOtherDialsOnlyAtFirst`.

**Cost.** New silent addresses still delay a dial by 5 s for each 48 of them, once. A peer that was silent and is back waits its turn among those that still are, unless it dials.

**What failed.** Nothing else was tried.
