# GW4: a script that was stopped at its limit committed half of its writes

**Fixed.** A tester of the gateways ran `return pcall(transfer)`, where `transfer` computed for too long between a debit and a credit. The reply was null, and only the debit was saved.

The limit was an ordinary Lua error. In [our own evaluator](../exact-scripts.md), a limit or a refusal is a different panic from the one that `pcall` catches.
The same mistake let `redis.pcall` hide a command that Redis would have run, such as `HSET` or one on a key outside `KEYS`, so that the script went on without it. Those now stop it too.

`TestNoPcallHidesALimitOrARefusal` shows both. The cost is that a script cannot probe for a command with `redis.pcall`.
