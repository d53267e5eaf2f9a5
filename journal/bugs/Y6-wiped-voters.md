# Y6: a wiped voter that had caught up still let f liars fork the arc

**Showed.** A liar kept a timeout that one voter had signed before it was wiped. That voter caught up and helped to commit a block. The old timeout then opened a later term from below it, and two blocks were committed at one height.

**Cause.** A restart learns only what other honest voters know. Two kinds of promise may be known to a liar alone: a timeout, and the certificate that a vote rested on.
The second was not in the report. A voter signs the vote that commits a block and is wiped; another signs it after answering the probe; the first then times out below that block.

**Fix.** A voter refuses a block that opens a term from below any certificate that its own votes or reads rested on, and sends that certificate to the others, so that the next term starts from it.
Every commit quorum and every quorum on a term's first block share an honest voter, so this holds whatever the timeouts say. And a blank voter stays blank until it has a certificate a window above
the highest reported, which is as high as any that it can have forgotten. It sits those rounds out anyway.

**Tests.** `safety/wiped_test.go`, five planted removals, and `models/wiped.pml`, which refutes either rule alone.

**Cost.** A blank voter counts as absent for four more empty blocks. A liar that hid a certificate can waste one more term.
`TestABlankVoterGivesNoWordUntilItHasRecovered` now expects that wait.

**Not taken.** Comparing with the highest certificate seen, and not the highest relied on: a certificate that arrives just after a timeout is common when a busy coordinator passes its role on, and would stall the next.
