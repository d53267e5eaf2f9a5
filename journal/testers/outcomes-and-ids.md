# Checking request ids, quotas and restores

The programs were unchanged, and ran as separate processes on loopback, with cohorts of 4. They were from 7282472f to 6124f658, and from the release, 3baa0ff9.
To let 96 minutes pass, some rings ran under qemu-user and libfaketime, and then restarted on the true clock.

## Finds

Each was repeated, and passed without its trigger.

| Id | What happens | Takes |
|---|---|---|
| FI1 | Loans' records pile up. After 92 turnovers of its keys, an empty app used 239 kB of 1 MB. A restore of its own backup deleted keys and ended `full`. 0.4 does the same | Plain use |
| FI2 | `import --replace` does not count kept request ids. It deletes keys and ends `full` | Plain use |
| FI3 | A gateway that ran through the upgrade sends an own id that is not kept. A late resend applies twice | The upgrade |
| FI4 | A call applies after its resend was told `full`, in an app with members, or with two tags in `If-Match` | A pause of 70 s |
| FI5 | In a ring of one arc, a backup just over a lowered quota passes the check. It deletes keys and ends `full` | Plain use |

## What held

| Test | Size |
|---|---|
| Two upgrades with splits, kills and pauses. Transfers were resent by HTTP and commands of both releases | 8,145 ids, each with one outcome; 7,677 Redis scripts |
| Members' payments, resent by TypeScript, mobile, HTTP and both releases' commands, under faults | 10,848 ids; histories and balances matched |
| Own ids resent after 96 minutes, restarts and a split | 2,136, none applied again; the split kept usage exact |
| Scripts, `MULTI` and pipelines on long lists, against `redis-server` | 2,805 batches and 51 odd scripts; only refusals differed |
| Slow scripts on one key through two gateways, and mass loads, with pauses | 5,790 scripts; 420,000 commands |
| Exports while a token moved between keys | 3,293 of a group, and 271 whole; none lost or doubled a token |
| Large writes by up to four writers, at up to 70% of a quota | 236, none refused |
| Two recoveries, one with loss, under clients that remembered heights | None was shut out; 300 resends left the right total each time |

Of about 270 restores at 95 to 100% of a quota, about 20 failed. Those that were read ended `full`. All had several arcs, and a quota of 100 kB or a file exactly at the quota. They led to FI1.

## Not reached

Browsers, real phones, slow links, cuts of the network, liars, and cohorts of 19. The Go client ran only under the other fronts. No fix of these finds was checked.

## Leads

- Seen: a command of 0.4 that resends a kept id is told `ok`. Only the design page gives that limit.
- Seen: a write with an `Idempotency-Key` and `timeout=5m` waits out an outage of 60 s, and fails just as the ring returns. The HTTP page does not mention the 50 s.
- Seen: over HTTP, only the text tells a used id from a 504 that is worth retrying. An app that follows the manual retries for ever.
- Read: a member's first sending judges `LastingID` without its last arc, which may still have rules 6. It was true: [RU3](../bugs/RU3-a-last-arc-was-asked-to-keep-an-id.md).
