# Statements and reports

## The problem

Each half of a payment was dated by the block that applied it. At 13 payments a second the two times were up to 101 ms apart, and 12 of 200 cut-offs did not sum to 0. If an arc is out, the payer's half can be hours late.
Nothing tied the halves together, and the oldest month of 50,000 payments took 50 reads, since a history could only be paged back from its end.

## One time

| Option | Verdict |
|---|---|
| The time of the payer's vote | On paper. The yes would have to carry it, and the memo keep it through repeats, splits and the erasure of values. The owner's payments vote everywhere at once, and a captured arc could date another's entry |
| Any date that the payer signs | Refuted: it can add a payment to a period that is long closed |
| **The attempt's birth, held within 30 s before its deadline** | Built. It follows from the signed body, so it needs no evidence, no stored field and no round trip. Voters already bound the deadline |

The price is that an honest phone whose clock is 20 s fast dates its payments so. A payment can then seem to precede the one that funded it. Blocks' times were only ever vouched for within 6 minutes.
The id is the first half of the attempt's hash, which a receipt shows. A request id would have let a payer give two payments the same one.

Hash locks change nothing here: no write to an account has them, so no half is ever taken back.

## Finding a period

The first design had the client bisect by date. That is wrong, since a late half lies among entries of any later date; `models/statement.pml` refutes it. It would also take about 16 reads.

| Option | Verdict |
|---|---|
| Walk back from the end | The oldest month reads everything, and no entry says when to stop |
| Ids in the order of dates | A cursor would miss late entries |
| Each entry notes the oldest payment still pending | An import has no such thing |
| **A tally: the net so far, the latest date so far, and the worst disorder** | Built. The latest date only rises, so voters bisect on it. The disorder says when to stop. The net gives the opening balance |

The net counts from the history's own start, and is set against the present balance. So trims, imports and entries of earlier rules need no repair. The tally also outlives a trim, which is how a statement knows that it lacks something.
It costs 32 bytes an entry. One half that is a day late makes every later statement of that account read a day's entries more.

| Of 50,000 payments in a year | Reads before | After |
|---|---|---|
| The oldest month, 4,320 payments | 50 | 2 |
| Four hours of them | 50 | 1 |
| All | 50 | 13 |

`TestAPeriodTakesReadsByItsOwnPaymentsAndNotByTheHistorys` counts them.

## Reports

A report reads each account's opening balance from a snapshot, so it has both halves of a payment or neither, whatever the cut-off. Plain reads would do for a cut-off that is over 6 minutes old, and hold no writes. But the reader's clock would decide which way is safe, so that was not built.

## Checks

`TestNoLieOrDelayGivesAPaymentTwoDatesOrHidesItFromItsPeriod` searches at the level of the rules: false births, either half held back, and splits. It compares each period with the whole history.
