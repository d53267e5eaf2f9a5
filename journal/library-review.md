# Reading the code against its libraries

## Problem

The fault tests exercise our protocols. They say little about what we assumed of a library, or about inputs that no lab liar sends.
So we read the code beside the source of Pebble, curve25519-voi and redcon, checked its use of the other libraries against their
contracts, and read the transaction, recovery and evidence code afresh. Each fault below had a failing test before it had a fix.

## Faults found

| Fault | Shown by | Fix |
|---|---|---|
| A resend from a fast clock signed an attempt for later, and was then told "duplicate". Once the first sending's memo lapsed, that attempt applied again | `TestAResendFromAFastClockCannotApplyLater` | a repeat prolongs the memo |
| `full`, `too_large` and a mismatch were reported as final while such an attempt could still apply | `TestFullIsNotFinalWhileAnEarlyAttemptIsAbroad` | `outcome_unknown` |
| Evidence on one entry about its neighbour reached the neighbour only once the block was packed, so voters and coordinator got different results | `TestEvidenceOnAnotherEntryCannotSplitCoordinatorFromVoters` | an entry keeps only evidence about itself |
| One small write, repeated through a block, made its app "heavy", and voters stop timing a heavy app's entries | `TestOnlyNewWorkMakesAnAppHeavy` | only transactions that change a memo count |
| A request that writes nothing, dated far ahead, kept its results on every holder for ever | `TestAReaderCannotMakeAnArcRememberItForEver` | its date is ignored |
| A cohort that a checkpoint had retired could still bear witness against a voter | `TestARetiredCohortBearsNoWitness` | refused |
| redcon's reader loops once for each announced argument, so 19 bytes before `AUTH` occupied a core without end. An inline line of 32 kB allocated 272 MB | `TestAHugeCountIsRefused`, `TestAStrangersCommandCostsInProportionToItsSize` | our own reader; redcon still encodes replies |
| `msgp.Skip` recurses as deep as its input: 100 kB in a frame, or in a stranger's certificate, grew a stack by 8 MB | `TestDeepNestingGrowsNoStack` | one walk, 32 levels deep at most |

`MGET` and `EXEC` could also repeat one value without bound. They now stop at 64 MiB.

For redcon we weighed a guard in front of its reader. A guard has to find where each command starts, which is most of a parser, so we
wrote the parser. The random comparison with `redis-server` still gets the same bytes.

## Assumptions that held

| Library | We rely on | Why it holds |
|---|---|---|
| Pebble | a synced, empty `LogData` covers every earlier `NoSync` batch | it is a real record in the same log, and rotation closes the old log before it makes the new |
| | `SeekPrefixGE` on a kept iterator is a `Get` | a prefix is the whole key, and every write closes the iterator |
| | the scheduler "for tests" | it is the default one without its ticker, and grants the next compaction when one ends. That is enough while the limit is fixed at one. Check that it still exists when upgrading |
| curve25519-voi | a batch and a single check agree | both use the default, cofactored rules, which refuse a small-order key |
| crypto/tls | the certificate's key is proved | `VerifyConnection` runs before that proof, but its result is used only once the handshake has succeeded |
| NaCl box | one shared key serves both directions | nonces are random, a packet's kind says which way it travels, and small-order keys are refused. A key and its negation share a secret, but the grant must name the very key |
| XChaCha20 | nonces never repeat | 192 bits from ChaCha8 |
| tlog | a leaf cannot pass as an inner node | a leaf's bytes begin with a MessagePack string, and a node's with 0x01. A whole result is hashed through its ops, so a bare one cannot stand for it |
| msgp | one encoding for each record | the decoder accepts others, but every hash is of the record encoded again |

## A second reading

It covered what changed after the first release (1d9d081): reads past intents, staged changes, parcels, succession, cues, the client's
clock and the raw socket calls. It found no wrong answer and no lost write, and two smaller faults.

| Fault | Shown by | Fix |
|---|---|---|
| A listing could be answered from the scratch state that an earlier get had made. If that get was then left out for want of room, voters refused the whole round | `TestAListingDoesNotRestOnAnEarlierGet` | listings never use that state |
| Pebble empties a batch of half a write buffer or more on commit. We read its length afterwards, so the largest writes never led to a look at the ballast | `TestLargeWritesCountTowardsALookAtTheBallast` | the length is read first |

