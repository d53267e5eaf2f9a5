# A second reading of the coordinators' fixes

A model that wrote none of these fixes made this reading. Most of it is reading alone, and the table says what was run.

| Fix | Tried | Came of it |
|---|---|---|
| L2 | Followed each drop and refusal to the client | A drop is silent, and a refusal after sending becomes `outcome_unknown` |
| L2 | Ran the burst with every peer's clock 20 s ahead, 20 s behind, and scattered over ±10 s (one seed each) | Every write was saved from 15 s after the burst. Before that, scattered clocks saved 22 of 70, and the others 61 and 64 |
| L4, T15 | Looked for a backlog that each successor inherits | None lasts: dead writes go with the coordinator, the rest 20 s after they were last sent, and due times grow with failed terms |
| G1 | An honest coordinator that has failed twice | It loses the role by complaints, and can get it again. While two voters are both shunned, neither can pass to the other, even one with a better uplink |
| G2 | Lying peers sent probes as clients | **Broken**: two filled the window, and no write was timed. Fixed for peers. Apps could do it too ([R50](bugs/R50-apps-that-shield-a-censor.md)) |
| G3 | Voters that catch up, and repeats | Nothing |
| G4 | Made each leap in an empty block | **Broken**: 0 of 6 writes in 3 minutes. [Fixed](bugs/G4-misdating.md) |
| G4 | An honest coordinator with a slow clock | By the code, one that is over a minute slow holds the arc's time still, which counts as swinging, and loses the role after a minute. A voter with a true clock keeps it |
| U5 | Entries that outlive their cards in a pool | A resend is refused, so none waits longer than the 20 s that voters allow |
| Q3 | Read only | An offer of a parcel also excuses the next coordinator's silence, until its time is up. The ordinary timeout still holds |

The tests of L2, L4, G1, G2, G3 and U5, and the new one of G4, pass on two other seeds. `go test` caches a result across values of `RINGCOHORT_TEST_SHIFT`, so give it `-count=1`.

**Rules 4.** The one change to a block's validity, the bound on results, is under rules 5, and no coordinator fills a block past it. The check of cards goes by a voter's own clock, and changes no result.

**Voters of d6ef6ac** (read, not run). They relay and time all that they hold, and a new coordinator takes all of it. So a burst can keep an arc down until at most f of its voters are old.

## Changed tests

| Test | Verdict |
|---|---|
| The supplied ones, and mempool's fake `Terms` | Names, marks and three more methods. As strict |
| `TestAWriteOutlivesItsCoordinator` writes once more before it expects a new coordinator | Sound. It no longer asks that a read alone replace one, which was never promised |
| `TestEachHalfOfASplitCountsItsOwnHolders` splits once | The same assertions. As strict |
