# Testing the clients' latest fixes, and `mobile`

Commit b906154d ran unchanged, as real processes on a very busy machine, with 4 and 19 voters. No confirmed write was lost, and no answer was wrong.

## Finds

Each repeated, has a script, and passes with its trigger left out. The causes come from reading, and no fix was tried.

| Id | What happens | Takes | From the fix of | Shown |
|---|---|---|---|---|
| CL20 | Pages of `Changes` shrink to about three keys in every arc. A healthy, busy group's copy was not whole after 30 s, where abbee437 takes 0.8 | One arc is out, and 100 callers poll it through the same gateway | CL14 | 4 of 4. One caught up after 11 s |
| CL21 | `Sorted` of ten counters downloads every value that changes in their group. It fails, or never ends and fills the line. 3baa0ff9 takes 1 kB | A line that is slower than the group's writes. The endless call followed a brief cut | TX2 and CL14 | 2 of 2 |
| CL22 | A group's watch and `Changes` stay at one key a page, and never catch up with ten writes a second. 3baa0ff9 does | One cut, and a round trip of over a quarter of the timeout, such as 300 ms with 1 s | CL14, and the watch's older rule | 2 of 2 |

## What held

| Trial | Result |
|---|---|
| Three loads through `mobile`, one with members and one with 19 voters: 15,992 writes; 80 faults, of kills, pauses, cuts, lost answers, lost packets, crashes of phones and new secrets | 4,598 copies, 4,597 sorted pages and 27,172 watch events matched the writers' states. A planted loss of deletions was caught |
| 103 writes of unknown outcome in those loads, beside 893 commands that shared the writers' memory | The next read was final each time, also after a crash |
| E12, with 5,000 and 10,000 revoked keys, in gateways, a member's file and Chromium | The checkpoint was fetched and remembered. The link to a revoked peer closed after a minute. No cursor was reset, and receipts verified |
| FM2: a refused import, and then a larger quota or a new app | Nothing changed at first. Rights and balances were whole afterwards |
| FM3: own ids in a new ring, from Node with its `Date` 3,000 s slow to 200 s fast, and stepped | 72 calls were served, and each id applied once |
| FM4: 400 watchers, 150 ms away, after outages of 20 and 45 s | News within 9 s of the restart. An earlier run had 26 s once |
| `Sorted` of 12,000 keys in a full arc, with 4 to 240 deletions a second | Right pages, or `unavailable` after its resets, in 31 s |
| 24 watches through four kinds of outage of 190 s | All had news, and gets were served within 3 s |
| A member's gateway through 581 changes of secret, with up to 35% loss | Nothing was denied or unreadable |
| `mobile`'s peer started and stopped 61 times as a voter; its client opened and closed 150 times | No hang, and no goroutine or file was left |
| 136 odd scripts against `redis-server`; 26 odd inputs in TypeScript | Only refusals differed. Nothing was stored wrongly |

## Not reached

Liars, splits and recoveries under load, upgrades, rekeys, a session's renewal, HTTPS pages, real phones, and Redis under faults. The Redis gateway's code was read, with no find.
Delay came from a TCP proxy, so no delayed UDP was tried. Only Node had a wrong clock.

## Leads

- CK2 is wider than it says. With 4 voters at 2 Mbit/s, a list of 1.5 MB took 24 to 78 s to give its first state, and 6 to 19 MB.
- A sorted page can be empty, with a `next`, while the group has thousands of keys, if its first keys are being deleted. An app that takes the oldest key may think that there is none.
- At 35% loss with TCP refused, a busy key's watch was silent for over 20 s at a time, while gets were served.
- In TypeScript, options that are a promise are ignored, and with them a `min`. Options that are a string, a number or null give a write a plain `TypeError`.
- A client whose only seed is revoked says "4 of 4 voters answered, and 3 must sign".
- From reading: `markAsMembers` seals a member's delete again with the key's name. In a stale group that uses the secret which may have leaked, though OP19's fix leaves the name out.
- From reading: TypeScript's `join` makes a new instance for each call. With no storage it loses the id of a join of unknown outcome.

The lead about promises became [CL23](../bugs/CL23-options-that-were-a-promise-were-ignored.md). By a second reading, `markAsMembers` seals only an op that already has a name, so it adds none to such a delete.
