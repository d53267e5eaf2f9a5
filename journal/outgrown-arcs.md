# Arcs that the ring outgrew

## The problem

A real run of `scenarios/hosts/to-2000.json` (8 founders to 2,000 peers on 10 hosts, commit about 66a82fe) left 64 of 128 arcs with
the 8 founders as their voters, 140 s after the last join. 308 MB bounced, of 1.1 GB stored.

The status samples showed that copying was not the trouble: those arcs had dozens of current learners each, and still no
handoff. They had missed their first one while the ring passed about 100 peers, which is where a peer's 96 neighbours stop
covering the ring. The number of learners then rose to 6,000, and hundreds were copying at any time.

The simulator does the same with faster growth. With 392 joins in 15 s, 11 and 9 of 32 arcs stayed with the founders, on two seeds.

## Two causes

1. A voter approves a change only if each incoming public peer answers it. It asked at the address in its own table, and a
   voter far from the arc had none. Three such voters of 8 refuse every plan. Splits need no such question, so they went on,
   and each took the arcs further away. The address was in the plan all along, in the peer's signed readiness.
2. A far coordinator knows only a finger or two near the arc, so its "nearest 26" come from all round the ring.

For 4 founders and 396 joins in 8 s, the scenario of `TestArcsReachPeersThatTheFoundersDoNotKnow`, on seeds 1 and 2:

| | Arcs of 32 short of holders | Settled in | Moved, for about 6 MB stored |
|---|---|---|---|
| Before | 20, 17 | not in the run | 12, 9.6 MB |
| The coordinator explores the arc's region | 17, 18 | not in the run | 9.0, 9.0 MB |
| Voters dial the signed address | 0, 0 | 49, 44 s | 20, 22 MB |
| Both | 0, 0 | 19, 20 s | 9.0, 9.0 MB |

The first mends the fault. Without the second, an arc gets home in two steps and is copied twice.
With both, `to-2000` on seed 1 in the simulator settles in 55 s, and 2.6 MB bounce, of 802 MB stored.

## Wrong guesses, and what was left

- The first suspect was that splits starve handoffs. Their order is unchanged, and the fault is gone.
- The first regression test had 7 voters and 320 peers, and passed without exploring. It now has 19 voters, and bounds the bytes moved.
- Voters dial without adding the peer to their table, which is bounded: a founder may vote in every arc.
- With 1,992 joins in 20 s, the root is handed on whole and splits seven times after the joins have stopped. Everything settles in 55 s,
  but 113 of 128 arcs change voters over twice, 2.2 GB move for 68 MB stored, and 2% bounces. Handoffs come between the splits, sooner than
  damping would allow. The likely reason, not traced, is that far voters' offers no longer cover the halves, which makes a change prompt.
