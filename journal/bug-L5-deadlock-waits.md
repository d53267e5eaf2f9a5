# A few busy keys stalled for good (L5)

**How it showed.** 26 transactions a second on 12 keys fell to under half after a pause, and stayed there.

**Cause.** A vote that met an older intent waited 250 ms, while its attempt held in another arc the lock that the older one waited for.

**Fix.** Such a vote is refused at once, unless its transaction lies in one arc.

**Tests.** `simring/shared_keys_test.go`.

**Cost.** More attempts when transactions across arcs conflict.
