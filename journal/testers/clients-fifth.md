# Testing sorted pages, HTTPS pages and Redis under faults

Commit 6bfa702f ran unchanged, as real processes on a very busy machine, with 4 and 19 voters. No confirmed write was lost. One wrong answer was found.

## Finds

Each repeated, has a script, and passes with its trigger left out. The causes come from reading, and no fix was tried.

| Id | What happens | Takes | At b906154d | Shown |
|---|---|---|---|---|
| CL24 | A sorted page shows half of a transaction: a group's own key, without the key that was written and deleted with it | A group that never had another key, and three writes that fall between the call's reads. No fault | No. CL21's fix caused it | 8 of 8, with timed writes. Never by chance |
| CL25 | An HTTPS page gets `unavailable` from a healthy arc for up to five minutes. R1061 mentions the cause, but the known issues lack it | A restart of that arc's voters, together or in turn, while doors to other arcs stay open | Yes | 4 of 6 with 4 voters, and 0 of 3 with 19 |
| CL26 | `Sorted` leaves out a key whose name cannot be unsealed, with no warning and no `unreadable` | A key that a lost app file sealed | Yes | 2 of 2, one of them at b906154d |

## What held

| Trial | Result |
|---|---|
| Four loads over HTTP, on values, counters, lists, collections and groups' own keys: 14,904 writes, half across arcs, and 63 faults. One had members and new secrets, one 19 voters, and one joins and two recoveries | 27,757 sorted pages were each of one instant within their call, and 4,793 copies were right. Each cursor was reset once, in the load with recoveries. A planted loss was caught |
| Three Redis loads, one with members and one with 19 voters: pipelines, `MULTI`, `WATCH` and scripts through 57 faults, with gateways killed and paused | 7,643 writes and 2,418 reads were strictly serializable, and pipelines kept their order. No `UNAVAILABLE` applied. The next read settled 165 unknown outcomes for good. A planted loss was caught |
| 2,399 writes from Node that were aborted, timed out, closed under or left alone, through 22 faults | Each applied at most once, and the next get, sorted page or page of changes was final |
| A rekey and its revocation under writes from both files | No refused write applied. The new file's writes and watch went on |
| CL23, with 35 odd kinds of options | Promises of any realm, strings, maps and arrays were refused. See the leads |
| An HTTPS page with 19 voters, through restarts of one arc and of every peer in turn | No get was out for over 70 s |

## Not reached

Liars, splits under load, upgrades, wrong clocks, a session's renewal, `mobile` and real phones. CL20's fix was only read.
Delay came from a TCP proxy. The HTTPS page was on loopback, with a policy that forbade plain WebSocket.

## Leads

- CL21's stated cost falls on a common call. The newest 20 keys of a group that gains ten a second take ten round trips, where b906154d takes four. At 300 ms that is 3.1 s against 1.2, and with a deadline of 3 s all 8 calls failed.
- CL22's stated cost is regular. At 1 Mbit/s, a download of changes lost a timeout after each eight pages of its best size. Beside b906154d, a watch fetched a quarter less in four minutes, and `Changes` a third more, in one run each.
- In both commits, that download's first pages of 2 MiB kept the line full for over two minutes, and gets of a small key failed. That is CK2 for pages of changes. The proxy's buffer may have made it worse.
- In TypeScript, options with no fields to list, such as `Headers`, an iterator or a bare proxy, still lose their guard. An arrow function, or a controller given as `signal`, gives a plain `TypeError`. `open` ignores options that are a promise or misspelt.
- `delete --group --prefix` passes over keys whose names cannot be unsealed, with no warning.
- In an arc that had been recovered once and had grown to 4 voters, `recover` wanted 3 survivors, where 2 had done before. That was not traced.
- From reading: two joins of one invitation in a page share the file that keeps the request id. The loser can erase the winner's, which matters if the winner's answer is lost.
- From reading: `ringcohort changes` always begins with its largest page and ends at its first error, so on a slow line it needs a longer `--timeout`.
