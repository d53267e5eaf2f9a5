# The list of promises

Each row is one testable promise of the brief or the manual, with the page that makes it. The testers' accounts use these numbers, which never change.
† marks a row whose words have changed since version 0.4. The [known issues](../../docs/known-issues.md) have the exceptions.
The manual has since been shortened, so some thresholds now stand only in the journal, under "The rules in detail". Their rows still bind.
Figures are for 19 voters: 13 are a super-majority, and f is 6.

## The brief

| # | Promise | Source |
|---|---|---|
| P1 | A write counts as saved only once a super-majority of its key's cohort has durably stored it and signed it. | brief |
| P2 | Saved writes survive any crash, restart or handoff. | brief |
| P3 | Reads and transactions on one key are linearizable. | brief |
| P4 | A multi-key transaction commits in full or not at all. | brief |
| P5 | A peer that cannot reach a super-majority for a key refuses that key's writes and reads with a clear retryable error, and never serves them from a minority. | brief |
| P6 | After churn stops, every key settles on one cohort within 60 seconds. | brief |
| P7 | After churn stops, no item changes owners more than twice. | brief |
| P8 | Churn storm: when 2,000 of 40,000 peers leave in one minute, handoff traffic does not swamp writes. | brief, promises |
| P9 | Boundary thrash: peers whose capacity sits near a ring boundary do not move data back and forth. | brief, promises |
| P10 | False solo: neither 30% of the peers behind a partition, nor a restarted peer that sees only itself, takes itself for the whole network and coordinates keys alone. | brief, design/architecture |
| P11 | With no central server, any peer finds a key's peers and agrees on its coordinator, from positions on a hashed ring. | brief |
| P12 | Each peer picks how much of the ring it stores from its spare capacity and the ring's estimated size, and hands data over when that changes. | brief |

## Agreement and disks

| # | Promise | Source |
|---|---|---|
| P13 | While at most f voters (6 of 19) lie or have silently lost their latest state, in each cohort since the client's newest checkpoint, no answer is wrong or stale, no saved write is lost and no transaction is halved, whatever the clocks say. | threat-model |
| P14 | An arc serves while at most f voters lie or are absent, an honest public peer is near them and the network delivers; with 12 of 19 in reach it refuses, retryably. | threat-model, promises |
| P15 | A voter signs nothing before what it promises is on its disk, so a power cut of every voter loses no write that has a receipt. | design/agreement, promises |
| P16 | After every start, a voter signs no vote, timeout or read until 13 voters have answered and it has caught up with them. | design/agreement |
| P17 | A wiped peer never founds a ring, and its answers count towards no super-majority until 13 other voters have answered it. | design/agreement, promises |
| P18 | A peer whose log was cut or deleted, or whose home was copied or restored without `--moved`, notices at its next start and does not vote until it is brought up to date, but for the four listed cases. | design/disks |
| P19 | If all of an arc's homes are copied back from backups, the arc refuses until the stewards recover it. | design/agreement |
| P20† | With more than f old disks, the others wait for every holder that may have newer blocks, and catch up from it, or else the arc refuses; a holder that later meets a second history keeps its data, stops and warns. | design/agreement |
| P21† | A holder that lacks the height or the last certified block that a client has seen refuses that client, even one that has only read or has restarted. | design/agreement |
| P22 | A holder drops or replaces its data only once more than f voters show its last block in their past; otherwise only its owner's `rejoin` gives it up. | design/agreement |
| P23 | A cohort that is behind the newest checkpoint signs no read and no entry. | design/agreement |
| P24 | After a failed sync or other I/O, a peer sends no vote that waited for it, and exits with status 1. | design/disks |
| P25 | A damaged store moves to `data/data.damaged/` at the next start, displaces no earlier one, and is erased only after an hour or more, once the peer's arcs are current. | design/disks |
| P26 | A peer whose sync hangs casts no vote and is replaced as absent; after 10 s `status` says so and `/healthz` gives 503. | design/disks |
| P27 | A peer whose `data/` is another peer's, or links to a disk that is not mounted, refuses to start and changes nothing. | design/disks |
| P28 | In a cohort of 4 or more, a wrong or missing record is found by the daily scrub, or by one within 30 s of a read that shows it (at most one an hour), and is mended from other peers. | design/disks |
| P29 | A full disk or ring says `full`, loses nothing, and still serves reads, deletes and handoffs, also on btrfs, XFS, ZFS and under a disk quota. | design/disks, CHANGELOG |
| P30 | A coordinator that gives a timed entry no receipt within four timeouts and 4 s, and 8 s more for each MiB, is replaced, whatever else it does. | design/coordinators |
| P31 | A silent coordinator is seen as down within 4.5 s at an 80 ms round trip, and reads and listings do not wait for the next one. | design/overlay, design/clients-leg |
| P32† | No honest peer is blamed or crashes, under any fault or lie within the bound. One whose line loses most of what is sent to it may be barred for 15 minutes. | promises, threat-model |

