# R961: a watch's check reads the whole value from the voters' stores

**Limit.** An idle watch sends no value, but each voter reads it from its store every 24 s. Several hundred clients that watch values near 1 MiB in one arc would slow that app's reads there.

**Concerns** apps.

A key's version and value are one record. What a query reads beyond its answer is charged to its app at 32 MiB a second, which by arithmetic is about 800 such watches. Watchers in one client or gateway count once.
Lifting it needs the version stored apart from the value, or a cache of versions on the path by which voters sign reads.

`BenchmarkIdle`, in `internal/watch`, shows the bytes that are read.
