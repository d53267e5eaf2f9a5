# OP14: halves that voters of version 0.4 had released stayed out after the upgrade

**Found by** a tester of upgrades, on real peers.

**Showed.** Four voters of version 0.4 made [OP13](OP13-a-split-raised-the-rules.md)'s split among themselves, and released both halves. Once upgraded, each tried to copy for ever, and `recover` found no voter.

**Cause.** An old release counts as its heir's first state only if the peer has held nothing there since. The note that shows this is under the arc that split, and was looked for under the half.

**Fix.** A half with no note of its own goes by the note of the arc that split.

**Test.** `TestHalvesThatOldVotersReleasedServeOnceThoseAreUpgraded`.

**Cost.** None.
