# CP2: newcomers on slow lines take minutes to catch up with a burst

**Open.** A newcomer on a slow downlink can take minutes too long to catch up with a burst of large values.

**In full.** A newcomer with a 2 Mbit/s downlink can take six minutes to catch up with a burst of large values that its line could carry in one. Its seat stays empty meanwhile. Nothing is lost.

**Concerns** volunteers.

**Found by** [HO7](HO7-a-copy-holds-up-votes.md)'s first test, once its puts were all served.

**Shows.** After bursts of 12 to 17 MB, three such newcomers were all seated in 129 to 361 s. It is about the same with no trickling.

**Cause.** Partly traced. They replay blocks for 80 to 120 s, until those are pruned, and then begin a copy.
Four pieces of 1 MB then share the line, and none ends within the 15 s that end an attempt. Allowing for that alone left them at up to 280 s.

**Test.** `TestNewcomersOnSlowLinesCatchUpWithABurstInThreeMinutes` is marked.

`TestNewcomersThatLackABurstAreSeatedOnlyOnceTheyHaveIt` may fail so too, and must still serve every write. It ran out of its three minutes on four seeds of six, both with and without seat first.
