# A reading of the last repairs

This is a short reading of the diffs at 18b4cd5, and of some code round them. Nothing was built or run. The verdicts are model-labelled.

## Changed checks

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `thrash`'s 6 s | Yes. A sample taken during a handoff left a voter no time | Yes, but for that grace. It lasts at most 6 s from the handoff, and needs the same arc and voters |
| `bursts`' planted fault | Yes. Beside adds of unknown outcome, a read of 0 can be legal | Stricter. A fall by one must be caught |
| `rules_rise` | Too weak. It took any rise | Yes, for every release with rules up to 4 |
| `peertest`'s ports (R191) | Yes. The kernel could give away a stopped peer's port | No assertion changed. The 5 s wait for a port could hide a socket that a stopped peer closes late, though not one that it never closes |

## Repairs

The reading found no new lost write or wrong answer in R221, R222, R250 to R254, R260 to R265, R270 to R272, R275 or R276. The placement changes had the lightest reading, and the repairs' tests were not read.

These limits remain. None was reproduced.

- **A copy can still be given up in a cut** (`internal/blocksync/inquiry.go:162`). R270 waits only once a denial has arrived. If f+1 voters cannot tell, and all who would deny are cut off, the holder gives up after the short wait. So it does, even with up to f denials, if the cohort's rules have no pulls. Both are older than the repair. Since shown and fixed, as [R300](bugs/R300-every-denier-cut-off.md).
- **A new wait** (the same line). One denial holds a holder back until more than 2f answer, or more than f show its block. R270 states this cost.
- **A write that can never fit may end a live pin** (`internal/txn/kept.go:79`). `giveWay` does not ask whether the copies' room would be enough. An app that keeps sending such writes could deny its own export a snapshot. R222 does not state this cost.
- **A voter past its room can still stay behind** (`internal/blocksync/chain.go:127`), at a block whose app has since been revoked. R250 says so, but the README's row for R252 names only new copies. Since shown and fixed, under [R250](bugs/R250-voter-behind-for-good.md).
