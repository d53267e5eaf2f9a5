# A liar that searches

## The problem

Ten thousand simulated runs had missed a lying coordinator that stops an arc for good, and four signing rules could be deleted with every test
still passing. The scripted liars each bend one message of an honest peer. None can hold a certificate back and build on it later, and
none repeats anything sixteen times. So what was needed was general moves, and a judge that knows nothing of the rules.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a finding? | Harm: two committed histories, a stale answer, a stop, a stolen seat | "An honest voter signed twice in a round". It would catch each removed rule at once, but only restates the rule, and would have found none of the faults below |
| How large a cohort? | 4 or 7 voters: 20 to 30 ms a run | 19 cost about five times as much in the game of seats, where both exist: 370 ms against 80 |
| How are choices drawn? | Each seed leans its own way on every question, and repeats phrases of one or two moves up to 20 times | Fair dice, by argument only: sixteen siblings in a row would never come |
| How does it know what voters sign? | It runs every block on a copy of a holder's log that never commits | Reading the digest out of a stand-in signature gives no statement to put in a certificate |
| Feedback from coverage | None, so seeds are independent and one number replays a run | Not tried |

A replica repeats some of package `safety`'s checks to save work. So a rule must be removed in both places before any harm is possible, and the test does that.

## Rules taken out

The first seed that does the harm, counting from 1, at c9f99eb. Each change to the protocol draws these again. The rates are from 1,500 seeds, before blocks overlapped.

| Rule removed | Harm | First seed | Seeds in 1,500 |
|---|---|---|---|
| no vote after one's own timeout | fork | 409 | 14 |
| rounds rise | fork | 6 | 10 |
| the parent is certified (only the check in `Justify`) | fork | 98 | 7 |
| a new term needs timeouts | fork | 7 | 80, with earlier dice |
| a read is fresh | stale answer | 2 | 10 |
| a voter's report counts once | far accomplice seated | 45 | |

It did not find two of the window's rules in about 400 seeds each, which is all that was tried: that a vote extends the last block signed, and that a read names no block
of a term that was left. Nor did it freeze a cohort in 82 seeds without the complaint about an owed change.

## The first release

`experiments/searching-liar`, at 4cd5f87, is the port. The product is unchanged there.

| Known fault | Game | First seed | How often |
|---|---|---|---|
| a hidden certificate of a shed block stops the arc | agreement | 2,094 | 3 in the first 21,500 |
| a cut and one false "pruned" make a voter give up its copy | agreement | 497 | 38 in 29,833 |
| two large certified blocks stop the arc | agreement | 1,598 | 4 in the first 21,500 |
| live voters are sworn absent and unseated | seats | 134 | 5 in 500 |
| a member is sworn absent, and a far accomplice takes a place | seats | 52 | 2 in 500 had one take a place |
| replayed vouches make a sound holder give up its copy | copies | 336 | 2 in 500 |
| odd contacts freeze a cohort | seats | 1 | 12 in 500 |
| a candidate that answers only the coordinator freezes it | seats | 106 | 3 in 500 |

Rows were told apart by reading each finding's shortened story, except in the two rows of discarded copies, where only a few were read. Of the 16 stops, one of the 11 that we read is unexplained, and five were not read. It also crashed that release's
peers, in signing a timeout with no term end, which nobody had listed.

**Not found there:** accomplices that gain *votes*. The places above are standbys'. With the judge counting only votes, about 5,400 seeds of `seats` and 290 of
`full-seats` gave none: that needs more members sworn absent than there are standbys. Nor did it show two coordinators that swap the role and never plan among those 500 seeds, though it has both moves.

## What it found in today's code

| Seeds in | Fault | Mend |
|---|---|---|
| 542 | A voter that had asked a silent liar for a block waited up to 18 s for each such liar, while honest coordinators needed its vote: 44 s out | it also asks each new coordinator at once |
| 2,974 | A coordinator that only said "overloaded" shut a client out for good. That word delayed its appeal to other voters by two retries, which its timeout never reached | the word stops counting once a request has lapsed |
| 771 | One certificate commits two blocks, and a crash keeps the first commit and loses the certificate. Holders then called the block pruned, and a lagging voter never caught up: out for good | the highest certificate proves such blocks |
| 6,109 of `copies` | Honest reports allowed a shrink and named a ready stranger. Liars left the stranger out, the cohort shrank and bore one liar fewer, and they stopped it for good | a report that names one allows no shrink |

