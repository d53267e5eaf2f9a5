# R944: a relay that grew slower by degrees kept its sessions

**Fixed.** A lying relay that added 10 ms of delay each second, and dropped nothing, was never left. After 200 s a read took 3.8 s, beside two honest relays that would have taken 0.17 s.

**Concerns** apps.

**Cause.** Only lost packets moved a session, and its timeout follows its round trip.

**Fix.** A round trip of over a second moves it too, at most once in 7 s.

**Limit.** A lying relay can keep a session's round trip at just under a second.

**Test.** `TestARelayThatGrowsSlowerByDegreesIsLeft`.