## Placement and handoff

| # | Promise | Source |
|---|---|---|
| P33† | An arc's voters are the 19 eligible peers nearest its centre, with 7 seats kept for peers that accept connections, and up to 13 more stand by; a smaller ring uses every peer. | design/placement |
| P34 | Authority passes only by a handoff that a super-majority of the outgoing cohort signs, to the same arc or a half of it, in the same generation and the next epoch. | design/architecture, design/agreement |
| P35 | Sound voters give way to nearer peers only within a minute of churn, and at most twice. | design/placement |
| P36 | A voter that is back within 30 s keeps its seat, unless a fourth voter is lost or one retires meanwhile. | promises, design/placement |
| P37 | However long ago churn stopped, a ready peer takes a seat that is empty, or whose voter is absent, leaving, barred or out of room. | design/placement |
| P38 | A cohort changes only once a super-majority of the next voters have shown within 5 s that they can vote, or enough entrants have to make up for those that go. | design/placement |
| P40 | Up to f liars cannot gain seats that their positions do not give them, unseat live voters, keep a dead one seated or block a handoff. | design/placement, promises |
| P41 | A peer that loses its seat keeps its data, and one that is leaving stays up, until it sees a later cohort commit without it. | design/agreement |
| P42† | A copy needs more than f voters' signatures on one manifest or its beginning, a bucket is written only if its hash, size and range match, and only the whole manifest ends a copy. | design/copies |
| P43 | A copy resumes after a crash, moves little more than what differs, and ends over any link of 80 kbit/s, whatever lying holders do. | design/copies, promises |
| P44 | A holder that replaces its copy keeps the old one until the new one is verified and on its disk, through a crash at any stage. | design/copies |
| P45 | Swinging budgets move nothing: reach grows only after 1.6 times as much was affordable for a dwell of 5 minutes or more (or 1.15 times for 12 dwells), and a shed arc comes back only when a voter is lost. | design/placement |
| P46 | A peer declines an arc that would take it over 80% of its budget, sheds over 90%, and signs that it has no room over 95%; with f + 1 such voters, writes that grow the arc get `full`. | design/placement |
| P47† | An arc splits when it spans over 77 peers, has over 8 GiB, or is too large for the peers around it, and both halves keep its members at first. | design/placement |
| P48 | A peer that has lost 15% of its contacts takes that for a cut for up to an hour and keeps its reach, and a drop of over 12% in the size estimate is ignored for 75 minutes. | design/placement, design/overlay |
| P49 | A restarted peer needs no joining address, and lost neighbours are called for 7 days, at most about 2 minutes apart, so a cut heals by itself. | design/overlay |

## Transactions, retries and request ids

| # | Promise | Source |
|---|---|---|
| P50 | All reads and transactions, in one arc or several, are strictly serializable, and checks are judged before any op. | design/transactions |
| P51 | A failed check, a passed `min` or `max`, or a 64-bit overflow is `check_failed` and changes nothing, however concurrent adds end. | design/transactions |
| P52 | A key keeps its kind until it is deleted, and any op but `get` and `delete` of another kind is `invalid`. | design/transactions |
| P53 | Versions and item ids never repeat, even after a delete or a recovery. | design/transactions, stewards/recovery |
| P54 | A write that repeats its request id within an hour, by any route, gets the first outcome, a failed check included, and is not applied again; `full` and `too_large` are not remembered. | design/transactions |
| P55† | A request id applies at most once, however late it is resent and whatever the clocks say, whether a client drew it or the app made it up; once its outcome is forgotten a resend gets `ErrIDExpired`. | apps/go-client, design/transactions |
| P56 | An id that is reused for other checks, keys, amounts or values is `invalid` if the two requests share a position, and nothing of the second applies. | design/transactions |
| P57† | A write that ends `unavailable` changed nothing and never will; any write that may still apply, through an earlier sending too, ends `outcome_unknown` with its id. | design/transactions |
| P58† | After `outcome_unknown`, the same client's next read, listing, scan or write of those keys is final, as is that of the next client that shares its memory, even after a crash. | apps/go-client |
| P59 | For any other client, a write of unknown outcome can land only until its arc has been serving for a minute. | apps/go-client |
| P60† | A write that may be a resend and finds no room ends `outcome_unknown`, with the reason `full` or `too_large`; only a first sending is told `full`. | apps/go-client |
| P61 | A dead client's transaction ends whole and frees its keys, by the coordinator after 1.5 to 5 s or by other voters from 20 s, while all its arcs have a super-majority. | design/transactions |
| P62 | A transaction whose signer's card has expired or been revoked keeps its keys locked for at most a minute. | design/transactions |
| P63† | If an arc goes out, a transaction's keys in the others are free within 2 s, unless the last arc had its word, its sender is cut off too, or it has no hash locks. | design/transactions |
| P64 | Names to 1 KiB, values and items to 1 MiB, and transactions to 128 keys, 512 ops, 512 checks, 4 MiB written and 4 MiB read from each arc work; more is `too_large` and changes nothing. | apps/limits |
| P65 | All that an app stores counts against its quota, with an overdraft of at most 8 MiB in each arc; past it, writes get `full`. | design/transactions, threat-model |
| P66 | A read in one arc, or a request that frees more than it stores, is always served, over a quota or in a full arc. | design/transactions |
| P67 | Loans add nothing to a quota and let one list use about four fifths of it, and a write whose lender is silent is `unavailable`, not `full`. | design/transactions |
| P68 | An overloaded arc refuses new work early and retryably, and the overload ends within 10 s of its cause. | promises, design/clients-leg |
| P69 | One app's flood neither starves another app nor deposes the coordinator. | promises, design/transactions |
| P70 | In a cut of 30%, a client's retries stay bounded, do not overload the live arcs, and still get past a dead coordinator. | promises, design/clients-leg |

