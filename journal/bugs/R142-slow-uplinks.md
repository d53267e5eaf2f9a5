# R142: the role went round and round among voters with equally slow uplinks

**Showed.** Four voters on 2.4 Mbit/s changed coordinator about once a second under writes of 10 kB, one after another.

**Cause.** Two rules took a faster line for granted. A voter said yes, unmeasured, to any question for under 4 Mbit/s, and 1.75 times a slow coordinator's uplink is less than that. And voters allowed each block the time that 8 Mbit/s takes, so every coordinator crawled.

**Fix.** A coordinator that lacks room asks for more than is taken for granted. A voter that sees a slow turn with a large block measures its own uplink, and allows a broadcast the time that it would need itself, up to eight times as long. Due times do not change.

**Test.** `TestACoordinatorAsSlowAsTheOthersStays`, with 4, 7 and 19 voters.

**Cost.** Such a voter sends its bursts of padding once a minute while turns are slow, and bears a liar's crawling for longer. A coordinator on 1 Mbit/s does not pass to one on 3.

**Left.** [R233](R233-one-megabit.md), on 1 Mbit/s.
