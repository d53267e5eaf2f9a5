# CA1: a slow line measured itself as fibre, and kept a busy arc

**Fixed.** A voter on 10 Mbit/s read its uplink as 100, took the role from a cable line, and kept it for a minute or more. An arc of the target's usual load then answered writes in 950 ms, and failed some reads.

**Concerns** apps.

**Cause.** A peer times its uplink by how much later padded bursts are echoed than bare ones. If a queue meets only the bare ones, the difference is nothing. A coordinator that believes that uses no carriers, and seeks no heir.

**Fix.** The link's pacer overrules a figure that is twice its own rate.

**Test.** `TestAMeasureThatThePacerRefutesKeepsNoRole`.

**Left.** A quiet voter's pacer may have met no queue, so it can still win the role by such a figure. It loses it once the load has come.
