# Fewer bytes

A coordinator sends nearly everything. In `home-storm` at 160 peers a peer sent 101 kB/s: 44 of proposals, 14 of blocks for standbys and
late certificates, and 14 of read rounds and their ballots. The mean proposal had 3,000 bytes:

| Part | Share | Part | Share |
|---|---|---|---|
| its certificate | 34% | grants, a quarter of them zeros | 7% |
| values | 18% | lineages | 4% |
| other arcs' receipts | 18% | apps' signatures | 4% |
| the rest of the transactions | 9% | header and reads | 6% |

| Step | kB/s | The prototype's model, of 96 |
|---|---|---|
| Compress each message by itself | 101 to 93 | naming everything, and each read key once: 78 |
| A certificate only when a commit needs it, and lineages once | came with the window, and was not measured apart | 73 |
| Voters feed the standbys | no change; the busiest uplink from 74% to 68% | no change |
| Name cards | 107 to 105 | in the first row |

The prototype charged 8 bytes for anything that had been sent before, and nothing for packets. We got about half of its saving.

## Compression, in place of a short form for each record

Zeros, a cohort's hash three times, a key in many queries, a value twice in a reply and the members that a lineage's cohorts share are all
repeats within one message. One call to S2 removes them with no state, so nothing has to be asked for. Its slower mode saved no more.

- The simulator's signatures were a digest and a key, so a certificate would have compressed to almost nothing, and the gain would have been false.
- A message may expand eightfold at most, and one that would shrink further goes as it is. At fourfold, a round of reads of one hot key was left uncompressed.
  The limit also keeps the zeros that pad an uplink's probes, and tests' values, at their full size.
- A dictionary of earlier blocks would also catch a resolution's transaction. It needs a second kind of proposal, and both ends to agree on the dictionary while messages overtake each other.

## Standbys ask, and the coordinator only says how far

A push needs every voter to agree who feeds whom. With a pull the standby alone chooses, and sees for itself when its feeder falls short.
The first version sent every large value twice, since a feeder did not know which parcels its standby had.

## Not built

| Idea | Why not |
|---|---|
| One root for a round's nonces | A round here has one or two queries, so a 32-byte root costs about what its 16-byte nonces do. It pays on a key that is read hundreds of times a second, and changes every client's proof |
| No values for a write whose check fails | Apps would have to sign values' hashes, which changes every transaction's hash and every receipt |
| Half-aggregated signatures | We know of no maintained library for them |
