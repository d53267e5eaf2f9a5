# SA2: joins during a burst put the whole arc out of reach, on fast links

**Found by** a tester of handoffs, on 19 real peers with default settings.

**Showed.** Fifteen peers joined four, and an app saved 22 MB in the last seconds before the handoff. Four voters held the new epoch, and fifteen copied for ever.

**Cause.** As in [HO3](HO3-handoff-to-laggards.md), ready peers needed pruned blocks. They copied the old epoch again, and cancelled that copy while they installed it, for one of the new epoch.

**Fix.** HO3's. And a copy that has all come and been verified always ends; the holder then replays the archive.

**Test.** `TestAVerifiedCopyIsNotGivenUpForOneOfTheNextEpoch` and `TestVotersKeepTheBlocksThatAReadyPeerLacks`.

**Cost.** None is known.
