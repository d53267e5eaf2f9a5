# Checking the promises from outside

Nine small scenarios overlap faults under every kind of request, and `ringlab sweep` runs them under many seeds. Most faults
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

## The last sweep

Seeds 50001 to 51112 ran on 1f6d5d1 in eight batches. No answer was wrong and no write was lost in 10,008 runs. Eight missed the
60 s bound, six of them in `audit-cuts`, and three bounced bytes. No run needed a later offer or split to settle in time.
[The totals and seeds](../docs/promises.md#the-sweep) are in the manual. Replays with added traces showed these causes, none yet mended.

| Seeds | What the trace showed | What might mend it, untried |
|---|---|---|
| 50484 | Voters' grudges differ. At least three of seven shunned each of two coordinators, and three complaints end a term. A complaint about a shunned coordinator waits for nothing, so the role moved over 200 times in the last 24 s. A grudge lasts 5 minutes or more | Since mended another way: see [grudges.md](grudges.md) |
| 50267, 50759 | The same complaints, but they ended after a few terms. The checker saw voters disagree in two samples running | The same |
| 50109, 50241 | `ask` forgets unanswered invitations only after 40 s. A coordinator that was cut off got the role back 34 s and 20 s after it last asked, and passed the candidate over for 30 s without asking again. The 45 s began after that | Forget them when the coordinator changes |
| 50463, 50928, 51035 | The role moved with the change not yet put to the voters, and the new coordinator's clock began at nothing. In 50463 an urgent change had first unseated a voter just as the cuts healed | Have voters keep the clock through a cut |
| 50153 | The coordinator invited the barred peer, which copied an arc again | |
| 50417, 50638 | Seen only in the logs: a peer copied an arc again 107 s, and half a second, after giving it up | |

The bound of two changes counts from the last fault. While faults went on, one key's voters changed five times in a real run of `audit-members`.

Removing the rest after restarts took out that rule's own assertion and its row of `BenchmarkDamping`, and loosened no other test.
The same commit lets a new coordinator act at once on a change that it had approved, and added no test for that.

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
