# Restoring accounts

A restore must leave each currency's sum at 0, wherever it stops and whatever runs beside it ([BK9](bugs/BK9-resumed-restore-made-money.md)). No option was timed.

| Option | For | Against |
|---|---|---|
| Never overwrite funds, and begin again if there are any | The smallest change | An interrupted restore leaves any sum |
| One transaction for each currency | Simple | 128 keys hold 42 accounts, with their limits and the roster's entries |
| A fence that voters enforce | It would bind an altered client too | It needs new rules in every arc, and the sum is off behind it |
| Pay each account to its saved balance | No account ever vanishes | Histories cannot be written while members pay |
| Carry the difference in one account's funds | The sum holds | Its member could spend that |
| **Carry it in one account's limit** | The sum holds, nobody can spend it, and no payment touches that counter | That balance is false until the end, if there are over 32 accounts |
