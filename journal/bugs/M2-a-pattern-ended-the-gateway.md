# M2: one pattern ended the gateway, and others escaped a script's limits (also M8, J36, D12, V27)

**Fixed.** A reader of the libraries overflowed Go's stack with a pattern of four million brackets, which could come from `ARGV`. The first match of `gmatch` in 20 MB took 1.4 GB,
a `gsub` of 528 kB took over 5 s, and any number of runaway patterns kept their cores after their callers had been answered.

gopher-lua's matcher had no bounds. [Our own evaluator](../exact-scripts.md) counts a pattern's steps and depth like any others, and runs on its caller's goroutine.
A script that passes 65,536 steps or 1 MiB needs one of four places, so runaways together are bounded too. The cost is that such scripts may wait for each other. That was not timed.

`TestNoPcallHidesALimitOrARefusal`, `TestPatternsTakeTheLargestValues`, `TestEveryKindOfWorkMeetsALimit` and `TestOnlyAFewHeavyScriptsRunAtOnce` show it.
