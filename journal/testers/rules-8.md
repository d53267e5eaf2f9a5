# The signer's word, the stop for rules 8, the beat and Redis resends

Tested on real processes, at several commits from 9e655344 on, beside version 0.5. The scripts are in `experiments/stop-and-start` and `experiments/redis-resends`.

## Finds

All came from reading the code. Each repeated. None is in the ring itself. All are fixed, and each script passed once at 396c8807.

| Id | What happened | How often | Control |
|---|---|---|---|
| TE1 | ioredis, 1 ms from its gateway, had an `INCR` applied twice. It was still waiting behind a `GET` at the hang-up | 3 of 6 | 0 of 6 on loopback, or with no timeout |
| TE2 | A resend on an open connection was read before the close, and applied twice | 20 of 400 | none was run; 0 of 200 after the fix |
| TE3 | A script that closed its sending side and read its reply had its next run refused | 3 of 6 | 0 of 6 if it closed at once |
| TE4 | One caller's key in an arc that was out failed all scripts that shared another key with it. V42's fix brought that | 397 of 493 | 0 of 1,106 without that caller; 29 of 403 before |
| TE5 | A member's `EXISTS` or `WATCH` of a busy key and one in another arc got `UNAVAILABLE`, and the owner's took two or three times as long. V45's fix brought that | 12 of 12 | 0 of 12 before, and `MGET` passed |
| TE6 | TE2 again after its fix, if the pipeline's write had been answered | 6 of 150 | 0 of 150 with 10 ms before the resend |

## What held

`trial.py` sends transfers with histories, most of them on one busy account, members' payments, ttls, adds and reads through four gateways.
It resends each write until it has an outcome. It checks that reads are linearizable, that audits balance, that a later resend gets the first outcome,
and every balance, history, counter and ttl at the end. With `--plant` it spoils its record, and then failed.

| Voters | Peers | Round trip, ms | Around the stop | Then |
|--:|--:|--:|---|---|
| 4 | 6 | 30 | all at once | faults |
| 4 | 6 + 5 | 30 | joins, 20 MB, one every 2 s | `raise`, faults |
| 4 | 4 + 6 | 30 | just after splits, one peer 40 s late | a wipe, faults |
| 4 | 4 + 5 | 80 | joins, with splits due | a wipe, faults |
| 7 | 9 | 30 | three never came, one every 2 s | faults |
| 7 | 9 | 30 | three never came, all at once | `recover --all` |
| 7 | 9 | 30 | all lost their witnesses, as in a reboot, and one never came | `--accept-outage`, faults |
| 19 | 21 | 30 | two peers 40 s late | faults |
| 4 | 4 + 4 | 30 | joins; at 139af65c | faults |
| 7 | 9 | 50 | no stop; at 139af65c | faults |
| 1 | 24 + 1 | 4 | no stop: a new ring with 275 MB, on peers of 650 MB | `raise`, and a split for room |

Most stops were kills, and many first starts of the new release were killed too. The faults were 57 kills, pauses, cuts and wipes, each with a coordinator among its victims.
That is 23,208 transfers, 4,607 payments, 12,295 adds and 16,451 answered reads, with nothing wrong.
One more run failed by its own fault: it gave its resends up before the recovery had ended. Another, with four voters and 290 MB, was ended for lack of disk.

By hand: an export, a device and a member's file of 0.5 work on this release. The old release refuses an opened home and leaves it whole. `raise` refuses lower and impossible numbers.

## Only read

No way was found to break these.

- **A lying signer or coordinator:** words across splits, in stored intents, in failures and in receipts. A word also puts an entry first in its app's own queue, but apps still take turns.
- **The probe's recent block,** `Sorted`'s shared names, the wait for another client's note, and scans that borrow their bytes.

## Not tried

Liars of any kind. Wrong clocks, power cuts, lost packets, phones and pages. Rings before 0.5. A trickle's rate, or a copy that takes minutes. A probe during a cut, by an idle client. `raise` with several stewards.
The runs did not count how many transfers went by a word. That takes 16 a second on the busy account, and the slower runs averaged less.
