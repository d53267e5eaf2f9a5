# Scripts that are exact, or refused

gopher-lua stored other values than Redis, with no error. It was mended case by case in R1122, R1422 and R1740, and [GW5](bugs/GW5-plain-lua-stored-other-values.md) was the next batch.

## Options

A study ran each beside Redis 7.0.15, on Linux amd64. Cells count wrong results that had no error.

| | gopher-lua, as mended | Lunar 0.1.3 | A prototype of our own |
|---|---|---|---|
| 27 reported cases | 26 | 2 | 0 |
| Random programs | 214 of 480 | 10 of 162,380 | 0 of 63,960 |
| 11,800 pattern calls | 245 | 0 | 0 |
| 8,600 library calls | 972 | 442 | 0 |

No Go module with the real Lua 5.1 was found. Lunar's operators cannot be wrapped, and one chain of `..` took 500 MB under a limit of 32 MiB.
A subset of gopher-lua, checked at load, still gave 15 wrong results in 10,190 programs, and had no functions or patterns.

## What was built

`internal/lua` compiles a script to Go closures in one pass. It goes beyond the prototype in three ways:

| | Why |
|---|---|
| Its own parser | gopher-lua's took 22 invalid fragments of 42,410, and rejected some valid comments. The dependency is gone |
| Tables that place keys as Lua 5.1 does | The prototype refused `pairs` over several keys, and `#` with holes, which would stop everyday scripts |
| Operands read when Lua reads them | The prototype refused a local that changed in mid-expression. Knowing when it is read takes no more code |

Where Redis itself may give either of two results, we give one: the order of keys that are tables or functions, and the place of a key that is set again after a collection may have dropped it.
Lua's own faults stop a script even under `pcall`, since their text names variables by reading bytecode, and a script could store that text.

## The comparison

`TestRandomScriptsGiveWhatRedisGives` draws scripts from `gateway/redis/testdata/grammar.txt`. A new library function needs a form there. CI runs 2,000 of each kind. For more:

    go test ./gateway/redis -v -run RandomScripts -scripts 300000 -scripts.seed 3

With that seed, none of 1,030,000 gave another result than Redis 7.0.15:

| Kind | Scripts | Both failed | Only we refused |
|---|---|---|---|
| Programs | 100,000 | 0 | 50 |
| Tables | 30,000 | 0 | 0 |
| Patterns | 300,000 | 47,764 | 0 |
| Library calls | 300,000 | 53,501 | 4,481 |
| Fragments of source | 300,000 | 191,559 | 117 |

## Cost

Scripts that use logarithms or trigonometry, or catch Lua's faults, are now refused. The evaluator has about 3,000 lines, in place of 520 of mends. Its speed was not compared. Only amd64 was compared with Redis.