| We rely on | Why it holds |
|---|---|
| Two gets cannot see two transfers in opposite orders, though their adds share both keys | a voter signs only once it has the votes, and only if no certified block that it then knows touches the key. So there is an instant at which the one transfer was decided and the other's vote here was not committed. The opposite in the other arc would need each instant to precede the other |
| A staged change is never the only copy | its block is written ahead, and every trim, copy, change of epoch and release goes through `Write` or `Snapshot`, which first put staged changes in the same log |
| Pebble keeps large and small batches in one order | `TestACrashKeepsLargeAndSmallWritesInOrder` |
| A voter signs no block that it has only as parcels | ops are put back before the proposal is looked at, and the whole block is stored and synced as before |
| Raw reads and writes keep deadlines and `Close` | they run inside `RawConn`'s callbacks, which hold the descriptor and do the waiting |

Only a block of 32 changes or more begins staging, which a light load may never reach. So a build that stages every block, for up to 4 s, ran seven
audit scenarios (blackouts, default, disks, large, ledger, members, tiny) from seed 81000: 637 runs, and no promise broken.

### Real peers of two releases

Both rings were founded by the first release, on loopback, with 4 arcs of 4 voters and 2 standbys. `ringlab load` of each release ran
throughout at 300 requests a second, 60 to 70% of them writes, with a 20 s timeout.

| Ring | What was done | Result |
|---|---|---|
| 12 peers, 220 s, and each release's client also sent 3 requests a second on 400 kB values | six peers upgraded, 5 s apart; three killed and put back; all upgraded; once the rules had risen, one put back and upgraded again; three more killed | every arc at rules 2 within 50 s of the last upgrade. No request unanswered, and no promise broken. The peer that went back said that it was too old |
| 8 peers, 75 s, the build that stages every block | all killed at once, seven times, and started as new, old, new, new, old, new and old | no request unanswered, and none of 46,357 writes lost |

Killing a process loses what is staged, but not unsynced pages. Power loss was only simulated. On links this fast, large
values may skip parcels, and we did not count how many did.

## A third reading

It covered what changed after the second (267e3b3), the store, links, datagrams and signatures again, the safety rules of agreement, and what
neither had covered: the command line, the stewards' files, export and import, and one handoff from end to end. It found no wrong answer and no
lost write. Agreement was read against Jolteon's voting, timeout and commit rules as we know them, and not beside the paper's text.

| Fault | Shown by | Fix |
|---|---|---|
| humanize drops commas and takes a bare number as bytes, so `1,5GB` was 15 GB and a quota of `0.5` was none | `TestASizeIsNeverGuessed` | both are refused |
| `json.Decoder` stops after one value, so the second of two joined requests was ignored | `TestAFileIsReadWholeOrRefused` | the file must end there |
| `admit` wrote a card into a home without the check that `accept` makes. A card pins the newest checkpoint, so a later one has another position | `TestAdmittingAHomeAgainCannotMoveItsPeer` | both make it |
| Redis queues `AUTH` and `HELLO` inside `MULTI`. We answered at once, so `EXEC` had too few replies | `TestAuthAndHelloAreQueuedLikeOtherCommands` | queued |
| A key that was watched twice counted twice against the limit | `TestAKeyThatIsWatchedAgainCountsOnce` | counted once |

The Redis faults came from 33 odd sequences sent to both servers, with Redis at 8.8. The other differences are in how malformed commands
are refused, in `CLIENT SETNAME` and `CONFIG GET` (which names they take), and in commands that we do not serve.

| We rely on | Why it holds |
|---|---|
| A batch with a key that is no point fails, as the single check does | the cache hands the batch no key, and the entry is marked invalid before any arithmetic |
| Nothing is written round Pebble's log | we never ingest tables. A copy is ordinary batches, synced before the holding is recorded |
| A timeout reports the parent of every block that its voter signed | `justified` refuses a parent above the high certificate, even one whose block came late. The exception is the committed root, and a vote on that commits nothing |
| A datagram sent back to its own sender does no harm | a request's grant names the wrong key, and a reply is of a kind that a server does not take |

Each of the files that users hand over was also tried in 16 to 50 forms, such as with CRLF, a byte-order mark, comments or numbers as text. None was misread.

## Left open

- An attempt dated over an hour ahead, whose sender dies, could outlive the memo of a resend by another route. An app could also date a
  request far ahead, and so keep its results past its quota. [Dating a write](dating-a-write.md) closed both.
- Cues are ordered by their steward's clock, with no bound. One dated far ahead makes survivors ignore later cues for that arc.
  It is stored, outlasts the generation and needs no order, so one root key is enough. A bound by the survivor's clock would only put it off:
  a liar could play it when its date came.
- A coordinator may answer a get from a resolution in a block that too few voters have. That round's reads are then tried again.