## Lists, collections, expiry, groups and watches

| # | Promise | Source |
|---|---|---|
| P71 | A list keeps its items in the order of their transactions, with ids that only grow, and an op on a missing item is `check_failed`. | apps/collections, design/transactions |
| P72 | `Get` gives a long list as it was at one version, even while it grows, and starts over at most five times if it is edited. | apps/go-client |
| P73 | A group, list or collection holds up to 256 MiB, and a page up to 1,000 items or keys, or about 2 MiB. | apps/limits |
| P74 | `keep` N leaves a list's newest N items, `trim` drops items up to and including an id, and a page is oldest first, with `more` if the items go on. | apps/collections, design/transactions |
| P75 | Inserts never conflict, and each entry gets an id above all earlier ones, so a cursor never misses one that commits late. | apps/collections |
| P76 | A read of a collection has every entry that was acknowledged before it began, and none that is uncommitted. | apps/collections |
| P77 | A get of a collection with other keys is strictly serializable, so a balance matches its history. | apps/collections |
| P78 | A collection's trim drops only what its caller could have seen: an id that is yet to be given is `check_failed`, unless the version is checked. | apps/collections |
| P79 | A key of any kind can have a ttl of 1 ms to 10 years, counted from the arc's vote, which neither the client's clock nor a resend changes. | apps/expiry |
| P80 | An expiry is a delete that is ordered with every read and transaction and that watches see, and no restart, clock or import brings the key back. | apps/expiry |
| P81 | With true clocks a key expires on time, and with up to f liars at most 5 s early and at most 12 minutes late; clocks that merely disagree make it no earlier. | apps/expiry |
| P82 | A put clears an expiry unless it gives or keeps one, `Update` keeps it, and an add, append or insert sets one only if it creates the key. | apps/expiry |
| P83 | An expiring key outlasts a transaction that has locked it or a snapshot's hold, and its room is then free within seconds. | apps/expiry |
| P84 | Each page of keys is of one instant, a key that exists throughout a scan appears exactly once, and a scan's cursor stays good for ever in any client of the app. | apps/go-client |
| P85 | After a page of changes without `more`, the reader's copy is the group at one instant. | apps/groups |
| P86 | A cursor of changes outlives restarts, handoffs and splits, and gives `reset` if it is too old (10,000 deletions, 7 days) or predates a recovery. | apps/groups |
| P87† | `Sorted` gives a group of up to 100,000 keys in the order of their bytes, and each page is of one instant. | apps/groups |
| P88 | `DeleteGroup` deletes only the group's keys with the prefix, works in a full app, and says how many it deleted even with an error. | apps/groups |
| P89 | `Usage` names every silent arc in `missing_arcs`, and the command then exits 75. | apps/groups |
| P90 | A watch of a key or group gives only proved states, never goes back, follows handoffs and waits out an unavailable arc. | promises |
| P91 | A watch has news within 30 s even if both of its voters fail or lie, and an idle one costs under 10 MB a day. | apps/go-client |

## Members and payments

