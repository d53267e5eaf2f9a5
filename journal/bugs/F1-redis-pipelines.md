# F1: a stock client's pipeline was applied four times

**How it showed.** go-redis gives a pipeline 5 s and then sends all of it again. At 300 ms a write, 17 commands were enough, and the gateway also went on with the commands of closed connections.

**Cause.** One trip to the ring for each command, and no reading until it was done.

**Fix.** A goroutine reads ahead. Neighbouring commands on keys share a transaction: with no read at all if they are only `SET`, `MSET`, `INCR` and `RPUSH`, and otherwise as a draft. A batch that changed nothing because of one command, or of contention, is halved. After the end of input the gateway asks the socket whether it has been reset, so a closed client gets nothing more begun and a half-closed one is served.

**Test.** `gateway/redis/pipeline_test.go`, which also compares random pipelines with `redis-server`.

**Cost.** One arc that is out fails the commands batched with its own. A key that is made and deleted within one batch trips no watch on its absence. On a real network one more batch may begin before the reset arrives. A client that resends a pipeline which really did time out still applies it twice, as with Redis itself: the protocol has no request id.

**What failed.** Running commands side by side would let others see them out of order. Taking every end of input for a close would drop the commands of `nc -N`.

The gateway has also been tried with `redis-cli`, `redis-benchmark -t set,get,incr,rpush,mset`, node-redis 6.4 and redis-py 7.4 (both protocols), redis-py 4.3 and ioredis 6.2.
