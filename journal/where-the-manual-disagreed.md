# Where the manual disagreed with itself

A reading of version 0.4's manual found 21 such places. These eleven claimed something that was never built, and that the brief does not ask for. The page was corrected, and the product is as it was.

| Matter | The manual now says |
|---|---|
| Sealing | Counters are not sealed, since voters enforce their bounds |
| Receipts | Writes have them, and checking one takes the app's file |
| Collections | Entries are in order of arrival |
| Who votes | The peers nearest the key's arc |
| Holders wanted | 25 that are present, where the usual 26 count some that are away |
| Redis | It has no request ids |
| Last copies | `status` warns when a copy may be the last |
| Old app files | Only those with a checksum need no change |
| Going back | It is an arc's rules that never go back |
| Exit 75 | Two commands do what they can first |
| Money | Like every promise, the sum of 0 needs at most f liars in a cohort. No page changed |

Three more were looked at again.

| Matter | What was found |
|---|---|
| A short absence | The promise now has the exception that the design always had: a fourth silent voter gets no grace, or a storm would leave its arc in danger for 30 s. The brief asks for no grace. `TestFourVotersDownAreReplacedAtOnce` demands the exception |
| Memory | The promise held with 64 arcs on each of four peers: 493 MB and 432 files at most, in one run of `ceiling -copy 0` with `init` changed to make that many arcs. Lying coordinators in many arcs at once were not tried |
| Doors' proofs, under starving | An app that takes them all starves nobody. Other pages get directions, as `TestAllSeedsTogetherGetFewProofsOfACoordinator` shows, and the page now says so |

In the rest the stronger claim stands. Each exception that the manual gives is a [known issue](../docs/known-issues.md) with a marked test, until its file says that it is fixed.

| Matter | Exceptions |
|---|---|
| Settling in 60 s | [E32](bugs/E32-a-seat-without-a-vote.md), [J40](bugs/J40-slow-seated-copies.md), [R170](bugs/R170-slow-newcomer-has-no-vote.md), [R1320](bugs/R1320-recovered-arcs-wait-for-copies.md). The README's large runs were not judged again since [J38](bugs/J38-pauses-break-settles.md) |
| Overload | [R1442](bugs/R1442-a-ledgers-flood-outlasts-itself.md), [R1050](bugs/R1050-a-cuts-backlog.md) |
| Restored homes | [K3](bugs/K3-old-disks.md) |
| Quota | [T8](bugs/T8-counts-after-splits.md), [ST8](bugs/ST8-growth-past-a-lowered-quota.md) |
| Starving | [J45](bugs/J45-a-crowds-flood-fails-another-app.md) |
| Reads that lock | [J46](bugs/J46-a-reads-locks-outlast-an-outage.md) |
| Late writes | [R640](bugs/R640-resend-told-full.md) |
| Traffic | [CK1](bugs/CK1-a-voter-passes-its-monthly-traffic.md), which had no test before |
