# An index of keys by app

## The problem

Heads are stored by position, so a scan read every app's keys and values. An app of one key took 40 s to export beside 500 MB of another's.
At 4 TB that is 877,000 pages, or two days. A check of the arc's counts had cured only the arcs in which the app has nothing.

## Options

| Design | For | Against |
|---|---|---|
| A local index, kept by each store | No copy carries it, and a split leaves it whole | It must follow copies, purges, repairs, pins and uncommitted blocks, each in its own code. Nothing would notice a hole, and a hole loses a key from backups |
| In the state, in fixed buckets of the ring | A split divides it | A young ring's one arc has 65,536 buckets to look in, and arcs narrower than a bucket have none. Old data needs a build anyway |
| **In the state, at the arc's start, and built again after a split** | Copies, scrubs and crashes cover it with no new code. One build serves splits and the upgrade | 68 bytes for each key, and one more write when a key is made or deleted. Until the build ends, scans walk as before |

Only the last was built. A build reads 2 MiB in each block, so a 1 GB arc needs about 500 blocks. An idle arc makes them for it.

A scan still walks the heads while four fifths of the bytes are its own app's, since a walk is cheaper than a get for each key. A pinned scan lays the pin's copies over that,
so the index itself needs no pinning.

## Results

On four real peers of a busy machine, one key beside 500 MB exported in 0.3, 0.1 and 0.1 s. An arc of 10 MB gives it in one page that reads under 2 kB.
`TestScansMatchAFullWalkThroughAnUpgradeAndSplits` compares every app's scan with a walk after each block. `TestASmallAppsScanStaysWholeAndShortThroughCopiesCrashesAndASplit` does so on a simulated ring.
