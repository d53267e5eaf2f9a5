# N3: unsigned checkpoints stopped a peer for half a minute

**Showed.** A message with 65,536 empty checkpoints took 25 to 35 s of the loop in a ring of 4,096 arcs.

**Cause.** Each one made the peer hash its own checkpoint again, and a late false one was no error, so the rest followed.

**Fix.** The chain keeps its digests. A batch stops at the first checkpoint that is not genuine, skips repeats, and remembers the genuine ones that add nothing. Only a steward's visit is answered with the whole chain.

**Tests.** `TestUnsignedCheckpointsCostLittleToRefuse`, which counts signature checks and memory.

**Cost and limits.** None.