| # | Promise | Source |
|---|---|---|
| P92† | Voters hold a member to its right in each group (`read`, `post`, `buy` or `write`); anything else is `denied` and changes nothing. | apps/members |
| P93 | A member with `post` can change or remove only what it wrote, and each value and item has its true writer as `author`. | apps/members |
| P94 | Past the budget of a grant or account, 10 MB by default, a member's writes are `full`. | apps/members |
| P95 | A currency's balances always sum to 0, unless the owner alters them or an import is unfinished. | apps/members |
| P96 | `pay` moves only a positive amount, and is `check_failed` if the payer would pass its credit limit or the payee has no account. | apps/members |
| P97 | Each payment has an entry in both histories, and only the two members and the owner can read its note of up to 1 KiB. | apps/members |
| P98 | `CloseAccount` fails its check unless the balance is 0. | Go reference |
| P99 | An invitation works once, within 7 days by default, and a used or expired one is `not_found`. | apps/members |
| P100 | `remove` ends a member's rights, changes its groups' secrets and keeps its balances; `reset` shuts the old pass out; either can be run again if interrupted. | apps/members |
| P101 | An import refuses a currency that does not sum to 0, and lets nobody back in: members keep only the rights that they have both now and in the file. | apps/members |

## Go client, command line and mobile

| # | Promise | Source |
|---|---|---|
| P102 | The client checks a super-majority's signatures on every answer, "not found" included, and is safe for concurrent use. | apps/go-client |
| P103 | A call ends by its context's deadline, or else in 5 s by default, and a write that is cancelled once it has begun gives `ErrOutcomeUnknown` with its id. | apps/go-client |
| P104 | `Connect` works while the ring is away, and `Close` fails requests under way as if cancelled, after waiting at most a second for keys to unlock. | Go reference |
| P105 | A stale, damaged, shared or unwritable `Remember` file fails no request and misleads no client, and it holds no secrets. | promises |
| P106 | `Transfer` moves a positive amount between two existing counters, all or nothing, with `Min` (0 by default) on the payer and `Max` on the payee. | apps/go-client |
| P107 | `Update` writes only if the version that it read still holds, and `AbsentSince` fails if the key was made and deleted since the mark. | apps/go-client |
| P108 | Past 65,536 transactions or 512 MiB under way, a client gives `ErrUnavailable`. | apps/go-client |
| P109† | A first contact takes 3 round trips to read, and 4 or 5 to write. | promises, design/overlay |
| P110† | A write's receipt verifies offline against the charter, and proves every part of it whoever signed; an altered one or another app's is refused, and one of a resend or of retired keys is marked. | apps/go-client, promises |
| P111 | Commands on keys exit 3 for `not_found`, 4 for `check_failed`, 75 for `unavailable`, 76 for `outcome_unknown` with the id to retry, and 1 for the other codes. | apps/cli |
| P112 | If the file for `--receipt` cannot be made, nothing is sent; if saving fails after the write, the receipt goes to standard error and the status is 0. | apps/cli |
| P113 | A guard such as `--min`, `--if-version` or `--request-id` is refused if it is empty or given twice, and numbers are decimal even with a leading zero. | apps/cli |
| P114 | A file that a command writes appears whole or not at all, and never replaces secret keys; an export or receipt never replaces a card, a charter or settings. | apps/cli |
| P115 | A `mobile` client's errors begin with their code, and a `Transact` or `Pay` that is retried with a drawn id applies at most once. | apps/mobile |
| P116 | If a phone's store fails, only the peer stops, `Status` returns the error, and the peer can be started again; after `Stop`, `Status` gives an error. | design/disks |
| P117 | A `Watcher`'s calls come one at a time, `Failed` is the last, and a `Watcher` may call `Stop` without hanging. | Go reference |

## HTTP

| # | Promise | Source |
|---|---|---|
| P118 | HTTP, Redis and the npm package give the Go client's guarantees. | promises |
| P119 | Without the token, a gateway serves only the status page's three files, which hold no data; it listens on 127.0.0.1 by default. | volunteers/status-page, apps/http-api |
| P120 | A write that repeats an `Idempotency-Key` within an hour, on any gateway, gets the first outcome, and one from `POST /v1/request-ids` never applies twice. | apps/http-api |
| P121 | A write with `If-Match` (up to 32 tags; a weak one matches nothing), `If-None-Match: *` or a digest applies only if that holds. | apps/http-api |
| P122 | A write with a guard that cannot be honoured gets 400: `Content-Range`, `Range`, `Content-Encoding`, a lone `If-Unmodified-Since`, an empty or repeated `Idempotency-Key`, or a body on a `DELETE`. | apps/http-api |
| P123 | A key is the rest of the path, decoded once and never cleaned, and an unknown or repeated query parameter is an error. | apps/http-api |
| P124 | In JSON, amounts are exact 64-bit integers, bytes that are not UTF-8 come back whole in base64, and an unknown, repeated, misplaced or `null` field is an error that names it. | apps/http-api |
| P125 | 412 and 503 changed nothing, 503 has `Retry-After`, 504 has the `request_id` to retry with, and an HTTP/1.0 write with no length gets 411. | apps/http-api |
| P126 | A whole request runs until its timeout, of at most 10 minutes, even if its caller goes, and a caller that pauses for a minute is dropped. | apps/http-api |
| P127 | A watch's first event is the present state unless `Last-Event-ID` names it, a comment comes every 15 s, and a `problem` event ends the stream. | apps/http-api |

