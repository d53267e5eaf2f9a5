# R120: an arc that stands at a future time forgets no request id

**Open.** If an arc's clocks stay far ahead for hours, old request ids use up quotas until that time comes.

**In full.** An arc whose voters' clocks stayed far ahead for hours forgets no request id until that time comes, and they use up quotas and room.

**Concerns** apps.

This is what is left of [R62](R62-arc-ahead-forgets-nothing.md). Nothing is lost, and no answer is wrong.

**How it shows.** After a leap has settled, each write's id stays until the clocks reach the arc's time. That is about 160 bytes a write, which count against the app's quota and fill the holders. An app that has used up its quota that way gets `full`.

**Cause.** While time stands still no attempt passes its deadline, so an id that was forgotten could be played again.

**Argued, not built.** Time could run on from the leap, but then never meets the other arcs', and they keep every shared id for the length of the leap, for good. Time could go back past the settled time in a new era, but then
a horizon from before would let another arc forget a yes that is still needed, so horizons would have to name eras.

**Test.** `TestAnArcWhoseLeapHasSettledForgetsRequestIDs`.
