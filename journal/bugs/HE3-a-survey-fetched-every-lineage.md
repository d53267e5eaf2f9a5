# HE3: a survey of the ring fetched every arc's whole lineage

**Fixed.** In a large ring with a month-old checkpoint, `health`, `apps` and `recover --all` would have fetched about a gigabyte, and checked it for many minutes, before they said or did anything.

**Concerns** stewards.

**Found by** reading what the target's recovery would do with 1,024 arcs. It had only run with four, and the simulator has no steward.

**Cause.** A steward's visit takes whole lineages, since what it proves may become an anchor. A survey names none, but asked for them too. Each is [1.1 MB](../large-checkpoints.md) under harsh churn.

**Fix.** It takes bridges, as a client does. Only the arcs that are out are asked for their lineages.
`target-loss` on 40 real peers then had two arcs back 49 s after the command began, most of which is four waits of 10 s. It was not run with many arcs.

**Test.** `TestAViewOfTheWholeRingFetchesNoLineage`.
