# Lying peers, statements, officers, tills and reservations

Tested while they were built, so the runs are of several commits after 68f048a2. The numbers are those of [the list of promises](promises-list.md).
All ran as separate processes, on three cores of a busy machine.

## Finds

All are fixed, and their scripts pass. TQ2 came from a run, and the others from reading the code.

| Id | What happened | `ringstress/run.sh` | Shown | Control |
|---|---|---|---|---|
| [TQ1](../bugs/TQ1-an-import-forgot-a-trim.md) | After a restore, a statement had a wrong opening and a report did not sum to 0, and neither said `trimmed` | `restoredbooks` | 2 of 2 | 0 of 2 |
| [TQ2](../bugs/TQ2-an-accounts-watch-had-no-hints.md) | An account's watch heard of a payment up to 20 s late | `club -beside statements` | 2 of 2 | a key's watch took 0.1 s |
| [TQ3](../bugs/TQ3-an-overtaken-import-came-back.md) | An overtaken import undid the later restore, and **deleted a saved write** | `takeover` | 2 of 2 | 0 of 1 |
| [TQ4](../bugs/TQ4-a-spare-brought-a-struck-pass-back.md) | A phone that had been shut out could pay again | `spares` | 9 of 33 races | 0 of 40 |
| [TQ5](../bugs/TQ5-a-restore-left-an-officer-her-links.md) | A removed officer joined by a link that she had kept | `spares` | 2 of 2 | 0 of 2 |
| [TQ6](../bugs/TQ6-failed-spares-filled-the-list.md) | Seven failed spares left no place for one | `spares` | 3 of 3 | 0 of 3 |

## Liars as real peers

[`experiments/lyingpeers/run.sh`](../../experiments/lyingpeers/run.sh) restarts f voters as liars, and pauses honest coordinators so that the role falls to them. The other peers and the apps are unchanged.
Besides the lab's lies, they pass old answers off as shared in seven ways, have another key's answer signed under a reader's shared nonce, put stubs for values, withhold values that a vote needs, and change one field of any message.

| `crowds -rounds liars` | Calls | Data and answers | Time |
|---|--:|---|---|
| 4 liars of 13, 2 Mbit/s, 120 calls a second, at 68f048a2 | 69,495 | held | not served: that load was too much before any lie |
| 6 of 19, 6 Mbit/s, 60 a second | 28,026 | held | held. While a liar led and starved shards or invented answers, most writes failed for 10 s |
| 3 of 10, 5 Mbit/s, 50 a second, with statements | 14,190 | held | held |

In all they sent about 16,700 old answers, 900 about another key, 2,100 stubbed entries and 30,000 changed messages, and were sent 154,000 shards. No honest peer or app crashed.
Few of their proposals had stubs, and the counts do not say how many of those a vote needed.
With `CONTROL=herd`, which weakens the apps' check of a shared answer, five checks broke. So those lies reach the apps, and the checker sees them.

## The other runs

| `ringstress/run.sh` | Faults | Cases | Result |
|---|--:|---|---|
| `club -beside statements`, and `handoffs` with it after the fixes | 116; 34 | 2,123 payments, 1,234 statements, 107 reports | held, but for TQ2 |
| `handoffs -beside reimports` | 216 | 21 restores; of 173 commands, 57 were killed and 31 ran out of `TMPDIR` | held |
| `handoffs -beside officers` | 115 | 117 steps; 4,616 tries by ended passes | held |
| `society` | | 880 steps, with 7 rekeys; 50,145 tries by ended passes | held |
| `handoffs -beside tills` | 34 | 686 units sold, 887 cheats refused, one restore | held |
| `blackouts -beside ttls,payments,big` | 196 | 6,480 calls | held |
| `pauses -rounds stalls`, after [PY1](../bugs/PY1-a-probes-yes-was-taken-for-a-vote.md) | 93 | 13,076 calls | held |
| `atonce`, from version 0.5 | 27 | 3,087 calls | held |
| `copiedhomes` | 91 | 4,211 calls | held |

A script that is not kept restored files of 10 and 16 MB among four peers of 50 MB, which another app kept full, in one arc and in four. A file of 70 MB was refused and changed nothing.
A killed restore finished after the holders had filled and restarted. Three things that it saw are within the manual's words, and may still surprise:

- Just after the refusal of a file that is too large, one that fits was refused too. 25 s later it was not.
- In one full arc, the fourth restore in two minutes stopped part way, to wait for request ids to lapse. The script did not wait for that.
- After six restores the peers stored 57 MB, since each arc has an overdraft.

## Which promises

| How far | Promises |
|---|---|
| Held with 19 voters, 6 of them lying | P2 to P4, P13, P32, P219, P235, P238 |
| Held on a smaller ring | P15, P153, P154, P156, P183, P244 to P247, P249 to P253, and P248's joining |
| By reading only | P254, P255, the rest of P248, and that PY1 has no kin |
| Not tried | the rest |

The largest gaps: a ring of the default size; liars among several arcs, or against the members' rules; a coordinator that lies in its shards; members' new calls by HTTP, in a browser or on `mobile`;
statements of version 0.5's histories; wrong clocks; and two restores that begin together. By reading, those can both stop with the app partly changed, and both say so.
`merge`, in `commit/run.go`, still gives zeros for an op that has no result. An error there would make any successor of PY1 loud.