## Redis

| # | Promise | Source |
|---|---|---|
| P128 | Each command on named keys, each script and each `MULTI` … `EXEC` is one strictly serializable transaction, durable before it is answered. | apps/redis |
| P129 | The listed commands reply as Redis does in RESP2 and RESP3, but for the listed differences; they need the token as password, and any other is `ERR unknown command`. | apps/redis |
| P130 | `EXEC` runs nothing and replies null if a watched key was changed, or made and deleted again, or if the `WATCH` failed. | apps/redis, CHANGELOG |
| P131 | A command or `EXEC` covers at most 128 keys, 4 MiB and 512 steps; a reply past 64 MiB is `TOO_LARGE` and changes nothing, and a bad key or value gives `EXECABORT`. | apps/redis |
| P132 | `UNAVAILABLE` changed nothing, and after `OUTCOME_UNKNOWN` the next read through the same gateway shows for good whether the write applied. | apps/redis |
| P133 | A script may use only its `KEYS`, has 64 KiB and 100 ms, and changes nothing if it fails. | apps/redis |
| P134 | `FLUSHDB` works only with `gateway --allow-flush`. | apps/redis |
| P135 | In a pipeline, writes that arrived behind one of unknown outcome get `UNAVAILABLE`, so none overtakes it. | apps/redis |
| P136 | Up to 64 MiB of commands may wait, a client that takes no replies for a minute is dropped, and a gateway that stops answers what it has begun. | apps/redis |

## Browsers, doors, relays and port mapping

| # | Promise | Source |
|---|---|---|
| P137 | A page seals values and checks every proof itself, and trusts its door with neither the proof nor the write. | apps/browser |
| P138 | A write under a saved `newRequestId()` applies once, however many tabs close or resend it. | apps/browser |
| P139 | Counters are `bigint`s, bytes come back whole, calls obey `timeoutMs` and `signal`, and any failure is a `RingcohortError` with its `code` and `requestId`. | apps/browser |
| P140 | Every public peer is a door at its usual port, by WebTransport or else WebSocket; an HTTPS page needs WebTransport, UDP and a clock within three days. | apps/browser |
| P141 | A peer that others cannot reach still stores and votes, and an arc serves from behind NAT through relays. | volunteers/running-a-peer, promises |
| P142 | A relay can neither read nor forge packets, never joins two clients, and gives each card at most 2 MB/s; a failing one is left for the next. | design/links |
| P143 | TCP carries whatever UDP cannot, where UDP is blocked or loses large packets. | design/links |
| P144 | A peer asks its router for a port only once it has met a peer at an internet address, and never with `--no-port-mapping`, `--phone` or `--dial-out-only`. | design/links, CHANGELOG |
| P145 | A peer renews its 10-minute mapping every minute, follows a new outside address, and removes the mapping when it stops cleanly. | design/links |
| P146 | A peer is public only once another has connected to it, but for founders and the listed cases, and is refuted only if over two thirds of those asked, three at least, deny it. | design/overlay |

## Backups

| # | Promise | Source |
|---|---|---|
| P147 | An export without `--live` is the app at one instant and misses no key, so it conserves money, or else it fails and writes nothing. | apps/backups, promises |
| P148 | A snapshot holds back only its own app's writes, for at most 30 s if its reader dies, and its pin ends within 90 minutes. | design/snapshots |
| P149 | A file from `device --backup` can export an app in use, and cannot write. | apps/backups |
| P150 | `export --out` replaces the file only when it has finished, refuses while another export to it runs, and if interrupted leaves only a sealed `FILE.partial`. | apps/backups |
| P151 | An export fails and writes nothing if its app file can read no key or lacks a newer secret; it leaves out a spoilt key or item, with a warning. | apps/backups |
| P152 | A partial export says in its first line what it lacks, keeps a whole export in its way as `FILE.whole`, and is refused by `import --replace`. | apps/backups |
| P153 | An import checks the whole file first, and writes nothing if it has a bad line, or was cut short or changed, unless `--edited` is given. | apps/backups |
| P154 | An import replaces keys only with `--overwrite` or `--replace`, and deletes only with `--replace`, after which the app is exactly the backup. | apps/backups |
| P155 | `import --replace` changes nothing if the app has unreadable keys, unless `--unreadable` is given. | apps/backups |
| P156 | An interrupted import resumes from any point, and exits 76 if it changed anything; its late writes land within a minute of serving, and only on keys that are as it read them. | apps/backups |
| P157 | A backup fits the quota that it was made under. | CHANGELOG |

## Stewards

