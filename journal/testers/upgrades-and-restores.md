# Testing upgrades and restores, at 52c64d7e

Unchanged programs of five releases ran as separate processes. No confirmed write was lost, and no key was read wrongly. But one race in an upgrade from 0.4 puts arcs out, and upgrading does not always bring them back.

## Finds

Each has a script, and its control passed.

| Id | What happens | Promise | Repeats |
|---|---|---|---|
| OP13 | An arc splits just as its voters of 0.4 leave. The halves get rules 7 but keep those voters, and stop. With two old voters of four, upgrading them mends it | P187 | 4 of 17 timed runs |
| OP14 | With three or four old voters, upgrading does not mend it, nor do restarts. `recover --accept-loss` refuses, and wants running voters written off | P187, P188 | 11 of 17 |
| OP15 | A peer with `--monthly-traffic` does not start if it is put back on 0.4, until `month.json` is deleted | P188 | 3 of 3 |
| OP12 | A backup is taken while a member is removed, and restored after it is invited again. Its account is listed, but denied until a reset | the list of members | 3 of 3 |

OP13's cause was read: a report's rules are those of the voters after a handoff, and a split uses them for the present voters.
A super-majority of 0.4 can do that alone, so OP14 needs its own fix. `upgradeRelease` looks for its note under the half, and 0.4 stored it under the parent. A build that looks there served again, 2 times of 2.

## What held

Twelve loaded rings were upgraded a peer at a time, with 4, 7 or 19 voters. Gateways of both releases ran throughout.
Five rings began on format 1, format 2 or rules 5. One went through every release, and in three some peers skipped 0.4.

| In those rings | Count |
|---|--:|
| Peers upgraded; put back | 95; 9 |
| Kills, pauses and cuts | 118 |
| Rounds of joining or leaving, some of them empty | 101 |
| Transactions across arcs, with ttls and collections, against a model | 50,424 |
| Members' payments, each once in both histories | 20,750 |
| Resends by either release, each with its first answer | 7,144 |
| Pages of watches, whose copies ended exact | 15,755 |
| Exports by either release that matched the record | 389 |
| Restores of an app with members, many after a killed import | 120 |

Two runs flagged 16 restores that withheld rights, as the manual says they should. The checker was wrong, and was mended.

| Other trial | Result |
|---|---|
| 38 random series of 130 steps: owners' commands by both releases, payments, rekeys, moves to another app, and restores, 66 of them killed | All matched a model of the manual. Two more showed OP12, which the model then allowed |
| Every peer killed as the rules rose, two to four put back on 0.4, then upgraded; 19 rings | Each exported all of its keys |
| OP14's steps with joins alone, and nobody leaving; 6 rings | All served |

## Not reached

Delay and slow lines, since the kernel has no `netem`. Power cuts, wrong clocks, TypeScript clients and old receipts. A recovery in mid-upgrade, and a restore into a full app with members. OP13 with 19 voters, and `write-off` after OP14.

## Leads

These are from reading, but for the last.

- OP13 should not need `leave`: any handoff that is due and removes all old voters will do.
- Reports that agree on rules 7, but not on who replaces an old voter, may raise the rules over it with no split.
- Rules 7 list expiries block by block, so an idle arc may still show PC4. It was true: [RU2](../bugs/RU2-an-idle-arc-kept-expired-keys-in-a-copy.md).
- An owner's command of 0.4 drops a member's shelved accounts. A later restore then takes them for closed.
- Some learners lingered in an ended epoch. That was not timed.
