# Revocations that hold

**Problem.** A peer took the checkpoint with the highest number, whole. Stewards sign offline, and one who signs first never
sees the finished file. So a routine draft, made before a revocation and completed after it, let the revoked device write again.
The same went for a recovered arc's old cohort, and for a steward who had been voted off. Two copies of one steward's directory
could also each complete a checkpoint with the same number, and both were "confirmed".

## Merging, not refusing

These were argued, and only the last was built.

| Rule | What goes wrong |
|---|---|
| A steward signs nothing that omits what she signed before | One mistaken draft binds her for good, and it does nothing for 1 of 3 |
| Peers refuse a later checkpoint that drops something | A peer that missed the first takes the second, and then ignores the first as old. The ring splits by who heard what first |
| Each checkpoint names its parent | The same split, and the first release's checkpoints have no parent |
| Everyone keeps the union of revocations and the later of each anchor | Chosen: the order of arrival stops mattering |

The chain keeps a checkpoint for as long as it says something that later ones do not, so a newcomer arrives at the same state.
Two peers can now differ at one serial, which cost a ping 5 more bytes.

The first release could put a steward back on the council, so "was on it, and then was not" cannot mean retired: an old chain
would stop loading. A checkpoint that drops a steward now revokes her root key, and a council that brings back a revoked key
does not take office.

One fork is left. If two checkpoints miss each other, and one hands the ring to a council that did not sign the other, each
party keeps the one that it had. Choosing would let a forgotten file roll back everything since. The last signature asks the
ring first, so it takes two offline completions.

## Ending a key and keeping its cards

A card states the checkpoint that its issuer knew, and I first meant to keep all cards below the revocation's number. A thief
just writes a lower one. So the checkpoint lists the cards, at 18 bytes each. The first bytes of the signature would not do as
a name either: whoever has the key can reuse them on another card.

That needs someone other than the lost steward to know her cards. Peers already had their neighbours'. Apps' were nowhere, so
each peer now stores the card of each app that it meets, and drafts carry their signers' registers. A voter that has been away
since the others restarted has a card that nobody can show. Its cohort does give its key and position, so those name a peer's card.

Leaving the council ends the admission key in the same way. The price is that a card which nobody knows of stops working. The
alternative left every former steward able to admit peers for ever.

## Handing over first

A revoked voter is cut off at once. Letting it vote until its seat was filled would have put cohorts into every check of a
card, in clients too. Instead `revoke` refuses, and `dismiss` has the peers call the same `Leave` as their owners could.
That asks nothing of placement. It does rely on them, but so does any handoff from a cohort that they could block.

Revoked peers never heard, because everyone who knew refused their handshakes, the steward included. Now the handshake
completes, carries the checkpoints one way, and ends. Apps get no such notice: a client that hears anything on a link redials at once.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

A revoked voter is cut off at once, and cannot hand its seat over. So `revoke`, and the last `sign`, refuse if an arc would be
left without a super-majority of voters that can vote, or if one that could seat the peer does not answer: any arc, unless your register has its card. A voter that is copying or has halted does not count. Apps and devices that are named by their files are always revoked at once. For peers:

A peer or app accepts a card from a new steward only once it has the checkpoint that names that steward. One that has slept
gets it from the first peer that it dials.