It also crashed the first version of overlapping blocks before that was merged. The last of the four came from changing one field at random, in a game meant for
something else. No move was written with any of them in mind.

**Mended later,** as [J49](bugs/J49-lying-standbys-keep-a-dead-voter.md): two lying standbys that answered only half of the voters kept a dead voter seated for 182 s (`seats`, seed 3,579 at 33ee496; 1 in 3,809).

At 33ee496, 9,839 seeds of `agreement` found nothing. With the shrink mended, 6,854 of `copies` found nothing, and nor did 725 of `full-seats`,
which has five or six liars among 19 voters and up to 19 far accomplices.

## Standing lies

It had missed G1 to G4, S1, S6, S14, S16 and T4. Its coordinator played a few moves and left, its arcs were idle and single, and no voter died while f liars stood by.
Four games and their moves were added, knowing those faults, and their dice were tuned on d6ef6ac until each showed. So this shows that it has the moves, and not that it would find their like.
Each finding was matched to its fault by its story, and not by taking one fix out. On d6ef6ac a miss was followed for 3 to 10 minutes.

| Fault | Game | A seed on d6ef6ac | Move |
|---|---|---|---|
| G1 | `reign` | 2, with earlier dice | `hoard` |
| G2 | `reign` | 262, with earlier dice | `censor` and `relay` |
| G3 | `reign` | 4 | `govern`, naming an older certificate |
| G4 | `reign` | 461 | `govern`, dating against the entries |
| T4 | `two-arcs` | 67 | `abandon`, and a coordinator that ignores receipts |
| S14 | `busy-seats` | 54 | `tease` |
| S16 | `busy-seats` | 120 | `ration` and `accuse` |
| S6 | `vacancies` | 35 | `boast` |
| S1 | `vacancies` | 87 | `pose`, `invite` and `swear` |

| Game | Seeds at 2426054 | Seeds at b38b735 | Findings |
|---|---|---|---|
| `reign` | 10,000 | 2,210 | none |
| `two-arcs` | 3,107 | 460 | none |
| `captured` | 1,898 | 435 | a holder shed an honest arc for junk: [R254](bugs/R254-outsize-arc-sheds-others.md) |
| `vacancies` | 507 | 36 | one, the judge's: it forgot a liar's first pose at its second |
| `busy-seats` | 322 | 59 | none |
| `seats` | | 343 | none |

## Wrong guesses

- The first dice showed the shed block in no story that we read. By our estimate the liar did build the siblings, and then showed a certificate that everyone had. Letting it prefer
  one that no voter has seen, and ending most runs with such a last word, gave about 1 in 7,000. That is a general move, but we added it knowing the fault.
- A single bound of 30 s mixed up slow arcs with dead ones. A miss is now followed for 10 minutes.
- Seats were first seized in only 1 of 2,000 seeds, because slander was seldom followed by an attempt. Half of all runs now end with one.
- Stepping every clock by a day, to make scrubs due, applied a pending add twice. Its id had rightly been forgotten, so the move now lets requests end first.
- The bounds of 30 s and 3 minutes are guesses. Neither follows from the design, whose worst case is longer.

## A finding that is the game's fault

Seeds 1086 and 1828 of `copies` report a dead voter that keeps its seat, at 0e599bb too. In both, the two liars had lost their seats to the only two spare peers, so no honest peer was left to take it. The game now has f + 1 spare peers.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Games

