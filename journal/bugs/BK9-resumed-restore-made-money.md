# BK9: a resumed restore made or destroyed money

**Found by** a tester of backups, on real peers.

**Showed.** A killed `import --replace` had its last write land during the rerun, while members paid. The rerun exited 0, and the currency summed to 352. Two runs at once did the same with no fault.

**Cause.** A restore deleted and wrote funds key by key, and overwrote those that differed, between payments. So sums were also off whenever one had not finished.

**Fix.** Every transaction of a restore now leaves the currency's sum as it was. One that finds funds where it had deleted them begins again. [Restoring accounts](../restoring-accounts.md) has the options.

**Tests.** `TestBalancesSumToZeroWhereverARestoreStops`, `TestAKilledRestoresLateFundsMakeNoMoney`.

**Cost.** A currency's accounts are deleted and made 32 at a time, one transaction after another. With more than that, one account shows a false limit and balance until the restore has finished. Time was not measured.

Voters still take any balance from an altered client with the app's own key, which can also give any account any credit ([E9](E9-the-owner-can-unbalance-a-currency.md)).
