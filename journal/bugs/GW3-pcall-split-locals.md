# GW3: after a caught error, a script's functions wrote to copies of its locals (also V21, M1)

**Fixed.** A tester of the gateways paid four accounts under `pcall`, adding each payment to a local total. One failed. The script credited 30 and debited 10, with no error.

At any error, gopher-lua closed the captured variables of every frame, even those that survived. [Our own evaluator](../exact-scripts.md) has replaced it, and that file has the cost.

`TestEverydayScriptsGiveWhatRedisGives` has the case, and `TestRandomScriptsGiveWhatRedisGives` draws programs that catch errors among closures.