| Game | Voters | The liars can |
|---|---|---|
| `agreement` | 4 or 7 | as coordinator: begin terms; propose rival, large, misdated or replayed blocks on true or forged certificates; hide certificates and show them later; gather reads |
| | | as voter: sign anything; report any certificate; answer a fetch with any chain, or "pruned"; turn clients away; replay any message |
| | | as the network: lose, delay or repeat messages; cut honest peers off, pause them, kill them or cut their power |
| | | as an app or device: send valid batches at the limits of ops, keys, bytes and groups |
| `closing` | 4 or 7, under rules 3 to 7 | the same, and end the epoch with other members or rules |
| `expiry` | 4 or 7 | as in `agreement`, and misstate clocks to cut a lock's ttl short |
| `quotas` | 4 or 7, of which f or all have a quota that a change of council missed | as in `agreement`, and claim or propose any quota. None may be certified that no honest voter has |
| `shards` | 4 or 7 | as in `agreement`, and send proposals as shards, some of them of a rival |
| `carriers` | 7, on full uplinks | blame other carriers, and drop, delay or change their own shards. A write and a read must take one timeout at most |
| `reign` | 4 or 7 | as coordinators that never stop, on a sound network: serve every batch with one pattern of blocks, dates and certificates; leave kinds of entry out; relay large probes; keep complaints and spend them late |
| `two-arcs` | 4 or 7, in two arcs | the same, while clients die in mid-transfer |
| `words` | 4 or 7, in two arcs | as coordinator: guess, graft, strip, replay or withhold signers' words, or race them with the arcs' votes, during a rush on one account. As an app, device or member: give false ones |
| `edits` | 4 or 7, in two arcs | hand round or propose votes and resolutions without their values |
| `seats`, `narrow-seats`, `full-seats` | 7 or 10; 19 with 7 standbys, and with 13 | with far accomplices, while honest members die or retire: withhold any kinds of message, or change a field and sign again; send odd contacts; slander members; feign any stance; swear any report; pass the role round; end the epoch on their own choice of reports |
| `raised-seats` | 7, whose standbys a checkpoint raises from 2 to 5; perhaps only f voters ever have it | as in `seats`, and end the epoch with any number of places |
| `busy-seats` | 4 or 7, with ten writes a second | show certificates without their blocks; ration true blocks; charge honest voters with neglect |
| `vacancies` | 10, mostly phones; 13, with liars for standbys | seem to change to a few voters at a time; say "ready" to only some; give false sizes and reports |
| `copies` | 4 or 7 | during scrubs and a newcomer's copy: keep snapshots alive, ask under others' nonces, pass answers on, withhold and change messages |
| `heirs` | 4 or 7, all replaced, with f liars in each cohort | while the newcomers lack the last blocks: vouch together for false data, withhold and change messages; honest peers restart |
| `bridges` | 7 | forge, solicit and withhold bridges |
| `captured` | 4, all lying, beside an honest arc | name the other arc's holders as members; hand over to any cohort, by lineage, bridge or block; serve copies with spoilt or foreign records and false sizes; commit entries that nobody admitted; add junk; split; prove any answer to the app |

### What counts as harm

| Harm | Judged |
|---|---|
| Certificates or proved reads commit different histories, even if one is hidden | after every move |
| An app's counter, or a read that the liars can prove, is stale or counts an add twice | at every answer |
| A peer crashes, a founding voter gives up its copy, or an app stores over twice its quota | after every move |
| A liar gains a place, or a sound voter loses its seat, other than by position | at every handoff, in the games with a sound network |
| A voter that has gone keeps its seat for over 3 minutes | at the end of those games, while the liars go on lying |
| A write and a read take over 30 s | once the network has healed. The liars leave, or go on lying |
| A put, an add and a read take over a minute | three times running, in `reign`, while the liars go on lying |
| A dead client's accounts stay locked for 2 minutes, or do not add up | at the end of `two-arcs` |
| An honest transfer, or one with a receipt, is half applied. A false word gains a loan, a member's money, a deadline or a right | at the end of `words` |
| Honest voters have different data | 70 s after that, in `agreement` and `copies` |
| The honest arc loses a holder, refuses a write or answers wrongly, a scan misses its key, or junk passes a holder's budget | at the end of `captured`, by the client that was lied to and by a new one |
