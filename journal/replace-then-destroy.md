# Signing the question, and replacing before destroying

## What was wrong

A voter's answer to a copy named a cohort and a nonce, and anyone could ask under any nonce. So one voter could collect the others'
vouches for an old height and pass them to a holder that was scrubbing. 14 of 18 honest voters took their data for rotten, and since
a repair began by closing the replica and marking the data as partial, nobody was left to copy from. The same trick with a signed
"never" stopped every copy. Snapshots were a pool of 8, and a relay could claim leases in any name.

Either half alone would have kept the arc alive, and both are needed: the next false alarm may come by another road.

## Questions

The receiver signs each question, and the voter signs all of it with the answer. That leaves a relay only replays. Three ways to order
a receiver's questions were considered, and the last was built:

| Way | Against it |
|---|---|
| A lease for each pair of receiver and relay | Liars that ask through an honest relay use up its share |
| A challenge from the voter | A round trip more, and voters that missed the survey could not be asked to hold |
| A number that rises, with the clock as its floor | A peer whose clock went back is outranked by its own past. The voter's answer names the number that it holds, so the next question exceeds it |

With askers authenticated and limited to members and invited peers, the pool needs no ranks and no eviction: each receiver has one lease.
Urgency used to be the receiver's own word, and is now whether it votes.

## Staging

The first idea was to keep writing in place, but only once more than f voters had vouched. One of them is honest and has the state, but it
may die before the copy ends. So the difference goes to a staging area, and one write gives up the old copy when all of it is verified.

Staging whole buckets would have been simpler than staging records. But a new manifest cuts its buckets elsewhere, and a cohort changes about
every 15 minutes, so a slow link would never finish. Records under a prefix, read through as a layer, are a head start for any later manifest, even if
the replica has run more blocks beneath them: every bucket is checked again. The price is that the difference is written twice.

A replacement is never of a lower height than the copy that it replaces, or f liars and one slow voter could roll a holder back.
