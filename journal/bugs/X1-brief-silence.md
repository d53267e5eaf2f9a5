# X1: a steward's command gave up after a moment's silence

**Showed.** `checkpoint` said "the ring does not answer" of a running ring, and so failed CI at random. With 300 ms of lost packets, `Refresh` gave up after 105 ms of its 30 s.

**Cause.** A client's `LinkDown` comes after about 50 ms of silence as well as after a refusal, and the herald took both for a refusal, for good. Two more places were of this kind.
`Refresh` ended a second after its first answer, which might be a stale peer's. The census took a voter for down a second after the last answer.

**Fix.** The steward ignores `LinkDown`, and watches her own dials: only a refused connection is a refusal. `Refresh` waits until most of the peers that have not refused have answered.
The census waits out its timeout for any member that has not refused. `admit` gives a silent ring 5 s, up from 2.

**Tests.** `TestAStewardWaitsOutABriefSilence`, `TestAStewardDoesNotWaitForPeersThatRefuseHer`, `TestAStewardDoesNotGoByOnePeerWhileMostAreSilent`, `TestAVoterThatIsSlowToAnswerIsNotCountedAsDown`.

**Cost.** Where dead peers are silent, a command takes its whole timeout.
