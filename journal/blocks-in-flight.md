# Several blocks in flight

A write waited for the block before it: half a round trip on average, and a whole one at the tail. A prototype (`experiments/waits` at 94f8069) with no safety
checks took the storm's median from 346 ms to 297. The rules and their first models are in `experiments/protocols` at 355e339.
The code is `safety/{vote,read,restart}.go` and `replica/{proposer,flight,window,announce}.go`.

## Gain

`home-storm` cut to 160 peers and a 30 s window, seed 1, so the tails are rough. Milliseconds, p50 / p99.

| Network, and what else was in | Step | Writes | Gets | kB/s a peer | Prototype, 320 peers |
|---|---|---|---|---|---|
| TCP | before | 369 / 890 | 195 / 437 | 94 | 346 / 491, 73 kB/s |
| | a window of 4, reads from certified blocks, fewer certificates | 311 / 749 | 193 / 383 | 107 | 297 / 402, 83 kB/s |
| Links | before, and uncompressed | 370 / 2,410 | 193 / 2,470 | 127 | |
| | after | 293 / 677 | 188 / 328 | 107 | |
| Links, the pacemaker and hand-overs; one failover in the window | a window of 1 | 333 / 1,710 | 183 / 332 | 92 | |
| | of 4 | 282 / 1,370 | 182 / 314 | 112 | |
| The same, with no faults | of 4 | 280 / 385 | 181 / 266 | 108 | |
| | and no overlap for resolutions alone | 278 / 378 | 182 / 269 | 101 | |

The whole of `home-storm` at 320 peers, with every step but that last row (e74a594), gave a write p50 of 282 and a p99 of 420, 505, 403 and 413 on
seeds 1 to 4, and a read p99 of 297 to 306. The prototypes gave 297, 392 to 432, and 277 to 307.

Much of the gain on links is probably not the window. Before, a proposal that overtook its parent made the voter fetch at once.
A window costs more bytes than in the prototype, whose links charged nothing for packets or acknowledgements.

## Where the rules differ from the first models'

- **"A vote extends the last" cannot be checked by a voter that skipped blocks**, since its last may be long applied or pruned. So a
  certificate as high as the last vote also does. With a window of 1 that is exactly the old rule, so arcs on rules 3 need no stored hash.
  `pipeline.pml` and `window.pml` hold with it (27 and 93 million states), and refute any lower certificate.
- **A read's statement names its block.** The first models had one named block for all voters, and the real statement had none. Ballots that
  rest on certificates of different terms would then add up and commit nothing: `SYNCS_OF_ANY_TERM`. A voter that has applied more
  answers from what it has applied, and signs the named block's hash; its ballot counts only if the answers agree.
- **Freshness is judged when signing**, not at the nonce. That is stricter, and it removed the marks. The early mark existed so that a key
  written in every block could be read, which naming the certified block now gives.
- **A read may not name an ending.** The rule said "no block *above* the named one ends the epoch". `ends.pml` shows the stale read.
- **Every block in the path must have been judged.** `ends.pml` failed at 4 heights, having passed at 3: a voter signed the empty child of a block
  that wrote after the ending. The code was already right, since it keeps no uncertified block that it has not judged. It now has a test.

Not built: entries that cite another arc's uncommitted yes. Not checked: the layers together in one model, and liveness.

## Receipts

A commit used to be of the vote's parent. It now says how many blocks lie between, in a last field that is left out at zero, so old receipts keep their bytes.
Each block with entries needs a proposal that names its own certificate, or it has no receipt. So the coordinator takes certificates in order,
and passes one over only when it would otherwise ask again. One root over several blocks would avoid that, but a receipt has one time.

## How wide

One 4 Mbit/s coordinator, 37 writes a second:

| Window | Median write | Blocks |
|---|---|---|
| always 4 | 836 ms | 145 |
| one fewer for each 30 ms over the fastest block | 527 | 110 |
| for each 15 ms, which we kept | 463 | 78 |
| always 1 | 459 | 72 |

We first let blocks that flew alone raise the baseline, in case voters had died. On a full uplink that hid the queue, and the window stayed at 2 or 3.
A term is short when voters die, so the baseline is now its minimum. Gaps of 20, 30 and 40 ms between blocks gave medians of 278, 282 and 288, for 101, 99 and 97 kB/s.

## What went wrong

- The searching liar completed a certificate from overheard ballots. That overtook the coordinator's own flights, and it crashed.
- It also stopped reads for good. One voter alone had left the term, so it could not sign for an uncommitted block, and never said why. It now sends the term's end,
  and a round names an uncommitted block only if that touches one of its keys.
- A resent packet takes longer than a commit. By then the block that its proposal names is applied, and the voter could neither vote nor go on. It now keeps the block without voting.
- Naming a certificate that only a bare announcement had carried let a lying coordinator add 420 ms to every write, unseen. Only one that a proposal carried is named.
