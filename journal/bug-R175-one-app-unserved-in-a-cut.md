# R175: a key that is locked across a cut is blamed on its sound arc

**Open.** No fix has been tried.

**How it showed.** `ringlab sim scenarios/audit-healing.json --seed 430024` breaks `serves`, at b38b735 and at 5925071. A third of the peers are cut off for 39 s, with one of an arc's seven voters.
Of the other six, three only dial out, and one restarts. Every app is on the larger side. App 2 got no answer to any of its 8 requests to that arc: "3 of 7 voters answered" for reads, and 1 of 7 for a write.
The other two apps were served in under a second, but for one read across arcs. The coordinator and its term never changed. Nothing was lost.

**Cause.** Those requests were for `member/12`. A swap with `member/8`, in arc `0110*`, had locked it 0.4 s before the cut took that arc. Such a lock is documented, and lasts until the other arc serves.
Two things are wrong: the error blames the sound arc, and `serves` does not know of such locks.

**Test.** `TestEveryAppIsServedByASoundArcThroughAWideCut` replays the seed.
