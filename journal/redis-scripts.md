# Redis scripts and scans

Of eight common libraries, one passed once keys could expire. Those for sessions and caches also list keys, and every lock and rate limiter sends Lua. All eight now pass `gateway/redis/libraries.sh`.

## Where a script runs

On the voters it would take one trip to the ring. But 19 strangers would need its plain values, and a Lua that gives the same result on each for ever. So the gateway runs it on a draft, which costs a read and a write.
Alone, that lets a hot rate limit pass one hit for each such pair. Scripts that wait for the same keys therefore share a draft, up to 128 of them. Separate gateways still contend, and retry.

## Bounds

[The evaluator](exact-scripts.md) charges for steps, bytes and depth. A plain limit of 100 ms on the clock would fail sound scripts on a busy gateway, and Go cannot time a goroutine's CPU. So it also takes five million steps.

## Scans

One arc a call would take 4,096 round trips in a row. A step reads 128 arcs at once. A reply has at most 128 keys, since libraries put them all into one `MGET` or `DEL`.
`FLUSHDB` would take an app's ledger along with its cache, so it needs `--allow-flush`.