| # | Promise | Source |
|---|---|---|
| P158 | The ring runs while every steward is away. | stewards/founding |
| P159 | `sign` and `found` refuse a charter whose cohorts do not follow from the founders' positions, a steward signs one charter for a ring, and `found` works once in a home. | stewards/founding |
| P160 | `admit` refuses a revoked key, refuses a new key for an existing app without `--replace-key`, and never lowers a quota. | stewards/admitting, apps/app-keys |
| P161 | `quota` binds all of an app's cards and running programs within 80 s of reaching an arc, and an app that is over it can still read and delete. | stewards/admitting |
| P162 | `checkpoint` anchors only arcs that prove that they serve, oldest first, and resumes if it is run again within two days; its draft lapses after ten days. | stewards/checkpoints |
| P163 | A checkpoint's command succeeds only once over a third of some arc's voters, or all that accept connections, have stored it, in both halves of the ring if it revokes a key. | stewards/checkpoints |
| P164 | No `checkpoint`, `sign`, `revoke` or `recover` puts an arc out of clients' reach, and `--reanchor` brings back one that an earlier checkpoint did. | CHANGELOG, stewards/checkpoints |
| P165 | A checkpoint ends a running client's or peer's trust in every cohort whose path lacks the one that it names. | design/agreement, CHANGELOG |
| P166 | A revocation is never undone: when checkpoints miss each other, a key, cohort or steward that either withdrew stays withdrawn. | stewards/checkpoints |
| P167 | Once it meets a peer that knows, a revoked peer loses its links and seats and stops voting, and a revoked app or device gets `denied`. | stewards/checkpoints, promises |
| P168 | A change of council outlasts every checkpoint that missed it. | stewards/checkpoints |
| P169 | `revoke` refuses to leave an arc without a super-majority that can vote, unless `--accept-outage` is given. | stewards/checkpoints |
| P170 | A steward who is left out of the council loses her root and admission keys, and her known cards live on. | stewards/checkpoints |
| P171 | Commands on one steward's directory take turns, and none replaces a file of another kind. | stewards/checkpoints |
| P172 | An arc whose voters only lost power or their network, for under 12 hours, comes back by itself. | stewards/recovery |
| P173 | After 12 hours with no super-majority, a voter votes again only once it hears from 13 voters of whom 7 still vote, from all holders, or of a checkpoint under 12 hours old. | stewards/recovery |
| P174† | `recover`, with `--all` too, keeps every saved write if at least 10 voters survive and at most s - 7 of those s lie. | stewards/recovery, promises |
| P175† | `recover` refuses and halts nobody if the arc serves, if a holder of a later cohort answers, or if fewer than 10 voters survive and loss is not accepted. | stewards/recovery |
| P176 | Without `--accept-loss`, more than half of the council must sign a recovery, so one arc is not recovered on both sides of a cut. | stewards/recovery |
| P177 | A halted survivor never votes in that generation again, and an order alone halts nobody without a fresh cue from a steward's root key. | stewards/recovery |
| P178 | A recovered arc remembers request ids, and finishes the transactions that span arcs. | stewards/recovery |
| P179† | `recover --accept-loss` refuses until 10 of 19 voters have halted or are revoked, and `write-off` refuses a voter that answers or whose arc serves. | stewards/recovery |
| P180 | If an arc is recovered twice, only one side serves once they meet, and the other's holders keep their data, stop and warn. | stewards/recovery |
| P181 | `health` lists every arc that is at risk, out or silent, by one holder's word, and exits 75 if one is out or silent. | stewards/health |

## Upgrades and stored formats

| # | Promise | Source |
|---|---|---|
| P182 | Every release opens the data, receipts, app files, devices and exports of all before it. | stewards/upgrading, design/formats |
| P183† | After the stop to upgrade from any version up to 0.5, each arc serves a few seconds after 13 of its voters run this release, and no order of steps loses anything. | stewards/upgrading |
| P184† | Blocks that were certified under rules 3 to 7 commit with their old results. | design/formats |
| P185 | A write that is resent across the upgrade gets its first result or `outcome_unknown`, and never another refusal. | CHANGELOG, design/transactions |
| P186 | An old release refuses an upgraded home and says so, and two ends with different protocols say which is too old and serve nothing. | stewards/upgrading, design/formats |
| P189 | A mistyped app file from 0.1 or 0.2 neither calls sound keys absent nor gets a checksum, if the original has written and it has not. | CHANGELOG, apps/app-keys |

## Volunteers

