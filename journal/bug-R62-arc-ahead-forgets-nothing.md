# R62: an arc that stands at a future time forgets nothing (open)

This is what is left of [G7](bug-G7-arcs-apart-in-time.md), which has the cause and the fix that is left to try. It has not been tried.
`TestAnArcWhoseLeapHasSettledStillForgets` shows it, and is marked as open.
