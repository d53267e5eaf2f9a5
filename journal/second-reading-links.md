# Second reading of the fixes to links

A model made this reading of `link`, `transport` and `courier`. It wrote none of the fixes. The machine had no core to spare, so no trial of real peers was rerun.

## Fixes

| Fix | What was tried | Result |
|---|---|---|
| L3 | A burst of relays; one turn of over 500 ms | **Broke** (R70), fixed. Whether that caused the 7 to 15 changes of term in `overload` is not measured |
| N18, L7 | 100 addresses that never answer, at 1,024 files; the stranger's check at few files; each path on which a socket closes, by reading | **Broke** twice (R71, R72), fixed |
| L6, N4, N5, N6 | The order of reserving and evicting, and compressed frames, by reading. The budget's test 37 times | Held. Its one failure came before the fix that keeps a message charged while it is decoded |
| L8, L11 | Whether a dropped write can be reported as refused, by reading | It cannot. An errand counts as sent once it is handed over, no drop sends a refusal, and a refusal after sending gives `outcome_unknown` |
| N7, P2 | A congested path that loses packets in proportion to their size, for 10 minutes | Under 0.1% of the time narrow, up to 40% loss of full packets. At 60 and 80%, with one every 5 s, it was for 21 and 42%. That only moves large messages to TCP |
| N20 | 2, 6 and 20 lying apps that shed their doubt by a new session every 0.3 to 2 s | Held: the pacer ended at 14 Mbit/s or more of 30. Blocks kept their 9.9 Mbit/s, but fell as low as 6.6 beside 20 apps, whose answers and resends fill the line |
| N1, N2, N17 | Repeated, empty and mismatched shards, and messages withdrawn halfway, by reading | Held |
| N9 | A liar's address kept aside for a working voter, by reading | It displaces the true one after a timeout, as that liar's next hint did before |
| N13 | Its test with the fix taken out | Fails, as it should |
| N8, N10, N11, N12, N14, N15, N16 | Reading, and their tests repeated or on other seeds | Held |
| Beside d6ef6ac | Its parser, by reading | It ignores the narrow flag, and a withdrawn message only raises its floor |

## Tests that could fail on a busy machine

- Under the race detector `transport` crashed in one of two runs, inside Go 1.26's runtime: a bubble's timers share one of the detector's contexts, and two threads fired them at once. `inBubble` takes one processor. The bubbles' tests then passed 12 times each.
- `TestMessagesArriveInOrderAndWhole` sent requests, which are reordered after 100 ms. It now runs twice: as it was in simulated time, and between peers on real sockets.
- The two tests of `hoard_test.go` now run in simulated time, with the same limits.
- The real sockets' tests were run with the process stopped again and again for up to 0.8 s, and passed. With stops of 2.5 s `TestPeersAndClientsNeedNoConnection` failed 4 of 25 times, since a silent session drops its messages. It now runs in simulated time too. Its four tries on real sockets were taken out again by the [third reading](third-reading.md).
- Tests in `transport` now have a fixed budget, whatever the machine's limits.
- `TestATraceNamesWhatSlowsWrites/uplink` passed on 20 of 20 seeds.

## Changed tests

| Test | Verdict |
|---|---|
| N1 and N2 by the thread's time | As strict: the same limits, on work that one thread does |
| N1 on real peers, by bytes allocated | As strict for the cause: 55 kB a packet against a limit of 1 MiB |
| N13, by the write's error | As strict, and fails without the fix |
| `FuzzEndpoint` | The lost check is of a counter that is gone |
| N20's helper, N4's and N6's constant | The same cases and limits |

A comparison of all lines found no other change but names.

## Limits left

None was shown to break a promise, so none has a marked test.

- A reply that has begun is sent whole, and a Reset is not sealed. Both are in `docs/design/links.md`.
- Pending writes are bounded for each arc, not by the machine's budget.
- A relay that waits 3 s to leave its voter is dropped. The client's retry, or the voter's reminder, carries the entry then.
- The simulator has no queue of requests, so only `transport`'s tests and real peers exercise it.