| # | Promise | Source |
|---|---|---|
| P190 | Two `setup` commands, with a steward's card between them, make a home and start a peer, and the peer remembers its flags. | volunteers/running-a-peer |
| P191 | A peer may be stopped at any time, and on SIGTERM or Ctrl-C it stops after at most 2 s of passing on its turns. | volunteers/running-a-peer |
| P192 | `leave` hands every arc over before it stops the peer, goes on if it is interrupted, and waits until the rest can serve without it. | volunteers/running-a-peer, CHANGELOG |
| P193 | A peer stores within `--capacity`, by default a quarter of the free space up to 20 GB, or 2 GB on a phone; a size with a comma, or from 1 to 999 with no unit, is refused. | volunteers/running-a-peer, volunteers/phones |
| P194 | `--monthly-traffic` binds: a peer on course to pass it offers less, and at 90% nothing, though it still serves arcs that nobody takes over. | volunteers/running-a-peer, promises |
| P195 | A metered peer hands its arcs over, takes no others and relays nothing, until that is undone. | volunteers/phones, volunteers/running-a-peer |
| P196 | A peer sends copies no faster than `--upload-limit`, which is 200 kB/s on a phone. | volunteers/running-a-peer, volunteers/phones |
| P197 | Under limits of 1 GB and 1,024 files, a peer keeps running and stays within 700 MB resident. | design/links, volunteers/running-a-peer |
| P198 | A peer whose `data/` is lost or damaged copies its arcs again when it is started, with no backup. | volunteers/bad-disks |
| P199 | A second process cannot run on one home, and `--moved` counts only once. | volunteers/running-a-peer |
| P200 | `status` shows the peer's arcs, roles and copies, whether others can reach it, and each warning with what to do. | volunteers/running-a-peer |
| P201 | `/healthz` gives 503 while the disk hangs, or the peer is behind in an arc where it votes, or cannot reach enough of that arc's voters. | volunteers/running-a-peer |
| P202 | The status page proves arcs and cohorts by signatures, calls an arc out when under 13 voters are up, and shows all that holders say as text. | volunteers/status-page |

## Security

| # | Promise | Source |
|---|---|---|
| P203 | Holders, stewards and relays cannot read key names, group names, request ids, values or items, and a sealed value opens only for its own app and key. | threat-model, apps/go-client |
| P204 | No app can read or write another app's keys, and voters hold a device to its card's groups, rights and expiry. | promises, apps/go-client |
| P205 | Only an arc's members, its former members of the last 30 days and invited peers are given its data. | design/copies |
| P206 | A mistyped or damaged app file with a checksum is refused, and `App.Save` writes it for its owner alone, never over secrets that it lacks. | apps/app-keys, apps/go-client |
| P207 | Commands refuse to write a secret where every user could read it, and a peer does not start there. | design/disks, CHANGELOG |
| P208 | Only a home's owner can run `status`, `capacity`, `leave` or `rejoin`, on loopback and with the home's token. | volunteers/running-a-peer |
| P209 | After a `rekey` the app keeps its id and data; once the old key is revoked, its devices are too, and nothing more is sealed with the leaked secret. | apps/app-keys |
| P210 | `accept` refuses a rekeyed file that lacks the secret of one accepted earlier, unless `--other-file-lost` is given. | apps/app-keys |
| P211 | A device that stores junk can neither forge a name in a listing nor break listings, gets of lists or exports. | apps/backups, CHANGELOG |
| P212 | A deleted or overwritten value leaves the files of every honest peer that stays connected within 16 hours, even in an idle arc, but for the listed delays. | apps/app-keys |
| P213 | What a captured arc signs counts for that arc alone: it cannot hand over, overwrite or hide another arc's data, or crash its peers and clients, and its values stay sealed. | threat-model, CHANGELOG |
| P214 | A captured arc with no app's key takes no more of a holder's room than an honest one could. | threat-model, design/placement |
| P215 | Packets cannot be read or changed, a replayed one is not run, and a false, borrowed, expired or revoked card opens no link. | design/links |
| P216† | An address, at a door too, gets no more bytes than came from it until it echoes a random number, and a forged packet cannot end a link. | design/links |
| P217 | A dial-back goes only to the host that asked for it, once in 5 s for each card, or four at once. | design/links |
| P218 | No card can exhaust a peer with packets, connections, queries, waiting writes or costly messages; a message has at most 12 MiB and expands at most eightfold. | design/costs, CHANGELOG |
| P219† | A liar that carries shards or replies, or a false word about addresses, liveness or size, costs only time and changes no answer. | design/overlay, design/agreement |

## New since version 0.4

