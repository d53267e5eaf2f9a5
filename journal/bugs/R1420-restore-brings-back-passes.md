# R1420: a restore brought back removed members' passes

**Fixed.** After `import --replace`, a member who had been removed since the export could read and pay again. So could the lost phone of one who had been reset, while the new phone was shut out.

**Concerns** apps.

The roster and the grants were restored like any other keys. Now a restore goes over the file's records first, with one rule: a restore lets nobody back in.
Each member that the app knows keeps its present pass, or stays removed, and has the lesser of its present rights and the file's. Balances and histories are the file's. The command says how many records it held back.

| Option | Why not |
|---|---|
| Skip only the members who are marked removed | It leaves resets, removals from one group and lowered rights |
| Void every pass at a restore | All members would have to join again |
| Delete the members that the file lacks, as before | Restoring an older backup and then a newer one would forget a removal. They now stay on the roster, with no rights |

`TestMembersFromTheCommandLineSurviveExportAndImport` has each case. It had asserted the wrong result. [BK4](BK4-restore-gave-rights-back.md) has the cases that this missed.

**Limit.** If the roster itself was lost, nothing is left to say who has been removed.

**Limit.** Voters let the app's own key write any balance, because an import must, and no arc sees a whole currency. Every interface refuses such a write, and an import first checks that each currency sums to 0.
To bind an owner who alters the client would take a new rule, and gain little: it can already give an account any credit limit, and pay from anyone's.
