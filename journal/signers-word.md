# The signer's word

[Hash locks](taking-back.md) have since replaced the signature that this describes.

## The problem

A transfer on a busy account votes there last, and brought the other arc's certificate with it. That was over half of the proposal, which goes to every holder.
One arc in eight has no reachable fibre voter, and such an arc failed well below the 150 transfers a second of the target's busiest account. With 13 standbys it failed sooner still.

## What was built

An app's own file or device can send each arc's part of a transaction alone. So if the last arc believes it about the others, a lie gains it nothing.
[The design](../docs/design/transactions.md#the-signers-word) has the rules, `models/word.pml` the argument, and the searching liar's game `words` the attacks.

| Form of the word | Verdict |
|---|---|
| A receipt with one signature for each other arc, as in the prototype | It is checked beside the request's own signature, and everything that handles evidence must know to pass over it |
| A special hash among those that the request's signature covers | No change of format, but nothing can recognise it without knowing the arc, and a link must, to let it go first |
| **The request signed again, with the last arc named** | One signature in all, and 9 bytes. It says nothing of the arc that it names, so a split cannot widen it |

The prototype also let the owner's word move members' money. The owner can do that anyway, but now no word touches their records, so the claim that payments balance needs no word.
Entries with words are never packed together. A weak key has one signature for every message, so two that look alike might name different arcs, and voters would run the block differently from its coordinator.

## Its own gain

Simulated, with 13 standbys and before the beat. Waits are p50 / p99 in ms. `experiments/knee` has 500 devices pay into and out of one account, and read it 1.6 times as often.
A knee is the last step at which 99% end in 1.5 s. Bytes are those of all the arc's holders, reads included.

    go run ./experiments/knee -kind account -cohort unlucky -rates 150,150,150 -seed 11

| | Before | With the word |
|---|---|---|
| No fibre, 150 a second: in time, on seeds 11 to 13, three steps each | 0 to 30% | 100%; at worst 770 / 1,175 |
| Its knee, on seed 1, in steps of 40, 80, 150, 200 and 280 | 40 | 200 |
| The median arc's, on seed 11 | 200 | 560, the last step tried |
| A transfer's kB at 150 a second: no fibre; median | 95 to 121, in overload; 88 | 34 to 40; 40 |
| Signatures that each voter checks for it, but for cards | 14 | 1 |

With the beat, compressed blocks and [no first ask](slow-busy-accounts.md) too, all nine steps have 100% in time, at worst 738 / 941, and 28 to 32 kB.

| Transfers' waits, on seeds 11, 12 and 13 | Before | With the word |
|---|---|---|
| `hot-short` | 459 / 749, 335 / 709, 391 / 838 | 418 / 756, 323 / 735, 384 / **1,170** |
| Its reads | 235 / 346, 222 / 331, 258 / 362 | 226 / 322, 220 / 315, 249 / 424 |
| Its peers' kB/s | 231, 234, 234 | 207, 210, 209 |
| `ledger-short`, in the storm | 324 / 908, 318 / 835, 311 / 907 | 326 / **1,020**, 318 / 801, 312 / **1,050** |
| Before the storm | 325 / 833, 332 / ∞, 309 / 651 | 324 / 951, 343 / ∞, 308 / 671 |

Those two scenarios have only a few arcs, whose transfers share certificates, so the word saves little there.
On seed 13 `hot-short` has a cable coordinator that queues throughout; with the beat its p99 is 881. Why it queued longer with fewer bytes was not traced.
Nor was the ledger's longer tail. It is not the unused shortcut: with shortcuts kept up to 32 transfers a second, those runs have the same events.
On seed 12 the ledger loses 4% of its first writes without the word and 5% with it.

## The coordinators' shortcut

The first arc's coordinator sends its certificate straight to the last arc's, half a round trip before the client can bring a word. Seed 1:

| Transfers a second | Cable: the shortcut | the word | Fibre: the shortcut | the word |
|---|---|---|---|---|
| 20 | 710 / 1,116; 123 kB | 746 / 1,168; 86 kB | 692 / 1,159; 135 kB | 739 / 1,228; 92 kB |
| 40 | 719 / 1,151; 116 | 758 / 1,238; 57 | 699 / 1,066; 114 | 743 / 1,109; 57 |
| 80 | 823 / 1,545; 102 | 649 / 1,144; 47 | 571 / 1,078; 106 | 606 / 1,082; 50 |
| 150 | 1,235 / 1,615; 81 | 698 / 1,046; 37 | 587 / 902; 88 | 615 / 956; 40 |

The shortcut on fibre was measured with no words at all. With it, a client's word always comes too late, so the word alone gains nothing.
Waiting for the word costs 30 to 45 ms where the uplink has room, and halves the bytes. A threshold near 50 a second would save those 40 ms on cable, but 16 certificates a second
already take half of a DSL uplink, and an arc can have several such keys. So a key that takes no intents always waits for the word, and there is no new threshold.
The price is also that a client which dies after its first vote leaves that intent to the finisher, for 1.5 s, where the shortcut had ended it.

## A cheaper resolution

Admitting other arcs' receipts is 9% of a voter's CPU, mostly in resolutions. None of these was built.

| Idea | Verdict |
|---|---|
| The word resolves too | Unsound as it is: a get sees past an intent on a false word, and a certified no then takes the value back. The model's `WORD_RESOLVES` shows it |
| The same, but only in a block, and gets still need certificates | The model holds, once `shown` ignores words. A resolution would carry a card and one signature for 13. But it must wait for the client, where the shortcut now ends the intent, so every lock lasts half a round trip longer. It is the one to try |
| Check f + 1 of the signatures | Unsound: that proves one honest vote, and not a commit |
| Share the checking among the voters | Six can lie and six be absent, so 13 must check each signature. It saves a third, and voters would differ on what is valid |

## Fewer than six round trips

Also on paper. The two votes take two rounds each, and the client four half trips.

| Idea | Trips | Verdict |
|---|---|---|
| Keep the shortcut while the uplink has room | 5.5 | Above: it buys 40 ms, and brings the certificates back just before an overload |
| The busy arc takes an intent once the other's block is certified, and a word resolves it | 4.5 | Twice the entries in the busiest arc, and [another arc's outage can freeze the key](busy-keys.md) |
| Both vote at once, and a word resolves | 3 | The same, and the key is never without an intent, so its reads and writes must take turns |
| The busy arc's first round overlaps the other's second | 5 | A block whose commit waits for a word stops the chain when none comes |
