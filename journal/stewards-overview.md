# Seeing and mending every arc

## The problem

A steward could see the ring only through an app's gateway, and recovered one arc at a time, with two rounds of signatures each.
If a tenth of 40,000 peers go at once, about 7 of 4,096 arcs lose their super-majority, and with a fifth about 280 do (binomial, 7 or more of 19).

## Health and apps

| Option | Cost for 4,096 arcs | Verdict |
|---|---|---|
| A proved read of every arc | a round of signatures in each, and a whole timeout for each that is out | Says nothing of arcs at risk. `recover` does it, for suspects only |
| **One holder's word for each** | 5.1 s on 16 real peers in one process, with one voter for each arc, on a busy machine | Chosen. It is the status page's crawl, now in `internal/atlas` |

The gateway's pace of 100 arcs a second would take 41 s, so stewards go ten times as fast. With 256 arcs in flight and six round trips of 100 ms for each, home links should add about 10 s. That is reckoned, not measured.
A lying coordinator can hide that its arc is out, from `recover --all` too. `recover ARC` does not depend on its word.

`apps` rides on the same question. Only a steward's visit is told what apps store.

## Recovering all

Survivors check an order for their own arc, so the order's file has one signed halt for each, and peers did not change. The checkpoint has one revival for each.
A draft with several must keep every saved write in all of them, which each signer checks. Otherwise one `--accept-loss` could cover hundreds of arcs that nobody had looked at.

Sixteen arcs are worked on at a time, since each has two sets of connections. With more than 16, the search for a later cohort ends when an arc's statements are in, and not when the draft is ready. The last signer searches again.
A checkpoint's last signature is refused if any one of its arcs has lost its survivors meanwhile. Running the order again then leaves that arc out.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

The gateway asks about 100 arcs a second, with a lookup and one question each, so a trip round 4,096 arcs takes at least 41 s. All viewers
share one crawl, and it stops after the trip in which the last viewer left. The chosen arc is asked afresh every 2 s. The lists show 100 arcs each,
the worst first. The page is tested in Chromium on made-up data for 40,000 peers and 4,096 arcs; it has not met a real ring of that size.
