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

In the other ten the stronger claim stands, and is not yet always true.

| Matter | What still breaks it |
|---|---|
| Settling in 60 s | [J40](bugs/J40-slow-seated-copies.md), [R170](bugs/R170-slow-newcomer-has-no-vote.md) |
| Overload | [R1442](bugs/R1442-a-ledgers-flood-outlasts-itself.md), [R1050](bugs/R1050-a-cuts-backlog.md) |
| Restored homes | [K3](bugs/K3-old-disks.md) |
| A short absence, quota, starving, reads that lock, late writes, traffic and memory | Not checked again since their fixes, or not yet tried |
