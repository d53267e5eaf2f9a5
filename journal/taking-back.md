# Taking an attempt back

## The problem

In a 30% cut, real hosts answered 83% of the requests whose arcs could serve. `experiments/stranded` has the target's accounts and ledger alone, and sorts the failures.
Nearly all were **reads** behind an intent that waited for an arc which was out. Adds passed already, in escrow. Wherever the hot account's arc served, that account was frozen.

Whoever shows a transaction's effect without waiting has decided it, so one side must be able to block. A third of the arcs are out in such a cut, with up to 12 voters in reach, and it takes 13 to prove that nothing was signed.

| Option | Verdict |
|---|---|
| The busier arc always decides, and the sign of life is fresher | On paper: a tenth of a ledger's reads still fail, and every transfer takes six round trips |
| A third arc as witness | On paper: it is out a third of the time too, and every transfer takes a further phase |
| A get passes intents that came after it | Unsafe: two gets on different keys can then order two transfers differently |
| A get gives a range | Not a read that any app makes |
| **The signer decides** | Built. It has just reached the sound arc, and its failure is apart from the other arc's |

## What was built

[The design](../docs/design/transactions.md#the-signers-word) has the rules, and `models/word.pml` the argument. Hash locks replace [the signed word](signers-word.md): a secret needs no card or signature, names one position, and lets words share an entry.

The model's first run refuted the design. A get saw past an intent on the other arc's firm yes, and the honest signer then took its own yes back. A receipt first had provisional yeses, which a dishonest signer could have taken back.
A tester found [TP2](bugs/TP2-a-read-went-on-after-its-retraction.md).

## Figures

Simulated, on cohorts of four, with only the traffic that meets locks. That is under a quarter of the target's. Seeds 7 to 9 were not used while building. "Before" also lacks the same day's work on carriers, entries and overload.

    go run ./experiments/stranded -seed 7 experiments/stranded/small.json

| Seeds 7, 8 and 9 | Before | After |
|---|---|---|
| Servable requests answered in the cut, % | 66.0, 67.6, 76.0 | **94.3, 97.6, 98.7** |
| The last failure after the healing, s | 5.2, 4.5, 4.6 | 4.5, 3.1, 2.9 |
| Transfers that took over 1.5 s in the cut | 185, 202, 339 | 56, 44, 80 |
| Calm, ms: hot reads' p99 | 519, 479, 856 | 279, 285, 461 |
| Other accounts' reads, p99 | 478, 498, 460 | 565, 611, 585 |
| The ledger's reads, p90 | 395, 397, 416 | 446, 450, 455 |
| Ordinary transfers, p99 | 594, 612, 618 | 670, 697, 709 |
| Hot transfers, p50 | 578, 583, 580 | 582, 584, 599 |
| The ledger's transfers, p50 | 328, 354, 350 | 371, 369, 408 |

With 19 voters and home uplinks (`ledgers.json`, seed 1, which takes 13 minutes), 67.6% became 96.5%. The last failure came 5.5 s after the healing, not 15, and `serves` is no longer broken.
In the calm there, hot transfers went from 655 / 817 ms to 657 / 767, and the ledger's from 493 / 979 to 488 / 945.

On 2,560 real peers with the target's whole traffic, one run answered 99.6% of the servable, against 86% in one without hash locks. Its last failure still came 30 s after the healing.

**On this traffic alone the goal of 99.5% is missed.** Each step was run once, on the seeds that showed its fault:

| Step | Answered, % |
|---|---|
| Before: seeds 1 and 2 | 78.8, 66.1 |
| Taking back, and a word only for an arc that has just been heard | 95.4, 96.2 |
| No word once another is overdue, and a fresher block as the sign of life | 97.9, 98.4 |
| Seed 3, before and after a retraction went to every arc that was asked, and signs of life lapsed | 87.0, 98.9 |
| Seed 4, before and after the busiest key went first only for a rival with an eighth of its load, not a 32nd | 83.4, 94.2 |

Resolutions check no signatures. These are real peers just before and after hash locks, in turn, on three cores of a busy machine. etcd was not run.

    ringlab versus --systems ringcohort --works transfer --rounds 1 --duration 8s --in-flight 1024 --procs 1 --keys 10000

| | Before | After |
|---|---|---|
| Transfers a second | 706, 719, 573 | 918, 897, 939 |
| The servers' CPU for each, ms | 2.81, 2.74, 2.78 | 2.16, 2.21, 2.10 |

## What failed

| Try | What happened |
|---|---|
| No early vote: a busy key always waits for the word | A ledger's reads had a p90 of 580 ms, against 383. That build also had the fault in the last row |
| Reporting before the word had left | One client in a hundred exits on its answer. Their intents lasted 2.6 s, and the hot account's median read took over 1 s |
| No evidence, so coordinators learnt no other cohort | They sent no shortcuts. They now look those up |
| Stopping an attempt when its call timed out | Its queued votes then took intents that nobody ended. Twelve contended lists stayed at 50% after a pause. Now five seeds of six recover fully, and one to 98% |
| Holding no adds for a key whose intent is 1.1 s old | Audits starved on a rough network. It is 3.6 s |
| Storing an entry's words with an intent | A block pools them, so voters differed from their coordinator |

A key with 40 reads a second waits for the word. Two tests bracket that: at 32 a payment lost its early vote, and at 64 a much-read account's reads waited.

## What is left

- **A busy key's partners,** if its arc goes out: the words of the last 0.4 s. That is most of what fails.
- **A signer that is cut off** as the other arc goes out. On seed 4 one phone froze the ledger's busiest account so. A busy key could go first only for clients that send much of its traffic.
- **Members' payments** have no hash locks, since a payer must not decide. They freeze only the payer's account.
- On seed 7, and with 19 voters, the hot account's reads failed for some seconds of the cut. That was not traced.
- Reads that wait behind a lock count towards their arc's backlog.
- Locks last half a round trip longer, and a dead client's until the finisher ([LO1](bugs/LO1-reads-wait-for-the-word.md)).

## A shorter hot transfer

**None was built: it still takes six round trips.** A key that is read all the time can hold no intent, so its arc must decide, after the other's yes is final.

| Idea | Trips | Price |
|---|---|---|
| The hot arc votes on the other's certified block, late enough that the word is there first | 5 | Two entries for each transfer in the busiest arc |
| Voters promise in one round never to drop an intent whose other yes they have seen | 4.5 | A new safety rule, through restarts and handoffs, and two entries |
| Voters send their last signatures to the client | 5 | A session with each, which routers forbid |
| An idle client asks for no sign of life, now that it can take back | one fewer, for it alone | A liar can keep its vote and play it later. In a long cut every idle device locks a key for 2 s |
