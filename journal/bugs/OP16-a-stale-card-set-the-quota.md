# OP16: a steward's plain `admit` went by a card that was out of date (also OP17)

**Found by** a tester of the operators' tools, on real processes.

**Showed.** In a rekey, a second steward's repeat of step 3 lifted a quota of 1 MB. In the other direction, a plain `admit --replace-key` took back another steward's raise, and `accept` then failed with `full`.

**Cause.** [OP7](OP7-another-steward-lifts-a-quota.md)'s fix asked for `--quota` only if the steward knew no card. But her register, and the card that an owner chooses to show, may both be older than another steward's word.

**Fix.** In a council of several, every app's card needs `--quota`, unless the council has set the app's quota.

**Test.** `TestAnotherStewardLiftsNoQuotaUnasked`, which used to let a steward go by her own register.

**Cost.** Those stewards type the quota at each renewal.
