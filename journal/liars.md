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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

Until a checkpoint names a cohort of version 0.3 or later, a voter that has heard neither of its seat nor of that checkpoint counts among the f, if more than f retired keys of the arc have leaked. So, always, does [a wiped voter that lacks the checkpoint, and hears only from their holders](bugs/J13-wiped-voter-is-lured.md).

A captured arc can name as a member any peer within twice the most reach that one may offer, and so have it copy the arc and run its blocks. What it signs counts for that arc alone:

| It signs | Which is believed only if |
|---|---|
| A handoff | it is to the arc or its halves, in the same generation, on no older rules, and a block's claims no more bytes than the arc has |
| A copy | every key lies in the arc, and the bytes that it claims are there |
| More data, by a copy or a block | it fits the arc's room, by the peer's own count. A block whose entries apps have signed is held only to their quotas, which a captured arc can forge. One that only resolves requests has no bound |
| A block's work | it is within what voters allow. One message makes a peer read about 128 MiB at most |
| A split | a half has over 64 MiB, or the ring's size warrants it, or the peer keeps fewer than 32 such slivers there |
| Blocks that it does not commit | they are within the bounds on such a run: 32 MiB, and 4,096 blocks |
| A result | it names that arc |
| A page of keys | its keys and its sequel lie in the arc, in order |
| A record or a block that cannot be run | never. The peer closes that holding, keeps its data and tries to copy it again; with no copy to be had, it reopens it after 30 s |

`init` and `sign` print the odds for a charter's cohort size, from a formula that is within a fifth of the 2% column. A seat is a colluder's with chance p, which is 1.7 times their share of the peers.
One cohort is then past the bound with `m = P(Binomial(n, p) > f)`, and drawing a seat afresh takes it there with `c = P(Binomial(n - 1, p) = f) p (1 - p)`.
With 3.5 such draws a year, A arcs give `1 - (1 - m)^A exp(-3.5 n c A)`.

### Limits

- A coordinator that crawls just under the limit, which is about 2 s a commit if it pads its blocks and more where the voters' own uplinks are slow, or delays only what clients send it, keeps its role.
- f liars need only one honest voter that does not shun them to give one of them the role again. Its next lie costs a failover.
- When a ring grows manyfold before its arcs are handed on, voters must ask strangers who is near their arc. Those that get no true
  answer within 8 s, or two false ones first, may not hear of the nearest peers until a later change.
- A voter that answers every summons and never votes in time keeps its seat. So does one that fetches what it should store.
- A coordinator can leave out single requests of an app that is getting about 20 kB a second committed. One that leaves out only
  writes of over 16 KiB lasts for 15 to 50 s, by their size and the arc's load, and up to about 100 s above 1 MiB, if their clients wait 30 s.
- A coordinator can answer an app's writes only after their deadlines, if they are over 16 KiB or their clients wait under 700 ms, and about one in five of its other writes. It can drop those of 2 MiB that have only 5 s. It looks like a slow uplink.
- A coordinator can hold its arc's time back, and so run a write up to 5 minutes after its deadline.
- A coordinator can feign overload, if it still serves each app 32 KiB in two timeouts. Coordinators that hide deadlocks from each other make many contended writes across their arcs time out.
- Lying peers that are most of those that a peer is sending to, and nearer than the rest, can slow its uplink to under half of its speed.
- A lying survivor can make `recover` halt the others and then refuse. It then takes more survivors, or `--accept-loss`.
- Each two apps that side with a censor can put off the timing of another's write by about 7 s.
- An app may pass its quota, or a full arc's limit, by 8 MiB in each arc. It can make each block that it is in read a whole list, which takes about 0.4 s.
- A device that may write can use up its app's quota. A captured arc can borrow four shares for each write that an app sends it, until every other arc has an eighth of its own. It can also add its own share to each other arc's.
- Six censoring coordinators in a row stop writes for about 14 s (one simulated run of 0.1).
- A captured arc's junk can take as much of its holders' room as an honest arc could, so that they decline further arcs, which may then find no new holders. Its recent blocks come on top. It can take all the room of a peer that is copying its arcs back after losing its disk. By splitting it can add 63 anchors to a checkpoint, and a few hundred in all. Its lineages can take 320 MiB of a directory, and a path of up to 65,536 links for each holding and each waiting entry.
- A captured arc can fill its holders' disks past their capacities: with an app's key, until an hour after they learn that it is revoked, and with none, by [marks of made-up requests](bugs/PC27-marks-of-made-up-apps-pass-the-room.md). Their other arcs can then be `full`.
- A holder whose last block the voters deny, or have forgotten, may have the only copy of some writes. It stays out of that arc until its owner runs `rejoin`.
- A device with only a checkpoint's outline talks to revoked peers until it fetches the whole, after its first minute. They can misdirect it and see its address, but prove nothing false.
- Nothing here stops a flood of traffic. Hundreds of clients on home lines can make another app's writes to their arc time out, and callers from 48 to 256 networks can fill a door.

As in the product, a slow newcomer stands by until the next churn, and a colluder is always ready. Seating late newcomers gives the same odds.

| Fault | Proof | Result |
|---|---|---|
| Alive and not voting in a busy arc, for a minute | More than f voters each summon it for 18 s to sign a certified block, and sign that it would not. Under heavy load they first wait up to ten minutes | Out of that arc for 15 minutes |
| Crawling, sitting on a certificate, or twice deposed or passing on a role just taken | None: each voter keeps its own count | Passed over as coordinator for 5 minutes, doubling to 6 hours |

Two blocks for one round prove nothing, since an honest peer with an old disk can be led to propose them. They cost the arc at most a change of coordinator.

- Budgets may sum to more than the quota. A member can move idle quota between arcs, and so slow others' writes, and can wreck a group that it may write. It can keep its own keys locked, which holds up a scan but no export.
