# R356: a mark that followed a delete in its own transaction never held

**Found by** a tester of the core, on real peers.

**Showed.** One transaction deleted a key and then took a mark of its absence. The next one's `AbsentSince` failed, though the key had not existed since.

**Cause.** A deletion is traced when its transaction is applied, and so after the mark.

**Fix.** Under rules 5 such a mark has a bit that excuses the key's first trace. The transaction locks the key until then, so that trace is its own. The bit is not set if a later op makes the key again.

**Test.** `TestAMarkThatFollowsADeleteInItsTransactionHoldsUntilTheKeyIsMadeAgain`.

**Cost.** None.

**What failed.** Nothing else was tried. Adding the deletion to the mark's count would not do, since other keys' deletions can come between a vote and its resolution.
