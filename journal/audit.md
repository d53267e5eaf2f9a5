# Checking the promises from outside

Fifteen small scenarios overlap faults under every kind of request, and `ringlab sweep` runs them under many seeds. Most faults
below showed in under one seed in twenty of their scenario, so one seed for each scenario had not found them.

## What failed

| Found as | Cause | Done |
|---|---|---|
| One client never read one arc again (`audit-default`, seed 20172) | Outages had raised its patience to 5 s, which is also the timeout. Each request died before its first retry, so the dead coordinator was asked for ever | A request that lapses unanswered shortens the patience until the next proof |
| A run never ended (`audit-cuts`, 20065) | A peer answered an old term's end with the same message, to itself, for ever | It answers only with something newer |
| Two dead voters of seven were never replaced (`audit-members`, 7017) | With 15% of the ring lost, no stranger was invited. The seats needed public peers, and the standbys only dialled out, so they were not asked either | Standbys are asked for any absent voter, and public strangers are invited regardless |
| Settled after 69 s (`audit-members`, 7003) | A stranger was asked only after a standby's 30 s of grace, and its 45 s began then | The wait runs from the absence |
| Settled after 81 s (`audit-cuts`, 7045) | Silence during a cut got a candidate passed over as the cut healed | One that was out of reach gets its time again, once |
| An equivocator kept a seat (`audit-liars-1`, 7011) | The coordinator had joined after the evidence went round | Voters show it the evidence |
| A real peer died of a runtime fault on a full disk (`audit-disks`, 8001) | Pebble panics with its lock released when it cannot make a log | The store reports the error first |

Seeds replay only on the code of their time. The placement changes took `settles` failures in 199 seeds each of `audit-members`
and `audit-cuts` from 25 to 9.

Most of what was left was the rest that a peer took after its fourth restart, which no 60 s bound can survive: of 21 runs that
failed to settle, 20 passed with that rule off. It had cut the epochs that flapping peers cause from 140 to 76, but the 60 s bound is a
promise and that is only a cost, so the rule was removed. It is last in 22e0814.

Voters also refuse a public newcomer when 19 or more nearer peers that only dial out are willing, taking it for hand-picked.
A test of 40 such peers showed it. The same rule stops a coordinator from packing a cohort, so for such a seat it now counts public rivals too.

## The first large sweep

Seeds 50001 to 51112 ran on 1f6d5d1 in eight batches. No answer was wrong and no write was lost in 10,008 runs. Eight missed the
60 s bound, six of them in `audit-cuts`, and three bounced bytes. No run needed a later offer or split to settle in time.
Replays with added traces showed these causes. All have since been mended: see [damping.md](damping.md) and [grudges.md](grudges.md).

| Seeds | What the trace showed | What we thought might mend it |
|---|---|---|
| 50484 | Voters' grudges differ. At least three of seven shunned each of two coordinators, and three complaints end a term. A complaint about a shunned coordinator waits for nothing, so the role moved over 200 times in the last 24 s. A grudge lasts 5 minutes or more | Since mended another way: see [grudges.md](grudges.md) |
| 50267, 50759 | The same complaints, but they ended after a few terms. The checker saw voters disagree in two samples running | The same |
| 50109, 50241 | `ask` forgets unanswered invitations only after 40 s. A coordinator that was cut off got the role back 34 s and 20 s after it last asked, and passed the candidate over for 30 s without asking again. The 45 s began after that | Forget them when the coordinator changes |
| 50463, 50928, 51035 | The role moved with the change not yet put to the voters, and the new coordinator's clock began at nothing. In 50463 an urgent change had first unseated a voter just as the cuts healed | Have voters keep the clock through a cut |
| 50153 | The coordinator invited the barred peer, which copied an arc again | |
| 50417, 50638 | Seen only in the logs: a peer copied an arc again 107 s, and half a second, after giving it up | |

The bound of two changes counts from the last fault. While faults went on, one key's voters changed five times in a real run of `audit-members`.

Removing the rest after restarts took out that rule's own assertion and its row of `BenchmarkDamping`, and loosened no other test.

## Six more scenarios

The first nine send a few small requests a second, so they seldom reach reads past intents, changes that wait in memory or parcels, and their
apps' clocks are right. `ledger`, `ledger-liars`, `replay`, `large`, `clocks` and `settle` aim at those, and at changes of members during the last cut.
A test of real processes covers watches, pages and the gateways. Two bugs were planted for a trial, to see whether they would be caught:

