# CR19: an arc whose disks all go back behind its anchor cannot be recovered

**Open.** An arc stays out, and cannot be recovered, if all of its disks go back to before the cohort that the newest checkpoint names.

**Past the bound.** If all of an arc's disks go back to before a handoff or recovery that a checkpoint has named since, the arc stays out until a newer disk is put back. `recover --accept-loss` says that no voter answered, and `checkpoint --reanchor` refuses. Nothing wrong is served.

**Concerns** stewards.

**Found by** a tester of the core, on real processes with ext4 images, in every run. It is no regression: b906154d has it too.

**Showed.** Four founders' disks are snapshotted. A fifth peer joins and takes a seat, and a routine checkpoint names the new cohort. The fifth is lost, and the four go back.
Their `status` asks for `recover --accept-loss`, which fails. With no checkpoint, it brings the arc back.

| Also | What happens |
|---|---|
| One peer of the later cohort runs | `recover` calls the restored voters missing, and asks to write them off. It keeps every write once their owners delete `data/`, which no message says |
| The snapshots are the very ones that a published recovery began from | `recover` refuses alike, but works after `publish` |
| Only two or three of the four go back | Not affected |

**Cause.** That of [K1](K1-stale-anchor.md), with no second recovery. `muster` looks for a cohort that the newest anchor leads to, and the peers hold only an earlier one.
`proveFrom` finds that one from an earlier checkpoint, and drops it: checkpoints merge by taking the later anchor (`laterAnchors`), so it would not hold.

**Test.** `TestAnArcWhoseHomesGoBackBehindItsAnchorIsRecovered`, marked. It passes with its checkpoint left out.

**No fix was tried.** It was found in the round's last hour, and a fix changes who may be seated, so it needs `models/recovery.pml` first.

| To try | Mind |
|---|---|
| `recover --accept-loss` musters the cohort that an earlier checkpoint proves, and starts a generation above the anchor's. That would mend K1 too | It trusts retired keys. The anchor's own voters may run behind a cut, so enough of them must have halted or be written off |
| The new generation's heights start above the anchor's too | Otherwise, after a lost recovery, versions could repeat |
