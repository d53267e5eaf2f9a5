# Every promise, with wrong clocks, browsers and routers, at abbee437

No confirmed write was lost, doubled or split in 382,304 judged calls. Aimed trials found four new bugs. None loses data.
The programs were unchanged. A preloaded library gave each process its own clock, as faketime does, and turned the kernel's stamps on packets off.

## Finds

Each has a script, and a control that passes.

| Id | Breaks | What happens | Repeats |
|---|---|---|---|
| PC24 | P14, P37, P181, P200 | A voter whose clock is 10 minutes fast never votes, yet keeps its seat and looks healthy. f deaths then stop its arc, beside ready standbys | 5 of 5, once with 19 voters |
| PC26 | P38, P14 | Two joiners whose clocks are an hour out are seated, and stop a sound arc of four | 5 of 5 |
| PC25 | P173 | After one `--accept-outage` from a fast clock and a restart, later ones exit 0 and end no wait | 3 of 3 |
| PC23 | P99, P111 | `join` with an invitation that has just expired gives a JSON error, not `not_found` | 4 of 4 |

## What ran

Go, HTTP and Redis clients were recorded, and were themselves killed and paused. After a client's crash, its successor's read had to be final.

| Voters | Beside kills, pauses and cuts | Calls |
|--:|---|--:|
| 7 | UDP, phones, wipes, joins and leaves | 49,841 |
| 4 | wrong clocks, two hours of leaps, and late resends | 110,438 |
| 4 | Chromium and Node; reboots, a restore and blocked UDP | 79,290 |
| 19 | Chromium and Node; wrong clocks, reboots and restores | 35,785 |
| 7 | UDP, late packets, wrong clocks and leaps | 35,900 |
| 4 | Chromium and Node; power cuts, and outages of 70 s | 20,028 |
| 7 | 32 peers, eight arcs, and deaths for good | 51,022 |

The checker caught 72 of 72 planted faults. Its other alarms were these:

- The model lacked two rules of collections: `SET` is `WRONGTYPE`, and an old id cannot trim a new one. Mended, it passes.
- After every peer's clock leapt an hour and came back, 53 resends were told that their ids had expired. All were first sent in the leap. One cell did not fit, apparently from a ttl that was counted afresh.
- An eighth run, of 52,945 calls, restored 9 of 19 homes at once. That is past the bound, and the arc stayed out. With no last reading, it is not counted.

Other trials:

- 2,886 members' commands through 31 faults: racing joins, resets, removals and closures. Old passes were denied 910 times of 910, and balances were exact.
- 14 kinds of deleted value left every file within 12 hours of hurried time.
- Outages of 3 hours to 400 days, and boots into 1970 and 2099.
- Mock PCP and NAT-PMP routers: renewal, a new address, a router's restart and a clean stop.
- An HTTPS page over WebTransport, with doors 2.9 days out, and tabs closed in mid-write.
- Nine known bugs' scripts. The seven mended ones passed, and KN15 and ST8 showed.

## Verdicts

"Held" means only that these runs did not break it. Open bugs that were not run again outweigh it.

| Verdict | P numbers |
|---|---|
| **Broken, new** | 14, 37, 38, 99, 111, 173, 181, 200 |
| **Broken, known** | 46 and 193 (KN15); 161 (ST8) |
| Held | 1–7, 10, 11, 15, 32, 35, 50–55, 57, 58, 61, 71, 75–77, 79, 82, 84–88, 90, 95, 96, 98, 100, 103, 106, 107, 118, 120, 128, 130, 132, 138–140, 145, 147, 172, 191, 192, 212 |
| Held in the part that was tried | 8, 13, 16–18, 30, 33, 49, 56, 59, 63, 70, 74, 78, 80, 81, 91–93, 97, 102, 110, 125, 129, 137, 141, 143, 144, 146, 158, 162, 175, 198, 204 |
| Not reached, here or by the last check | 23, 34, 40, 42, 44, 48, 94, 101, 142, 165, 166, 168, 180, 189, 205, 207, 211, 213–219 |
| Not run again | all others |

No run had liars, UPnP, a recovery, an upgrade or over 34 peers. P207 needs FAT, which the kernel lacked.

## Leads

- A page that believes itself offline tries no WebTransport, even to a ring on its own machine (`rests.ts`).
- An expired device whose clock is slow usually gets `unavailable`, with advice about the network, and not `denied`.
- Peers that ran for only 6 s between outages of 3 and 10 hours then waited as if for 13.
- Errors say "3 of 4 voters answered, and 3 must sign" when lapsed or refusing voters are counted.
- A checkpoint takes any date from a lone steward. Only `--accept-outage` was followed up.
