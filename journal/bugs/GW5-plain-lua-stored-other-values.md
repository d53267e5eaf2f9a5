# GW5: plain Lua stored other values than in Redis (also V22, M3, M4, M5, M6, M7)

**Fixed.** A tester of the gateways and a reader of the libraries found about 25 cases, none with an error. `{'a', n = f()}` gained an item, `[^%w-_]` matched everything, `for k in next, t` skipped its turns,
`1 % 0.1` and `tonumber('0x1f', 16)` differed, and `math.randomseed` did nothing. Scripts that shared a draft all got one `TIME`.

All but the last were gopher-lua's, and this was the fourth round of them. [Our own evaluator](../exact-scripts.md) has replaced it, and that file has the cost. `TIME` now reads the clock, and a gateway gives no microsecond twice in a row.

`TestEverydayScriptsGiveWhatRedisGives`, `TestRandomScriptsGiveWhatRedisGives` and `TestScriptsThatShareADraftGetDifferentTimes` show it.
