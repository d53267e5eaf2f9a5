# What a liar can be made to pay for

Agreement was safe against liars from the start. What they could still take was time, for ever: nothing remembered a bad
coordinator, and nothing took a seat away from a peer that answered pings.

## Which signatures convict

The obvious evidence is two votes in one round. The restart rule has a restored voter sit out every round that it may
have voted in, but it learns those from q voters, itself included. That overlaps a certificate in only f + 1, so f liars
and its own old disk can hide a round from it. Two votes are therefore not safe evidence. Nor are two proposals: a
restored coordinator that is shown an old term end takes the term again, and
`TestRestoredCoordinatorCannotBeFramed` leads it to propose twice in a round with one replayed message.

So proposals are pledged under a nonce that never reaches the disk, and only two pledges with one nonce convict. A liar
can use two nonces and leave no evidence, but a voter follows one in a term, so that is no more than ignoring some
voters. It costs one signature for each block, and one check at each voter.

## Voters that do not vote

Only the coordinator sees ballots, and it may lie. Certificates hold the fastest 13, so they leave out the same slow,
honest voters every time. Asking the accused whether it is ready would be one more ping for it to answer. Instead each
voter asks it to sign a certified block, and hands the block over if need be. The first version forgot its summonses at
each epoch. Removing two silent voters caused two epochs, and the other four still sat there after 3 minutes.

## What the liars found

Each lie ran with f liars as the next f coordinators, at an 80 ms round trip, where an honest write takes 242 ms.

| Lie | Before | Cause and change | After |
|---|---|---|---|
| Spoilt receipts or answers | 14 to 15 s for every request | The entries commit, so voters have no complaint, and the client's patience grew with every slow answer. It now also asks the voter that last served it | 242 to 282 ms |
| Withheld commit certificates | 15 s for every read | Voters timed only entries that they were handed. They now time the certificate that they voted for | 242 ms |
| Passing the role among censors | no write in 60 s | Each pass made progress. Voters refuse a pass while an inherited entry waits | 28 s, once |

The first of these is what broke `liars.json`: seed 1 had a 42 s outage and left 3% of writes unanswered, with one
forger among the liars of the moment. The first version of the tests timed only writes, and missed both faults in reads.

Most of the 28 s, and of 34 s for six plain censors, is patience doubling with each failed term. Not doubling after a
term that began briskly would cut that, but an overloaded arc's terms begin briskly too, so it was left alone. It has since been [slowed](grudges.md#load).

Crawling is judged against the round trip to *other* voters, since a coordinator sets its own. With slow disks every
coordinator looks like a crawler, so a voter that blames more than f stops blaming any.

## Bad input

The decoders' limits count elements, and an element of one byte can stand for a struct of hundreds. A message is now
walked first, and an array of over 1,024 elements must bring 16 bytes for each. Blocks that are never certified could
pile up at one for each term, and are dropped beyond 16. About 200 runs of `FuzzNode`, each with 18,000 attempts at a
mutant, found no panic and no wrong answer.

## Pledges are gone

The reign that kept an honest peer from being framed also let any liar go free: it drew a new reign for each half of the voters, and
no pair of its pledges convicted. Only the lab's own liar, which kept its reign, was ever barred. Binding the reign to the disk would
bring back the framing. No answer rested on pledges, and a coordinator that splits the voters is deposed like a silent one, so they
went, with a signature for each block and a check at each voter.
