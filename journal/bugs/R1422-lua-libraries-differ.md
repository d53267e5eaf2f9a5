# R1422: some of Lua's functions gave other results than in Redis

**Fixed.** With no error, `table.remove(t, 0)` removed the last element, and `table.remove(t)` nothing once that had been set to nil. `gsub` with a limit of 0 replaced everything, `find` of an empty pattern ignored its start,
a frontier (`%f`) never matched, and a fraction that was given as a string had 17 digits. `table.sort` failed after the last element was set to nil.

**Concerns** apps.

These were gopher-lua's, which [our own evaluator](../exact-scripts.md) has replaced. `TestScriptsComputeWhatRedisDoes` compares each with a real Redis.
