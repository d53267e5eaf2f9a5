# HO3: a handoff to peers that lagged put the whole arc out of reach

**Found by** a tester of handoffs, on eight real peers.

**Showed.** Four standbys were on 6 Mbit/s, an app saved 35 MB, and the four voters ran `leave`. The handoff committed, and no new voter ever got in.
Every key was `unavailable` with every peer up, and `recover` refused.

**Cause.** A peer counted as ready if its last block was under 30 s old, though the blocks after it were pruned. It then needed a copy, for which only the new cohort's voters could vouch.

**Fix.** [Two guards](../no-stranded-arcs.md). A peer is ready only while the voter keeps every block that it lacks, and those are pinned. And until the new cohort has committed a block,
the old voters vouch for its first state. An arc that version 0.4 stranded comes back once more than f old voters and the new ones are upgraded.

**Test.** `TestNewVotersGetInFromTheOldVotersDisksAlone`, `TestDisplacedVotersStillVouchAnHourLater`, `TestVotersKeepTheBlocksThatAReadyPeerLacks`, `TestAPeerThatNeedsPrunedBlocksIsNotReady`,
the sweep `TestNoHandoffStrandsAnArc`, the game `heirs`, and `models/inherit.pml`.

**Cost.** While a ready peer lags, a voter keeps up to about two minutes of blocks beyond its 32 MiB, unless its disk is short. That was not measured.

**Limit.** Version 0.4 kept no note of whether a released copy had changed. An old voter of that version cannot vouch if it followed the new epoch without a place and then gave the arc up, or if its home has since been restored or moved.
