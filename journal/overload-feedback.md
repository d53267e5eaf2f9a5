# The feedback of overload

**The problem.** On 64 real hosts a hot arc lost its coordinator and failed for 37 s. After a cut it never came back.
In the simulator, an arc with no fibre did the same after a jump to 300 transfers a second, which it could carry if it got there slowly.
`experiments/knee -timeline` shows each second's goodput beside the load, and where the coordinator's bytes go.

## What kept it down

In each of these, delay made work and that work made delay.

| Loop | What breaks it |
|---|---|
| **A write that timed out was withdrawn. That held up its key's later calls, and waited its turn behind them.** This was the largest | Withdrawals have a lane of their own. Work that is already late yields to live work |
| A late request went to three voters, then to all. Each copy drew a redirect of 1.3 kB, with parity, ahead of proposals, which were left one packet in four | A redirect names one voter. A link that is behind sends no parity |
| Late clients looked the arc up again | A client whose voters answer looks nothing up, and a lookup's answer yields to proposals |
| Rounds of reads ignored the backlog, timed out and were repeated, and a resent read ran twice | A window of their own, turns for apps, one run for each read, and early refusal |
| A transfer's last vote could not be refused, and ran only to be called late | The probe that announces it is refused, and the less time a vote has left, the less it may queue |
| For 10 s after a term ended in complaints, silence was not timed. A second loss took 3.5 s | It is always timed, and the allowance doubles with each such term |
| A coordinator that paused never left a slow line | Under a heavy load, relief no longer waits for the pauses to end |
| One refusal throttled a client for 5 s | Only a backlog that stands for a second is refused |
| After a flood, standbys that lagged fetched from the coordinator | They stay with their feeders |

## The rule

`host.Window` lets as much be in flight as was lately done in one and a half times an idle round, plus a fixed slack.
It measures time and nothing else, so it is the same for an uplink, a processor or a disk. The rest waits where it can still be refused.
It replaced [rations](rations.md), the halving of late blocks and two fixed limits. The product still grew.

## Before and after

Simulated, one run each, with `knee -timeline`. "After" includes the work on an arc's capacity and on locks that was done beside this.

| Load | Other flags | Answered before | After |
|---|---|---|---|
| A jump to 300 transfers a second | `-kind account -cohort unlucky -settle 0s -step 3s -rates 1,300,300,300,50,50` | 14%, and it never recovers | All. The first of these changes alone gave 90% |
| 700 transfers a second, which is now within capacity | the same, with `-settle 3s -rates 100,700,700,700,100,100` | 12% | All |
| 600 puts a second, which is past it | `-kind put -cohort unlucky -settle 0s -step 3s -rates 1,600,600,600,50,50` | 45% | 74%. It saves 360 to 470 a second, and its median is normal about 2 s afterwards |
| 3,000 reads a second | `-kind read -devices 2000 -cohort unlucky -settle 0s -step 3s -rates 1,3000,3000,200,200` | About a tenth, by an older count | 76% |
| Two coordinators lost, at 150 a second | `-kind account -devices 64 -settle 6s -step 6s -losses 2 -rates 150,150,150,150` | 99.5%, p99 4.7 s | All, p99 1.6 s |
| A quarter of the time in pauses, three seeds | `-kind account -devices 64 -settle 6s -step 10s -paused 0.25 -pause 300ms -rates 150,150,150` | 99.7, 98.3 and 7.8% of writes | 99.9, **92.9** and 97.4% |
| The same | and `-cohort unlucky` | 14% | 76% |

On real processes that shared their cores, a ramp of which 86% had been answered had all 7,979 requests answered.
When a coordinator and the next in turn were both frozen, all were answered, but some waited 2.9 s.

## What it costs, and what is missed

- Beside a greedy app on real processes, a light app's p99 rose from 255 to 994 ms without rations. That is one run, on a starved machine, and wants repeating.
- With pauses an arc no longer stays down, but it is far from 99.9%, and one seed got worse.
- Losing a coordinator holds requests for about 0.85 s, and a second loss within 10 s for 1.25 s.
- In a flood of puts, many that are refused still end with an unknown outcome.
- At 150 writes a second, a coordinator that crawls on purpose can keep its role, and failed 6 to 10 s' worth of writes. One that censors failed 2 s' worth.
- In a cut, arcs without a quorum still change term every few seconds.

## What failed

| Tried | Result |
|---|---|
| Clients rest after a refusal | A liar could then silence a client by feigning overload |
| Blocks overlap only when half full | Half the throughput |
| A slack of a half or a third of the timeout | Worse than a quarter |
| A client that has not been refused may fill its whole timeout | A partial collapse |
| Relief from a slow line during pauses, at any load | 89% in place of 76% with no fibre, but a quiet arc on starved machines changed term in 17 runs of 40 |
| Every commit sizes the window | [OV1](bugs/OV1-a-window-grew-while-late.md) |
