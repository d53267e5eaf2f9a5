# J1: money seemed to be lost after a stall

**Found by** one run of `TestSpreadRunSurvivesTheKillingOfAHost` on a busy machine: accounts that had been given 6,000 summed to 5,997.

**Cause.** The check, as far as can be shown, since that run was not kept. It reads accounts one by one while transfers may still land. [Short drains](../short-drains.md) repeated it so, and not once they had ended.

**Test.** `TestMoneyAddsUpAtEveryInstantAfterAStall` freezes every peer for 4 to 7 s under transfers, and reads all accounts in one transaction, again and again. The sum is always right.
