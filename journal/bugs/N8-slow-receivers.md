# N8: slow receivers held up everyone

**Showed.** Two apps on 0.5 Mbit/s made a peer's median block take 2.2 s.

**Cause.** Messages of up to 32 packets had no pacer of their own, and two cards' loss passed for the uplink's.

**Fix.** Once a path has lost over 9%, any backlog on it waits for its own pacer, until 10 s after the loss ends. Blocks on sound paths are not paced, as they would be by a lower bound on size.

**Tests.** `TestASlowReceiverIsNotSentManyTimesWhatItsLineTakes`, `TestSlowReceiversDoNotHoldUpOtherCards`.

**Cost.** None measured.
