# Probing before seating

Its model was `probe.pml`, which [went with seat first](one-rule-for-seats.md). [Seat first](seat-first.md) says how it was built, and how the gaps below were closed.

## The problem

A dead voter's seat waits for a newcomer's copy, so an arc of 1 GB that has lost its standbys settles in about 350 s, where 60 are promised. A trial seated the
newcomer first, and settled in 51 s. But it lost an arc that today recovers in 5 s: four newcomers were seated, three more voters died, and 12 were left.
A newcomer looks like a wiped voter. It is *blank*, and signs nothing until 13 others answer it. So the arc stayed out though 16 voters had the data.

| Option | Result |
|---|---|
| Newcomers stay blank | safe, and still out after 6 minutes |
| A newcomer is never blank | served again in about 35 s, and unsafe: wiped after a vote, it takes itself for new and votes again (`NO_PROBE`) |
| Trust the cohort's record that it is new | the same fault, since the record still says so after the wipe (argued) |
| **Probe the old cohort first** | holds in the model |

If the new cohort existed when the nonce was drawn, q old voters had synced the certificate of the block that made it. Any q answers include an honest one of those.
So if all q show less than that block's height, the cohort is younger than the nonce, and the peer can have forgotten no vote in it. `Voter.Succeed` argues the same way.

## The rules

`safety` decides 1 to 4 and 7 to 9. The names are the variants that spin refutes when a rule is dropped.

| | Rule | Variants |
|---|---|---|
| 1 | An invited peer probes the inviting cohort with a nonce that it has just drawn, and never stores. An answer signs the cohort, the asker and the nonce | `OLD_ANSWERS`, `ANY_COHORT` |
| 2 | It needs q other voters' `Answer`s. Its own word and sightings do not count. It need not catch up with them | `FEW_ANSWERS` |
| 3 | As today, a voter gives no `Answer` while blank, stays blank until it has a certificate as high as any that it may have forgotten, and syncs before it signs | `BLANK_ANSWERS`, `WHOLE_AT_ONCE`, `VOTE_UNSYNCED` |
| 4 | The *proof* is the cohort's id and the greatest height of the answers' checked certificates, or the cohort's start if there is none. It is fixed at the q-th answer. A peer that has one does not probe that cohort again | `LAST_ANSWER`, `LATE_ANSWERS` |
| 5 | It syncs the proof, under `intactPrefix`, and only then offers to be seated without a copy | `OFFER_BEFORE_PROOF`, `OFFER_BEFORE_SYNC` |
| 6 | The offer names the proof's height, and the block that seats the peer must lie above it. At most f of the next cohort's voters may lack a copy, counting those seated earlier | `UNNAMED_HEIGHT`, `TOO_MANY_EMPTY` |
| 7 | A proof *covers* a cohort whose `Previous` is the probed one, of the same generation, whose start is strictly above the proof's height | `START_AT_HEIGHT`, `ANY_GENERATION` |
| 8 | In a covered cohort, the peer's first promises are not blank. A proof never changes promises that exist | `NO_PROBE`, `PROOF_CLEARS_VOTES` |
| 9 | It skips the restart only if this run of the process made the proof. With a stored one it restarts as any voter does, and counts itself | `SKIP_AFTER_RESTART` |
| 10 | It signs nothing in the new cohort until its copy is whole and synced | `VOTE_WITHOUT_COPY` |
| 11 | A home that is a copy, or has lost writes, deletes its proofs | `COPY_KEEPS_PROOF` |
| 12 | Whatever deletes a holding's promises also ends every overlapping arc's proof, on the disk in the same write and in memory, and any probe under way | `DROP_KEEPS_PROOF`, `DROP_KEEPS_NONCE` |

A peer that no proof covers is blank, as today. That costs time and never safety.

## What the model leaves out

- It has four voters, one term, a window of 1 and one handoff. Other terms appear only as a liar's higher certificate. If the cohort changes again during the
  copy, `signedNothingIn` should keep the newcomer from being blank, and it restarts in the ordinary way. That is argued.
- Two copies of a home that run at once count as one liar, as today. So does a machine that is resumed twice from one image of its memory.
- **Liars can withhold a proof.** With f liars and a dead voter, q answers need a liar's. They could answer only their accomplices. So a nearer peer without a proof must
  keep its place, and be seated once it has its copy. `seats.pml` needs that rule, and the new mark, before the code does.
- **A newcomer behind NAT reaches only public voters.** Probes and answers must go through every public voter if one fails, as a copy's questions do.
- Replacing a newcomer that stalls, or lies about its copy, is placement's work and is not modelled. Here a liar simply holds nothing.
- A next voter that missed the ending waits for 2f + 1 voters to hold the new epoch, or 2 minutes. Empty seats make that wait likelier.

## Wrong guesses

The first model had both halves in one search, and had not finished its cases after ten minutes. Split at "a proof never covers a cohort that is older than its nonce",
the halves hold in 222,252 and 10,600 states. The long case, with four heights, takes 5.4 million.

A review of that first model found rule 12: I had assumed that promises are lost only at a restart, but `rejoin` and a damaged copy lose them while the proof is still in memory.
It also found the first half of rule 6, and the two points in bold.