| # | Promise | Source |
|---|---|---|
| P220 | An honest signer's write is whole or nothing wherever it dies. A false word applies or shows only a part that its signer may write in full, and gets no receipt; no word counts for members' writes, loans, pins or accounts. | design/transactions |
| P221 | A write across arcs is signed only once each of them has committed a block in the last 10 s, unless its client is being answered and can take the attempt back. | design/transactions |
| P222 | Up to f liars cannot stretch an arc's beat past what its middle honest voter takes. | design/agreement |
| P223 | A write that cannot be noted on disk first is `unavailable`. | CHANGELOG |
| P224 | A Redis write that a library resends to the same gateway after its own timeout is not applied twice. | apps/redis |
| P225 | Callers' data takes at most an eighth of a gateway's memory, and callers never take the files that it needs. | CHANGELOG |
| P226 | A removed member's name is given out again only with `returning`. | apps/members |
| P227 | A copy that no seat waits for does not slow writes, but for the first of an arc that has lost every standby. | design/copies |
| P228 | `raise` gives a running ring more standbys or wider arcs, and lowers neither. | stewards/checkpoints |
| P229 | `revoke` exits 0 only once a super-majority of every arc has the revocation. | threat-model |
| P230 | A peer whose clock is over 5 minutes out warns, is relieved and takes no seat. | design/placement |
| P231 | `health` names the busiest and slowest arcs, and what slows them, at the coordinator or at the other voters. | stewards/health |
| P232 | No peer votes without a whole copy, so an arc serves once a super-majority of its seated voters are back. | design/placement |
| P233 | A ring that is short of CPU takes no slow peer for dead, and sends no more for being slow. | promises |
| P234 | A carrier can only delay, and lying carriers cost no more than having none, but for a few late rounds. | design/carriers |
| P235 | An answer that several readers share is fresh for each, and each is judged by its own card. | design/carriers |
| P236 | No entry can forge a proof, a time or an answer, or read more than its client signed, and that only for a minute. | design/entries |
| P237 | An entry spends at most half of its uplink on first contacts, and a quarter on one app's. A lying poster takes one place in the table, and a stale post costs a round trip. | design/entries |
| P238 | A vote whose values are withheld from a block ends as the whole one would, and no stub is ever stored as a value. | design/transactions |
| P239 | Chores take at most a quarter of an arc's time while it has writes. | design/transactions |
| P240 | A local copy's read is the group at one instant, with its queued writes on top, and has every write saved before its `AsOf`. | apps/local |
| P241 | A queued write applies exactly once, in order and however late, or becomes a clash, whichever of its processes is killed. | apps/local |
| P242 | A queued put, delete, replace, expire or persist clashes if its key has changed since the copy showed it. | apps/local |
| P243 | A removed member's copy gets nothing new, and a copy's file shows no name or value. | apps/local |
| P244 | Both entries of a payment have one id and one time, whatever its payer signs, and a backup keeps them. | apps/members |
| P245 | A statement has every payment that is dated in its period, and its balances add up, or else it says `trimmed`. A period is final 6 minutes after it ends. | apps/members |
| P246 | A report sums to 0 at any cut-off, under load, unless a history has been trimmed or an account closed since. | apps/members |
| P247 | An account's watch misses no payment after its cursor, and is as prompt as a key's. | apps/members |
| P248 | With the owner away, a newcomer joins by an officer's link. No officer keeps a pass of hers, spends her money or raises a right, and no device or export opens such a link. | apps/members |
| P249 | Once `take-over` returns, every junior pass is denied in every group, through later grants and restores. No junior can shut a senior out, or hold it up. | apps/members |
| P250 | A suspended member is denied until the owner resets it. A reset or removal ends all spares, and the end of an office voids the unused links. | apps/members |
| P251 | A till gains its price for each new key and each unit that is drawn, or nothing happens. A buyer changes only its own keys, and cannot read the takings. | apps/members |
| P252 | `import --replace` ends `full` only if it has changed nothing, however the holders fill meanwhile, and so does its rerun within a day. | apps/backups |
| P253 | Once a `--replace` has checked its file, any other that had got so far stops for good. | apps/backups |
| P254 | A reservation takes none of a running app's quota, and only a writer of the whole app can make one. | design/transactions |
| P255 | Disks that go back twice, with no reboot, never start one recovered cohort twice. | stewards/recovery |
| P256 | Honest holders of an arc have the same data at each height, so only a bad disk or memory makes one repair its copy. | design/disks |
| P257 | A block's hash names one block, whichever values it withholds, and stored blocks keep their hashes. | design/agreement |
| P258 | A proof that a coordinator passes on unchecked costs its client only a retry, and liars spoil about eight in an epoch. | design/agreement |
| P259 | An upheaval only delays retries, standbys' catching up and the return of seats. | design/overlay |
| P260 | A bulk load goes at the slower voters' pace, and does not stop its arc. | design/large-writes |
| P261 | A kept page is sealed, is as it was when kept, and is erased with its local copy. | apps/local |
| P262 | Redis's `TXN` runs a JSON transaction, with the guards of any other Redis write. | apps/redis |

## Withdrawn

| # | Was | Why |
|---|---|---|
| P39 | After a storm, peers are seated while they copy | No peer votes without a whole copy (P232) |
| P187 | A ring keeps serving while it is upgraded one peer at a time | The ring stops once for rules 8 |
| P188 | A peer that is put back on an older release keeps its data and carries on later | The older release refuses the home (P186) |
