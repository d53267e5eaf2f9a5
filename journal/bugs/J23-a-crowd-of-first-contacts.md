# J23: a crowd of first contacts stops arcs on slow lines

**Open.** If a hundred new clients arrive at once at peers whose uplinks have 2 Mbit/s, other apps' writes time out for some seconds. Nothing is lost.

**Concerns** apps.

**Found by** the author of the [work on overload](../overload.md).

**Showed.** In the simulator, on four peers with eight arcs. Each client makes one write. The same crowd [seldom](LD1-a-known-crowd-delays-a-write.md) does harm if each has written before, unless each makes three writes, which is [J45](J45-a-crowds-flood-fails-another-app.md).

**Cause.** A client asks again, and asks other peers, while its answers wait on the full uplinks. In 5 s the peers sent 1,525 answers to lookups, of 1 MB, and 1,173 redirects, and they also changed coordinators. No fix was tried.

**Test.** `TestACrowdOfFirstContactsStopsNoArc` is marked, and `TestACrowdThatKnowsTheArcsStopsNone` is its control. On seeds 1 to 6 a write failed in three runs of the first, and in two of the second. With 150 clients one failed in every run of both.
