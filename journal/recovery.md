# Reviving an arc

**Problem.** With 7 of 19 voters destroyed an arc can certify nothing, not even its own handoff. Stewards must
restart it without losing a saved write, and without trusting any one survivor.

## Choices

**The order is a checkpoint.** Clients, voters and gossip already adopt checkpoints, and a generation already outranks
epochs. A new kind of link in the lineage would have needed a second rule in every verifier, and would not have
retired the old cohort for a client that begins from the charter.

**Two rounds of signatures.** A statement bounds what was saved only if its signer never votes again, so giving one is
destructive, and needs the stewards' authority before the statements exist. One round, with an order that let the
survivors pick their own block, would have needed agreement among too few to agree.

**Survivors converge first, and only identical statements count.** Taking the highest certificate at its word lets one
liar name a block and withhold it, and a certificate says nothing of the size or time after its block. So the canvass
passes certificates round until the honest name one tip, and the bound is worked out over those that do. That also
leaves more than f holders of the starting state, which copies need.

**Standbys take seats.** Twelve survivors alone would bear 3 faults. With the 7 standbys the new cohort is whole at once.

## What went wrong

The first plan let halted survivors follow certificates like standbys. A voter that came back with later blocks would
then move them past the block that the checkpoint named, and the new cohort would have no data to start from. I let them
follow only for 2 s after each ask. The test of accepted loss still failed: three voters came back inside those 2 s,
and all four members of the new cohort ended up copying from nobody. Now the last asks freeze a survivor at the tip that
it names.

Two drafts of one recovery can both be completed by different stewards, and the later would replace a cohort that is
already serving. So the last signature first asks the ring for its newest checkpoint.

In the simulator, with 40 peers, an 80 ms round trip and transfers in flight at the loss, 40 seeds kept every saved
transfer. In two of them I timed a write sent a second after the checkpoint: 242 and 309 ms.

## A liar with the order

An ask needed only the order, which every member is shown. Tests gave one lying survivor four ways to spoil a recovery.

| The liar | Effect | Now |
|---|---|---|
| Keeps asking the others to settle | Those that lag never catch up, and do not count | The canvass signs dated cues, and a member that has had one obeys nothing else |
| Keeps asking them to catch up, after the stewards have gone | Returning voters move them past the block that the checkpoint names | The same; the last cue is on the disk |
| Names the highest certificate and withholds the block | The others try one source every few seconds, and miss the honest holder | They also ask each holder that the canvass names |
| Gives the canvass false addresses | The last teller won | Tellers take turns, and a member's own word stands |

## Cues without dates

Ordering cues by the steward's clock meant that one cue dated a year ahead silenced the arc for a year, and a clock that was
behind silenced the second run. Three replacements were argued, and the last was built.

| Order cues by | Why not |
|---|---|
| Date, ignoring those ahead of the holder's clock | A phone that thinks it is 1970 then obeys nothing |
| One number, a step above the highest that survivors report | A liar reports the largest number there is |
| Each holder's own count of the times it was told to settle | Chosen: only the holder raises it, by one, and only a steward can make it |

A holder has to report that count, and that report turned out to be what `recover` lacked elsewhere: a way to learn who
survives without halting them. Before, a refusal for too few survivors came after they had halted for good.

A relay used to pass a cue on only the first time that it saw it, and only from a non-peer. A survivor near the steward
could deliver each cue first, and then 5 of 11 honest survivors named the last block. Now the cue names the key that the steward
connects with, and every copy from that key is passed on: 11 of 11.

## Which cohort a checkpoint names

A proof must begin at the checkpoint's anchor, but holders drop links that their path can do without, and keep only the
last 8 whole. At an epoch every 14 minutes that is under two hours, and stewards may take days to sign. The arc would
then be unprovable for everyone. Pinning the link when a draft is made fails too, since the holders are replaced, and
newcomers get shortened proofs.

So time is cut into stretches, no proof may skip a stretch's first or last cohort or a split, and stewards name only
those. It depends on the cohorts' records alone, so verifiers enforce it. For 30 days of churn (3,086 epochs):

| Stretch | Links | Size | The anchor is older than the cohort in office by at most |
|---|---|---|---|
| none | 174 | 396 kB | nothing, but it may be lost |
| 6 hours | 350 | 796 kB | 6 hours |
| 1 hour | 1,441 | 3.3 MB | 1 hour |

I had guessed that skips would be short anyway and 6 hours nearly free. It doubles the proof. I kept it, because the
stretch is also how long stewards must wait to retire a cohort whose keys have leaked.
