# A third reading, of the second readers' fixes

A model made this reading, and wrote none of those fixes. "Read" means that no new test was run. No peer of d6ef6ac was run: what is said of upgrades comes from reading its code.

## Fixes

| Fix | Tried | Came of it |
|---|---|---|
| R80 | Publishing while half of the ring is down and the other has a missed revocation. Read: a peer that was off through a change of council, the limit of eight, and chains from d6ef6ac | Broke once: [R88](bugs/R88-publishing-to-one-half.md), fixed. A chain that arrives in order needs no witness, and d6ef6ac shortens its chains too |
| R87 | Read: cohorts of rules 4 and 5, chains that were shortened differently, the peers' limit on swaps | Held. Only rules 5 get the new question, and d6ef6ac runs rules 4 |
| R82 | Read: an anchor of which one half serves; a draft with both kinds of proof | Held. The signer refuses only what the drafter would have left alone |
| R81 | Read: accepted connections, revoked and expired cards | Held. The last check is the handshake's own, and lets a revoked card through to be told why |
| R86 | Read | Held. A file from d6ef6ac has no checksum |
| R11, R13 | Read: a voter of a parent and of one half; each caller of `Directory.Get` | Held. An untraced cohort is never joined, or given by `At` |
| R15 | Read | Held |
| R70 | Read: shedding beside an empty queue of the same card, a liar's relays, the newest request kept | Held. Shedding takes the card's fullest queue, so it ends |
| R71, R72 | Read: closing while dials wait, the bound on waiting dials | Held |
| A list's mark only if asked for | Read: how d6ef6ac treats a get's amount, and each user of the mark | Held. d6ef6ac tests that amount only for 1. `LREM` and paging read apart from their writes. The package's comment on `Result` now says when the mark is 0 |

## Limits seen by reading

None was run, and none has a test.

- A rekeyed client's polls carry no number, so a late answer to one counts for the next. It could hide a revocation only if it left the voter before that arrived.
- An address whose last dial timed out waits behind all other such addresses: 5 s for each 24, at 1,024 files. That delays only a connection to a peer that has come back and does not dial in.
- Under a flood from many apps, a voter's relays get one turn among all the cards'. `ringstress overload` has not been run since R70.

## Changed tests

| Test | Verdict |
|---|---|
| `TestPeersAndClientsNeedNoConnection` | **Weaker, and restored.** Four tries on real sockets were a rerun until it passes, and both halves let an answer arrive twice. Both now have the first body, with one try. It passed 100 of 100 runs at a load of about 150 on 32 cores. A process that is stopped for over 2 s can still fail it, as on d6ef6ac |
| `TestAnAppThatReadsNothingDoesNotStopCopiesToOthers` | As strict. In simulated time it fails if eviction is taken out, and its control passes |
| `TestAnAppThatSendsOnlyLengthsDoesNotStopOthersLargeWrites` | As strict. In simulated time it fails if readers reserve whole frames and wait for room, on a machine of 2 GiB. Its 11 frames fit in the usual 256 MiB, as they did on d6ef6ac |
| `TestMessagesArriveInOrderAndWhole` | As strict for what is still promised: requests keep their order only while none has waited |
| `inBubble`, the harness's fixed machine | No check is lost |
| `TestUnsignedCheckpointsCostLittleToRefuse`, R80's helper | The first is stricter. The second only moved its wait, and shortened it where the checkpoint must arrive |
| `TestAListsMarkChangesWithAllButAppends`, the naive model | Stricter: they cover gets that ask and gets that do not |
