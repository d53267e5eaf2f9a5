# A record of clients, members and wrong clocks, at 3baa0ff9

No confirmed write was lost, doubled or split in 366,853 recorded calls under faults. Aimed trials found nine new bugs, six of them with wrong clocks.
The programs were unchanged. A preloaded library gave single processes wrong clocks (`pcrig.py`).

## Finds

Each has a page, a script and a control that passes. The causes come from reading, and no fix was tried.

| Id | What happens | It takes |
|---|---|---|
| PC11 | Redis `INCR`, `KEEPTTL` or `EXAT` is confirmed, and its key vanishes minutes early | most voters' clocks leapt 10 minutes, and are true again |
| PC9 | A write of unknown outcome lands after 90 s of service, so its repeat applies twice | a paused coordinator, and a next one 4 minutes slow |
| PC7 | Members cannot pay out of an arc until the clock is mended | its coordinator's clock 2 minutes slow |
| PC15 | A member is `denied` a request id | its clock 90 s fast |
| PC12 | The owner's resend of a member's payment pays twice. The manual does not say that ids are each member's own | plain use |
| PC8 | `join` calls a fresh invitation used | a wrong clock at either end |
| PC10 | A poster's `LREM` of its own item is denied, if that is the last | plain use |
| PC13 | An empty group's budget refuses a value that is for another group | plain use |
| PC14 | A member's payment is `denied` as dated too far ahead | a leap of days, undone |

PC7 and PC9 share a root: voters take block times up to 5 minutes behind, and keep such a coordinator.

## What ran

| Load | Ring | Calls | Faults |
|---|---|--:|---|
| The earlier checker: Go, HTTP and Redis | 4 voters, 7 peers | 195,965 | 20 episodes; 24 kills of peers |
| The same, with UDP, phones and large items | 7 voters, 9 peers | 54,039 | 16 episodes; 40 kills |
| Ten members, on HTTP, the command, `mobile`, Node and Chromium (`pcload/`) | 4 voters; 4 peers, then 6 | 11,416 | 2 pauses |
| The same | 4 peers, then 13; both arcs split | 35,868 | 28 kills, pauses and cuts |
| The same, with wrong clocks | the same | 69,565 | 26 of those, and 20 of clocks |

The members' runs had 402 removals and 52 resets. Their checker caught 6 of 6 planted faults, and the earlier one 72 of 72.
Two alarms were the harness's. The model allowed a trim by an old id in the transaction that makes a collection (`pcload/checker-model.patch` mends that). And the first members' run counted its own short timeouts as refusals.

Also run: 14 client clocks, from 1970 to 90 years ahead; 12 rings with stepped clocks; and seven stock Redis clients through outages (ioredis, node-redis, GLIDE, phpredis, redis-py, and Ruby's and Perl's).

## Verdicts

"Held" means only that these runs did not break it. The known bugs' scripts were not run again, and they outweigh it.

| Promises | Verdict |
|---|---|
| P1, P110 | held: 6,719 receipts verified, with members', resends' and splits. None was forged |
| P2, P81, P82 | **broken: PC11**. In the records every confirmed write was there after all peers were killed |
| P3 to P7, P10, P11, P32, P35, P37, P47, P49, P172 | held |
| P14, P96 | **broken: PC7**, PC14. Credit limits held |
| P50 to P53, P57, P58, P61, P71, P74 to P80, P83 to P88, P90, P91, P103, P106, P147 | held |
| P54, P55, P120 | **broken: PC12**. Over 13,000 resends by the same sender applied once |
| P59 | **broken: PC9** |
| P92, P93, P118 | **broken: PC10, PC14, PC15**, all wrong refusals. No removed member was served, and 42,099 authors were true |
| P64, P94 | **broken: PC13**. Eleven ways of freeing a budget all freed it |
| P95, P97, P98, P100 | held, but notes' secrecy was not checked |
| P99, P102 | **broken: PC8**. Used invitations were refused |
| P115, P138 | **broken: PC15**. No retry applied twice |
| P13, P16, P17, P30, P70, P125, P128 to P130, P132, P139, P141, P191, P192, P198 | held in part |
| All others | not reached |

## Not reached

19 voters, liars, power cuts, old disks, quotas, recoveries and restores. WebTransport was not confirmed in use. Of `mobile`, only `Transact`, `Changes` and `CallMembers` ran, on Linux. No leap lasted long enough to settle, and no machine slept.

## Leads

- After a failed `WATCH`, all seven Redis clients' next unrelated `EXEC` got null. Five raise nothing, so the write is silently dropped. P130 allows it, but `UNAVAILABLE` would be safer.
- phpredis reports `UNAVAILABLE` from `EXEC` as a read error, so the code is lost.
- With one voter paused and a slow coordinator, a plain `SET` failed in 3 of 3 runs, once at 59 s as the role moved. It was not traced.
- PC7's root should also stretch P62's minute, and stop payments into an arc whose leap has settled.
- `device --expires` goes by the owner's clock, so a fast one makes a card that lasts longer.
- A member's `verify` cannot show the keys or values of its own receipt.
- A member's read-only `EXEC` is `INVALID` if it watched absent keys in two groups that it may only read.
- By reading, an account that is closed and reopened under a slow clock can get a secret that a reset pass already has (`GenerationAfter`).
