# T11: clocks that were ahead left a write that applied twice (also R60)

**How it showed.** Every clock was a year ahead for some seconds. An unanswered attempt of that time applied again a year later, and a request that was refused then could not be sent again.
Reads across arcs failed too, which is G7. Beside those (R60), a leap of two hours, two leaps in a row, or a split in a leap made an arc forget ids within the hour.

**Cause.** An arc kept no record that its time had gone back, and forgot by a settled time that followed a leap too soon.

**Fix.** Rules 5 keep a timeline (`txn/timeline.go`), with a copy for each half of the arc. A block counts for at most a minute, and a leap only after 91 such minutes, so no number of
leaps in a few blocks cuts a memory short. When time goes back the arc begins an era, which an attempt names by taking it as its number. Attempts of earlier eras are
refused up to the last date that the leap allowed. That refusal is final without a mark, so the floors from the leap can be dropped; a memo notes the era of its floor.

**Tests.** `TestAnAttemptSignedDuringALeapAppliesOnce`, `TestARequestRefusedDuringALeapCanBeSentAgain`, `txn/timeline_test.go`, and the search of T1.

**Cost.** Two more small writes in each block. A quiet arc needs about 110 blocks to forget a shared vote or a remembered value. Clients of earlier releases cannot write to an arc
whose time has gone back, until it has passed the wrong time. Arcs on rules 3 and 4 are as exposed as before.

**What failed, or is left.** Two designs were dropped on paper. Refusing the leap's dates outright stops the arc when they come. Keeping the ids of that hour until then keeps their values for a year.

Endings run nothing, so an arc may not split twice with no block between while it has an era, or may need one.
