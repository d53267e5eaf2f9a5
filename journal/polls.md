# Polling the voters before a change

## The problem

A coordinator kept each voter's report for 24 s, and made a change once enough agreed. A voter that changed its mind had to withdraw its report.
Three bugs were withdrawals that failed: [the coordinator changed](bugs/R430-withdrawn-report-is-used.md), [the voter restarted](bugs/R472-report-outlasts-a-restart.md), or the two messages were reordered (R550).

| Option | Result |
|---|---|
| Withdraw at each start, keep reports on disk, or keep the one with the later time | each mends one case, and none a withdrawal that is lost |
| Let reports lapse within seconds | shortens the fault, and does not end it |
| **Take reports as hints, then poll** | mends all three, for one round trip a change |

## The design

When the hints would make a change, their holder sends each voter a `Poll`. Only the answers go into the block. An answer is an ordinary report that bears the poll's time,
so blocks and `Decide` are as they were. A poll closes when all fit voters have answered, or a super-majority have and a second has passed. It lapses after 6 s.

That deleted withdrawals, the list of who was told, the comparison with the last report, and the back-off from 2 to 20 s. Reports, polls and proofs have one lifetime.
A ready stranger is bound for 32 s, not 44.

## Costs

- A voter with a change in hand repeats its hint each second, and after a minute every 4 s.
- A lying coordinator can still use a signed report for 3 minutes, and can date its poll a minute ahead. Invitations therefore count for a minute longer.
