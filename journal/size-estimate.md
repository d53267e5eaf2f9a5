# Estimating the ring's size

The aim is 10% for 99% of peers, with 5% lying. One peer's 88 nearest gaps have a standard error of
1/sqrt(88), about 11%, so no local figure is enough.

| Source | Taken | Rejected |
|---|---|---|
| Eli Sohl, "A New Method for Estimating P2P Network Size", and the IPFS note built on it (their openings) | Size from distances to the nearest peers, with no extra messages | Sampling by random lookups, which would cost handshakes with new peers |
| FRET and Arachnode (the estimator's source was not found) | Neighbour density, a confidence, and "unknown" | The median gap, which is ln 2 of the mean and so reads 1.44 times too high |

Each ping carries its sender's local figure. A peer takes one from each top-level finger slot, so that
position chooses the sources, drops those over 2.5 standard errors from the median, and averages.
Liars in the benchmark claim 1.2 times the truth, which mostly passes that filter. The p99 error was
3.0% at 100 peers, 2.8% at 1,000, 3.4% at 5,000 and 6.9% at 40,000.

A drop is judged against a baseline that falls only 10% an hour. Judged against the last reading, a
cut that is noticed a few peers at a time would pass as many small drops.

## Wrong guesses

- Samples a minute old seemed fresh enough. After a ring grew from 4 to 404 peers in 20 s, the p99 error
  was still 24% half a minute later. One extra round of samples did not help, since the sources were
  still changing. Asking for 16 s after each 10% change in the local figure gave 3.4% after 16 s.
- Two newcomers that had found only each other reported a ring of two, with full confidence. A peer now
  has no figure until it meets one that has.
- Any ten samples seemed enough. At 170 peers, the 14 that had come first lay side by side and were 11% out. In a cut, a mix of
  stale and fresh ones read 228 for 200, and became the baseline. A reading now needs three quarters of the slots, and a
  confidence of 0.75 to raise the baseline.
