# Settling and bouncing, strictly

The checker let the product's own offers and splits start the 60 s again, failed only the last lull, and allowed 1% of all copies to bounce.
By those rules 2 of 10,070 runs of the `audit` scenarios failed at f5a6405: one on `settles`, and one where 1.6% of the bytes bounced.
With none of that, 152 runs of the `audit` scenarios gave one new failure, and the storms none. Two larger scenarios that had passed did not:

| Scenario | What shows |
|---|---|
| `cut-random` | 3 of the 21 arcs that kept a super-majority never seat their nearest live peers in the 320 s of the cut's lull, because copies are held back while many contacts are lost |
| `growth` | 9 of 869 copies go back to peers that had dropped them within the minute before, as splits move the arcs' centres |

A slow copy is the one allowance. Excusing any copy that is running at 60 s would pass one that began at 59 s or has stalled, and stopping the clock for every copy
would pass an arc that is late with a copy of 5 s. So only the time in which bytes arrived is taken off, and only if that is over 30 s.
