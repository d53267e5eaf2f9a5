# R460: restored homes made a steward forget the peers that stop a stale recovery

**Found by** a tester of [R370](R370-recovery-from-a-sleeper.md)'s fix, as a suspicion, and then shown by a test on real sockets.

**Showed.** Two voters of four came back from before a handoff, at new addresses. The steward ran `invite --via` them, and then `recover --accept-loss --via` one of them.
It succeeded from the old state, though she had known the later cohort's peers a moment before.

**Cause.** More than f voters of any cohort that is not retired confirm a checkpoint, and the peers that confirmed it replaced all that she remembered.

**Fix.** She keeps the last 48 peers that were replaced, in `former-peers.json`. Only the check before a recovery asks them. The second release would refuse a new member in `known.json`, and ignores a new file.

**Test.** The second half of `TestNoRecoveryBeginsFromAVoterThatSleptThroughAHandoff`.

**Cost.** A recovery dials up to 48 more addresses.

**Left.** Stale peers can still push the others out, if 48 different ones have each been remembered and replaced. She then reaches no later holder, which is [R40](R40-replaced-while-running.md).
