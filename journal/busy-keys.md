# Busy keys, and shortcuts between coordinators

## The problem

A transfer that asks one arc last takes six round trips, and one that asks both at once takes three. Clients chose by
[their own traffic](transaction-schedules.md), from about half a read a second, so enough transfers went last to set the write p99.
A device that sends a request now and then learnt nothing at all.

The prototypes (`experiments/waits` at 94f8069) raised the threshold 32 times, and faked a hand-over between coordinators.

## What was built

1. **The coordinator decides.** It measures each key's reads and transactions, and sends back only a vote whose intent would be in their way. The
   client's three tables went.
2. **Shortcuts.** Coordinators tell each other of certified yeses and committed votes. The arc that sent a vote back keeps it, and prepares on the first.

## Figures

Simulator, seed 1, milliseconds as write p99 / read p99, new clients left out. `home-storm` is cut to 40 s of storm at the same rate of loss of peers.
These are of 948d7ea, which has the link layer and the choice of coordinator but one block in flight. The first row reverts this work, and the second sends no shortcuts.

| | 320 peers | 1,280 peers | Unanswered writes at 1,280, of 31,700 | Prototype, 320 peers |
|---|---|---|---|---|
| Before | 753 / 488 | 817 / 561 | 0 | 790 / 310 |
| The coordinator decides | 678 / 512 | 1,120 / 601 | 30 | 580 / 350 |
| And shortcuts | 462 / 361 | 796 / 510 | 74 | 485 / 300, with faster failover |

So at 1,280 peers this one seed shows no gain in the write p99, and more writes unanswered. Nearly all of the last row's belong to one outage of 15 s. A busy arc's
coordinator had 10 Mbit/s and fell behind, and then the role changed hands seven times, mostly with nothing committed between. Asking at once gives such an arc a resolution
for each transfer, which may have tipped it; one run each cannot say. With several blocks in flight (e74a594) the whole scenario gives 494 and 548 on two seeds.

Before those two had landed I used a stand-in: TCP, with 100 Mbit/s at every reachable peer and a tenth of the loss. It gave 693 / 282, 428 / 318 and
385 / 276 at 320 peers, and at 1,280 724 / 366 before and 590 / 323 after. On TCP as it was, the first step alone gained nothing and made reads worse
(1,030 / 558 to 1,110 / 843). Shortcuts add 2% to a peer's bytes at 320 peers, and the two steps together 6% at 1,280.

## Choices

These used the stand-in, 128 peers and one app.

| Question | Tried | Result |
|---|---|---|
| From what load does a key go last? | 5, 16, never; a ledger like the largest app's at 1,280 peers, without shortcuts | transfers' p50 387, 365, 356 (613 before). Their p99 was 992, 1,010, 805. Never is best until a key is hot, so 16 |
| Prepare on a certified block, or wait for the yes? | the same ledger | transfers' p99 685 against 807, and reads' 537 against 623 |
| On every busy key? | one account with 150 transfers a second | **collapse:** 2,283 of 3,750 unanswered, against a p99 of 875 when it waits for the yes |
| What is a conflicting transaction worth, in reads? | 4, 8, 16; transfers, audits, swaps and payments, three seeds | unanswered writes 17, 2 and 2 (93 before), and 8 had the lower waits |

The collapse was my wrong guess: I expected the early prepare to be free. It adds a resolution for each transfer to the one arc that can least afford it.
`TestAHotAccountIsNotFrozenByTransfersToADeadArc` showed a second price. An intent freezes its key if the other arc goes out, and an arc can go out between certifying
and committing. So adds count towards a key's load although they share it, and a key with 16 transactions a second gets no intents. Quieter busy keys run that risk for one round trip.

Two ways were not built. Letting a peer drive every commit would make shortcuts and dead clients one mechanism, but puts a hop before the second arc and another
after it, in every transfer, and only the client can sign a retry. Letting the client name the other coordinator would spare lookups, but any app could then make a
peer dial any address, and take a live voter for dead. So a shortcut goes only to a cohort that some client's evidence has already proved.

## A reader that starved

`TestNoReadSeesPartOfATransaction` reads two keys that are added to four times a second, on a network that delays a fifth of all messages. Over other seeds:

| | Seeds that pass |
|---|---|
| Before | 1 of 20 |
| With the two steps | 17 of 20 |
| Ties in age go by the request's id | 32 of 40 |
| A coordinator repeats a receipt that it has just sent | 34 of 40 |
| An older vote stays queued for 1.2 s | 37 of 40 |
| And holds back all that are younger | 40 of 40, with blocks in flight by then |

Neighbouring rows after the first differ by little more than chance, but a trace showed each fault. Requests that were born in one millisecond, as a whole batch is, were ordered by their attempts' hashes, so afresh on
every retry. A shortcut got a read's vote cast while its client was not asking, and a read's yes is given only once.

Contention still costs aborts: in the mix with audits and payments, transfers' p99 is about 2 s.
