# E9: voters take any balance from the app's own key

**Open.** An altered client with the app's own key can make a currency's balances sum to other than 0.

**Past the bound.** An altered client with an app's own key can make a currency's balances sum to other than 0. No member or device can, and nor can an import.

**Concerns** security.

**Found by** a review of weakened promises. [BK9](BK9-resumed-restore-made-money.md) mended imports.

**Why voters do not refuse it.** They could require that each transaction's changes to funds and limits cancel, and that only counters at 0 are deleted. But a recovery that accepts loss can keep half of a payment.
Only a transaction that does not cancel can mend that, as `import --replace` does. Its voters see a few accounts, so they cannot tell it from one that spoils a sound currency. With the rule, the sum would stay wrong for good.
It would also stop the `import` and `account close` of version 0.4, and protect no member: that key may pay from any account, and give itself any credit.

**Tried, and undone.** Voters refused any transaction whose adds to funds and limits do not cancel. That passed the marked test, though deleting a counter still unbalanced a currency.
It failed three tests of restores, such as `TestBalancesSumToZeroWhereverARestoreStops`, since a restore deletes counters whose values its request does not show.

**To try.** Allow such a transaction only with the council's word, given after a lossy recovery.

**Test.** `TestNotEvenTheOwnerCanUnbalanceACurrency`.
