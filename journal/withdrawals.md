# Withdrawing a write

Two wrong answers had one cause: a signed attempt outlives its call. It could land after a read that missed it ([R493](bugs/R493-read-before-repeating.md)), or after its resend was told `full` ([R640](bugs/R640-resend-told-full.md)).

## A read after an unknown outcome

| Option | Verdict |
|---|---|
| Wait for the deadline | An arc's time can go back, for up to two hours after an outage |
| Hold the error until then | A call must end by its timeout |
| Send the last attempt again, until it commits or is refused | Tried. It keeps up to 64 MiB of values, misses the call's older attempts, needs all of the write's arcs, and halves what an overloaded ring saves |
| **Have one position raise the id's floor** | Chosen. One new op, of about 100 bytes. It keeps only names, covers every attempt, and needs only the arc of the key in hand |

The trial failed `TestMoreLargeTransactionsThanArcsCanCarryStillSaveSome`, which needs 42 writes saved. The guess was bad luck from several patches together. Counting showed the cause: 57 to 61% of the large messages that
clients sent were for calls that had already timed out. These are that test's writes saved, of about 235, one run for each seed:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| The trial's tree, no settling | 65 | 64 | 70 | 74 | | | | |
| The trial's tree, sending again | 28 | 31 | 40 | 31 | | | | |
| This tree, no settling | 78 | 32 | 61 | 67 | 55 | 44 | 58 | 57 |
| Withdrawals with the write's own deadline | 55 | 34 | 60 | 62 | | | | |
| Withdrawals, as built | 69 | 36 | 62 | 60 | 68 | 63 | 58 | 69 |

The test uses seed 1. Seed 2 is under its bound with or without settling, so that overload is fragile by itself ([R322](bugs/R322-large-writes-crowd-out-their-own.md)).
My first withdrawals had deadlines that had passed, which a busy coordinator takes for dead work. They now last 5 s from when they are sent.

**Memory.** The trial forgot its oldest write past a bound, and could then answer wrongly. Refusing writes past the bound would let one dead arc stop the others. So with 65,536 keys kept, a write first settles all that are kept in its own arcs.

**Between runs.** A client that closes leaves its unsettled writes, and those under way, beside its remembered peers. One shared file would need a lock, which some shares lack, so each client has its own.
Later ones only shorten or remove it. A write goes when it is withdrawn, or when its own arc and the machine's clock are both two hours past it. Withdrawing at the close instead would fail just when it is needed, since the arc is then usually out of reach.

`models/commit.pml` has the step, and refutes a withdrawal that misses an attempt or takes back a yes. To agreement it is an app's vote that is always refused, so the searching liar has no new move.
I missed that a lying coordinator could hold one up ([R710](bugs/R710-withdrawal-sent-back.md)).

## A resend that is told `full`

The trial sent the whole write again with a deadline 55 s ahead. A withdrawal does that with no values. Two cases were left.

| Case | Design | Verdict |
|---|---|---|
| The first sender's clock is over 25 s fast | Withdraw 18 minutes ahead | The id is unusable for that long |
| | The same, but let an attempt pass that proves it has seen the refusal | Each refusal's mark lasts 18 minutes and not one, where there is no room. An app with 8 MiB of marks gets no answers, even to deletes |
| | **The sender asks for the time if its wall clock has gained 20 s on its monotonic one** | Chosen. It costs a block after such a sleep |
| The first call is still running | Remember `full` as the id's outcome | Breaks programs that free room and retry, and needs 91 minutes of room |
| | Anything else | None exists. A call whose messages were all delayed, and a new call after the refusal, send and hear the same |

The chosen rule could not see voters' clocks that go back between results, so a write that may be a resend now asks whenever its last result is 20 s old. At first it also missed a ring's first 18 minutes, in which a client dated writes by the charter and asked nobody.
The charter's date now counts as a result that has not been counted on, so it serves for 20 s. Later first contacts cost one block, as they always did in older rings. Most simulated rings are young, so the lab's figures had left that out.