| Planted | First draft | After a change |
|---|---|---|
| A get ignores a decided intent | `ledger` caught it on 6 of 6 seeds. The test of real processes missed it | That test reads each counter just after a write, and caught it |
| A staged block's base is written ahead of its data | `replay` caught it on 0 of 10 seeds, since only blocks of 32 changes are staged | With transactions of 32 keys, 10 of 10 |

| Found as | Cause | Done |
|---|---|---|
| Two large keys of a healthy arc could not be read, 75 s after the last fault (`large`, 90031, on 6a75957) | One slow get raised the client's patience to its timeout, and any small proof hid the lapse, so each get went once, to the coordinator. Its answers were lost on a half-open link, which the real transport would have pinged | A lapse outlasts other proofs. The simulator pings |
| Writes across arcs all but stopped in the test of real processes, 2 runs in 12. With no faults in the simulator: 44 a minute, against 690 | The client heeded "ask me last" only if it came from the first of a vote's arcs. Otherwise the vote waited for a resend, and each wait lengthened the next. Version 1 has this too | It looks at every arc's errand. The test then passed 20 times in 20 |
| Bytes bounced (`settle`, 90049 and 90059, on 6a75957) | Not traced | Not seen since db20944, which keeps a copy after a place is lost in a cut |
| A timeout on busy keys said that no peer could be found; a dead client's locks lasted 5 s long after a burst (`ledger`, 90000) | An empty progress was read as a failed lookup, and the finisher's wait never decayed | Both mended |

The stalled writes were first blamed on the test's 1.5 s timeout, and then on the coordinator's queue. A longer timeout and a change to the queue
cured nothing, and both were dropped. A trace of the messages showed the cause.

With no faults, `ledger`'s eight keys for each app leave a quarter to a third of the writes unanswered, before and after rules version 2. A quarter of its
writes are abandoned, and each holds its keys until a finisher comes. No promise bounds that.

## The last sweeps

| Commit | First seed | Runs | Failed |
|---|--:|--:|---|
| 28cd9a0 | 91001 | 5,010 | none |
| 1c38170 | 92001 | 5,010 | `tiny` 92296, `one_lineage` |
| a7efdbd | 93001 | 10,020 | `tiny` 93416, `one_lineage`; `members` 93668, `cohort_changes` |

