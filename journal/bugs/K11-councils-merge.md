# K11: checkpoints that missed each other did not merge across a change of council

**Showed.** A published revocation was lost on peers that a new council admitted. A revoked root key stayed on the council, and could take the ring over. A stored chain might not load.

**Cause.** A late checkpoint had to be signed by the present council and to leave every later one valid, so the result depended on the order of arrival. Signatures were counted without looking at revocations.

**Fix.** A checkpoint is *genuine* if any earlier council signed it, and a party's own files load on that alone (`Restore`). From the network it needs the sitting council, which now leaves out revoked roots.
One that is genuine and from a former council is adopted once more than f voters of a proved cohort have it (`Witnesses`), by peers and by stewards.

Taking any whole chain that verifies was rejected: the leaked keys of a former council could then revoke anyone, through one peer.

**Tests.** `TestARevocationOutlastsAChangeOfCouncilThatMissedIt`, `TestARevokedRootKeySignsNothing`, `TestStoredCheckpointsLoadAgain`, `TestARevocationAndAChangeOfCouncilMergeInAnyOrder`.

**Cost and limits.** A late change of council now holds, where it was refused. At first any one cohort's word was enough: see [R80](R80-former-council-and-one-arc.md). A client that has only the change of council lacks the other until the next checkpoint. Peers of an earlier release do not merge these.
