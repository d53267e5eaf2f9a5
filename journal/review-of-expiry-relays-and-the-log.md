# A review of expiry, relays, the direct log and the stewards' new commands

Someone who wrote none of these tried to break them, looking first for lost data and wrong answers, and then for an arc that stays out. The method was to read each change against
its documents, and turn each doubt into a test. No saved write was lost, no key expired early or came back, and no scan missed a key.

## Findings

| | What | Now |
|---|---|---|
| [R941](bugs/R941-one-arc-holds-up-all-recoveries.md) | One lost survivor kept a steward from recovering any arc of a `recover --all` for 14 days | fixed |
| [R948](bugs/R948-a-needless-compaction-fills-the-disk.md) | An overfilled store compacted twice, and exited | fixed |
| [R945](bugs/R945-large-writes-miss-their-clocks.md) | On slow uplinks, one 60 kB write with a ttl ended term after term for 46 s | fixed, but for uplinks of about 1 Mbit/s |
| [R940](bugs/R940-hints-put-a-clock-out-of-bounds.md) | False hints made an honest voter refuse blocks with clocks | fixed |
| [R944](bugs/R944-a-relay-that-slows-by-degrees.md) | A relay could add any delay, by degrees | bounded at a second |
| [R942](bugs/R942-an-address-of-many-relays.md) | One address could cause thousands of dials to a stranger | bounded at 32 |
| [R943](bugs/R943-hung-disk-behind-the-backlog.md) | A disk that hung behind the backlog was not reported | fixed |
| [R946](bugs/R946-a-silent-arc-stays-healthy.md) | A silent arc could stay healthy in the overview | fixed |
| [R947](bugs/R947-one-write-in-four.md) | A censor of small writes had been called a limit | open again |

## What held

| Part | How it was tried |
|---|---|
| The backlog | against the store in memory, under the race detector: 1,500 writes, 14 backlogs and 30 crashes |
| Expiry through splits | 60 keys on whole peers, while one arc splits three levels deep. Each went on time, and the reapers left none |
| Imports | the date by which keys are skipped is the ring's, under clocks from 20 s to a year fast |
| Relays | one that replays packets, and under other names. The arc behind NAT served on 12 further seeds |
| The direct log | only read, beside its own tests. A durable write stands for a sync only after a sync. It rewrites the last page, as the page cache does, so it asks no more of a torn sector. No power was cut |
| The index, pins, intents and recoveries under expiry, quotas, `room`, `apps`, `canState`, relays' budgets | only read, beside their own tests |

A `--backup` device cannot write, but it can hold its app's writes back, and move its quota between arcs.

## Known issues that became limits

| Verdict | Issues | Why |
|---|---|---|
| A limit | R153, R212, R331 | each takes a captured arc, whose lies look like data |
| A limit | R535 | a liar can always withhold its statement |
| A limit | R147, for large writes | a slow liar looks like a slow uplink |
| A limit of this design | R120, R536 | both take false leaps of most clocks. Another record of time could shorten them |
| A choice | R85, R374 | the loss of every copy cannot be undone. But that the arc's keys can never be written again, or a learner's copy be used, is a protocol that was not built |
| Not a limit | R147, for small writes | no fix was tried, and no uplink explains it. It is R947 |

R100 and R301 are closed as far as they can be. `rejoin` gives up the one copy, and its test has both old set-ups and checks first that the copy is kept. A holder that rejoined unasked could lose writes.

## Old tests that these changes touched

| Test | Verdict |
|---|---|
| `TestACoordinatorThatAnswersMostOfAnAppsWritesTooLateLosesItsRole` | had lost its assertion. Restored, and marked |
| `TestRepliesMatchRedis`, and on a ring | the old commands had about half of their steps. The steps are doubled |
| A copy's questions through relays | its limit of 300 was over twice what is now asked. It is 152, in `TestAWaitingReceiverAsksSparingly` |
| The copy's window on a slow line | stricter, with eight seeds, but it went from passing to marked ([R900](bugs/R900-copy-window-on-a-slow-line.md)) |
| `TestOneHonestRelayIsEnough` | no longer meets a relay. The tests of `link` cover that |
| Those of the limits above | weaker by intent: each asserts what does hold |
| The rest | as strict |
