# R900: a copy opens too many fetches on a slow line

**Open.** A peer that copies an arc over a 5 Mbit/s line may have 14 to 17 pieces under way, where 12 are meant, so each piece waits a second or two longer. No data is at risk.

**Concerns** volunteers.

**How it was found.** The limit was tested on one seed. Expiry added an empty line to each manifest, which moved the simulated losses, and that seed went from 9 to 14.
On seeds 1 to 24 the window passes 12 in 15 runs without that line, and in 9 with it.

**What failed.** Letting only large pieces widen the window left that seed at 14. Stopping growth once every holder is in use gave 13, and up to 14 on others.
The likely cause is that `unloaded` is measured with four pieces under way, so on such a line a late piece still counts as prompt.

**Test.** `TestTheWindowStaysSmallOnASlowLine`, in `internal/handoff`, has the same limit on eight seeds.
