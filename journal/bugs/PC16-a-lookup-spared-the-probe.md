# PC16: a transfer late in an outage still froze its payer

**Fixed.** The tester who checked the promises found this rest of TX1, on real peers. A command that began 18 s into the payee's outage, or a gateway that had just opened a watch there, locked the payer in a sound arc.

**Cause.** A write skipped its probe if a holder had lately shown it the arc's last block, however old that block was.

**Fix.** The block itself must be under 10 s old, by the client's clock and by the times of the write's other arcs.

**Test.** `TestAnOldBlockThatOneHolderShowsSparesNoProbe`.

**Cost.** A new client's write across arcs takes one more block in each that has been idle for 10 to 25 s.
