# Where the slowest waits go

A prototype split each wait by cause with hooks in `commit`, `courier`, `consensus` and `txn`, global state and one worker. Those packages were about to be rewritten.
The simulator already knows which event scheduled which, so each event now keeps that chain, and the product has no part in it. The price is coarser names: waiting for a lock or
for the previous block shows as other rounds' messages and timers. Without `--trace` no chain is kept.