The first two were stopped halfway because the code had changed. [The manual](../docs/lab/checks.md#the-sweep) has the totals of the latest sweep.

Traces of the ballots show both `one_lineage` failures to be false alarms. A ballot that left just before a cut made a super-majority with two on one
side of it, and the check looks back only two samples from an epoch's first report. We left the check as it is, rather than widen it a third time.

The third change in 93668 is real, and not mended. The coordinator changed between the first two handoffs.
Why each replaced only one voter was not traced.

No sweep found the panic that 98d9fe6 mends, in a get that begins late. It showed at 10,000 peers.

## Four scenarios for the third release

`thrift`, `weary`, `healing` and `budgets` aim at thrifty clients, a coordinator's relief, rationed dials and withdrawn offers. Coverage counts show
that they reach that code. The first draft of `budgets` never withdrew an offer, so its dips were made longer before any run of it had failed.

At 8414c13 the fifteen older scenarios ran seeds 110001 to 110055. One of 825 runs failed: `tiny` 110009, on `one_lineage`. It is the false alarm above,
with ballots that arrived 0.14 s and 0.99 s into the cut. The new ones ran from seed 110001, and `budgets` from 111001 too. `budgets` failed about one seed in thirty:

| Promise | Seeds | Cause | Proposed |
|---|---|---|---|
| `settles`, after 63 to 75 s | 110102, 111199; not traced: 111216, 111277, 111450, 111459, 111563 | A peer with no room declines twice, so it is passed over for 60 s. It has room a few seconds later, and nobody asks it | A refusal does not double the wait. In a trial, all seven then settled within 47 s |
| `cohort_changes` | 111506 | A peer whose budget had dipped began to copy 25 s after churn stopped, and made a third change | Probably the same: it passed in that trial |
| `no_bouncing` | 110061, 110113, 111074, 111187 | A member is displaced, and its copy goes at once. A cut begins, or has just begun, and it is asked back, mostly within 9 s | Any displaced peer with room follows the arc for a while |
| `no_bouncing` | 111072, 111074, 111187 | A peer loses its place in a cut, and does not linger because over half of its budget is used. It is asked back within 7 s | Linger up to the share at which arcs are accepted. That would not help 111072, which was over its budget |

Between 06dd778 and 8414c13, tests only gained cases, and neither a scenario nor the checker changed.

## The sweep of the third release

At 3ff083c all nineteen scenarios ran seeds 140001 to 140530. One of 10,070 runs failed, and `budgets` none. The four new scenarios and `ledger` also passed once each on real processes.

The failure, `members` 140089, is the product's, and is not mended. Arc `10*` had four voters that accept connections:

| Time | Event |
|---|---|
| 10 s | Peer 13 dies for good |
| 18 s | Peer 0 begins to leave. Peer 5 and the public standby are cut off until 24 s |
| 24.8 s | A handoff lets 0 go, makes 5 a standby, keeps the dead 13 and seats two phones. Only peer 10 can now coordinate |
| 35 s | Peer 10 dies for good, before any further handoff |

Five of seven voters live, and cannot reach each other, though two public standbys are up. Three restart, and no voter ever answers their probes. `chooseVoters` keeps a leaver only
if no able peer at all accepts connections, and has done so since before the last sweep. The threat model says that an arc serves with f voters absent, which here it does not.
We did not try `recover`, which needs a survivor that accepts connections.

Two alarms from real processes were read again from their records:

- The three `linearizable` alarms of [the thinned rehearsal](real-lab.md#a-false-alarm-from-thinning) all fit its explanation. Each key had a put that set out about 0.2 s before the cut and got no answer, and
  the three versions that were checked later share one block. With one made-up read for each key, of that put at that version, every promise holds. The real reads are gone, so their values cannot be checked.
- The `no_stuck_keys` failure at 40,000 peers was the lab's time limit. The list had 24,667 items. 179 pages in a row were answered, and the run ended under 0.1 s into the next.
  That list's saved writes therefore went unchecked by `saved_writes`.

## False alarms

- The checker gave an unanswered first append the id 1, which the traffic uses for "no item". That made all ten `linearizable` alarms in the first 1,791 runs.
- It owed seats to barred peers, and to a crashed peer that the plan later thawed.
- It dated a handoff from its first honest report. A liar or a frozen coordinator can hold the votes until a cut has begun.
- A panic during a start ended the simulator, and removing the ballast freed no room on a lab disk.

A wrong guess: the equivocator's seat was first taken for a former liar that was rightly kept out, and the check was loosened. That was undone.

## Tests that were changed after they failed

| Change | Finding |
|---|---|
| Phones' `fair_shares` from 1 to 1.6 | Not needed at 100 peers or fewer. With 1 and declared data, `storm`, `restarts` and `partition` keep every promise on their own seed |
| `declared_per_peer` | Right for a large ring, but easier. Without it and with 1 fair share, `storm` changes one arc's voters 3 times, and is last unsettled after 214 s. Small rings whose data grows fast do behave so |
| A new offer or split restarts the 60 s | Looser than the promise, and so from the first version. In that same run it reports 51 s, and holds. The sweep counts the runs that rely on it |
| A waiting read holds intents for 1.2 s, not 250 ms | Sound. The constant changed for a reason, the test now bounds it from both sides, and another test got its 5 s timeout back |
| `TestOverloadedUplinksCarryLittleTwice` on a ring that cannot split | Hides a fault. With the default `arc_peers` it sends 582 MB against a limit of 365 MB: 2.6 times what 90 stored values need, against 1.4 |
| The cut scenarios' photos tripled | Easier, since `no_bouncing` allows 1% of what is stored. Undone, with their phones' 1.6 fair shares. Most other large scenarios keep 1.6 |
| `no_bouncing` excuses a return that fills a vacancy | Too loose, and untested: one holder's going excused every return to its arcs for 5 minutes. It now excuses one |
| `ringlab load` waits out the timeout before its read-back | Sound. An unanswered write may land at any time, and the read-back is not of one instant. A stuck key gets 5 s longer |
| The filter's test uses a filter of 512 words | Sound. It asserts the same and still needs two rebuilds, but never fills a filter of the real size |
| `TestOverloadedUplinksCarryLittleTwice` on a ring that splits again | Stricter: the same limits, and two more loads |
| `one_lineage` allows for a vote that a healed cut held | Looser, but only for 3 s after a cut between those voters heals, during a later one. Forks are judged as before |
| Real runs read back only a sample of large preloaded values | Looser for those. The simulator reads all |
| `timeline`'s cut shortened to 30 s | Easier, since that is the voters' grace. Undone |
| `TestFullNeedsMoreThanFVoters` waits 3 minutes, not 1 s | Sound. The rule changed, and two new tests bound it from both sides |
| `TestAWrongClockCostsOneAttempt` without its 48 hours ahead | Sound. That case moved to a test that allows no extra attempt |
| `TestJoiningAndSizeBearLiars` picks its two addresses | Sound. One now always lies, and the other never does |
| Three overlay tests of size and loss, rewritten to fail without their fixes | Their earlier forms still pass, on 8 seeds |
| Thinning keeps the read that shows a checked version | Sound. It only keeps more, and the checker is the same |
| The read-back takes a list's later pages 1,000 items at a time | Sound. It still needs every item, in the same time |
| `audit-budgets` gives shares, not counts | The same 4, 3 and 2 peers. One seed gave the same fingerprint both ways |
| The planted quorum bug patches `Out` | It now reaches every caller of `Out`, and is still caught |

## After that fix

The stuck arc was mended ([damping.md](damping.md)), and the same scenarios and checker ran again on f5a6405 with seeds from 150001. The author of the fix started this sweep.
Two of 10,070 runs failed, with no wrong answer or lost write: `settle` 150120, a coordinator's change caught halfway, and `budgets` 150229, a bounce of 1.6% that we did not trace.

## A worst day, from the manual

Seven real peers and three stewards, with a client that checked every answer, met damaged and deleted files, full disks, slips, killed commands, another user, a lost steward,
a rekey, refused and real recoveries, and a restore. No saved write was lost but by `--accept-loss`. These were wrong, and are mended:

| Found | Cause |
|---|---|
| Four refused writes ended peers on a full disk | See [full-disks.md](full-disks.md) |
| A peer ran on a copy of another's `data/`, with that one's record of votes | Nothing named a store's owner, and a higher count of writes looks like no loss |
| After losing `card.json`, a home took a card with another position. With `started.json` and `data/` deleted, it could be founded again | Each guard rested on the file that was lost |
| A revoked device was told to retry | Only peers were shown their revocation. A client that knows of its own now stops dialling, but a steward must still publish hers |
| A device's junk made `export` exit 1 | It looked like a newer file's data. The ring's record of rekeys tells them apart, except for apps of the first release, which still exit 1 |

Redis `WATCH` missed an absent key that came and went. The arc's count of deletions would have aborted on any delete there, and starved a lock in a busy app. Counts in 64 buckets
would abort once in 64 deletes. A trace of the last 32 names is exact until it overflows, and then aborts. Only that one was built.

A ring of 32 peers of ec1a25e was killed under load, and then served checked traffic through kills on a build before the new placement, on 7675ff9 and on b1038b0. Its receipt, resends, device and export worked each time.

## Sweeps while the protocol was being replaced

| Build | New in it | First seed | Simulated | Real | Broken |
|---|---|---|---|---|---|
| a5a168e | placement | 731001; real 742001 | 152 | 3 | none |
| feb46ad | links | 753001 | 171 | 9 | none |
| 7675ff9 | the pacemaker, blocks in flight, shortcuts | 764001 | 266 | 6 | none |
| b3a729a | ten scenarios with `--chaos 0.03` | 775001 | 280 | | none |
| 0f9bceb | the last mends | 786001 | 285 | 12 | none |

## Tests changed since ec1a25e

Those not listed are as strict as before, or stricter.

| Change | Finding |
|---|---|
| `TestStalledCandidateBlocksNothing` no longer required the copy to stop | Hid a fault: it was still copying after an hour. Mended and restored |
| `TestChangesOfVotersAreSpacedOut` kept 40 s when the change fell due at 34 | Missed its edge. It now tries a range |
| The datagram tests of replays and forged addresses went with their package | Written again for `link`. Its bound on sessions and silent peers has only looser counterparts |
| Limits routed through the list of expected failures | The same limits. Nine lines outlived their causes, and were deleted |
| The flooding app's share, still listed | It was 957 of the 961 needed on 7675ff9, and 791 on cc640b5. A listed goal can get worse unseen |
| A change after a long outage has 60 s, not 15; a large arc splits in 30 s, not 15 | Looser. They take 35 s and 23 s, which is within the promise |
| Placement's tests want the floor of holders, not the nearest standbys, and compare votes, not bytes | Looser, by design. Two new tests pin the floor |
| Tests of pledges, plans, splitting by load, rules 1 and 2, older voters and the wire's samples | Their mechanisms went. Equivocators are no longer barred. Nothing now aims at a far accomplice for a *public* seat |
| A repeated read need not give the same result; a resend with other values is refused; an old file reads a rekeyed one's writes | The behaviour changed on purpose, and is asserted |
| A cut power may undo a window of commits, not one; a compressed message may allocate 8 times as much | They follow the new bounds |
| `TestLineagesThatCrowdTheDirectory…` on cohorts of 4 | Sound. It still fails without the pin |
| The searching liar plays 400 seeds of agreement, not 600, and replays 2, not 10 | Looser, to pay for three more games |
| `hot-account` became `warm-account`, and `short-storm` went | The first peaks at 200 transfers a second, not 300, to match runs on real hosts. |
