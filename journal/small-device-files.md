# Small device files

Every device's file held the charter and its checkpoints. At 4,096 arcs that is 1.1 MB of JSON, or 1.9 MB with 10,000 revoked keys, and each change of council keeps another.
A page or an invitation cannot carry that. The goal was 50 kB.

| Option | File | What it costs |
|---|---|---|
| Shorten each anchor's hash to fit | 50 kB | 8 bytes are left for each, which can be forged |
| Keep only the charter, and fetch the rest | 2 kB | 200 to 500 kB from a home's uplink before the first request, and a liar can offer an old checkpoint |
| The app's owner sums the checkpoint up, since the file is trusted anyway | about 20 kB | The device's receipts would convince nobody else |
| **Stewards sign an outline,** with a Merkle root of the anchors | 16 kB; 31 kB after five changes of council | About 450 bytes with an arc's first proof |

Only the last was built. Its figures are the charters' part of the file, with 4,096 anchors, 10,000 revoked keys and 3,000 quotas.
In the simulator, with 64 arcs, 20 first writes took 596 ms with an outline and without.

## What the file still lists

Each anchor's arc, generation and epoch stay, at 2 to 3 bytes each. Two checkpoints can miss each other, and are merged by those ranks. With only a root, a device that met the
later of two such could not tell that it brought a retired cohort back. So the file grows with the ring, and would pass 50 kB at about 10,000 arcs.

We had planned a Merkle root for the revoked keys too. It is needless: no proof of an answer consults that list. A device keeps those that concern it: stewards' root keys, and its app's earlier keys, on which its sealing depends.
Until it [fetches the whole](bugs/E12-outlines-lack-revoked-peers.md) it will talk to a revoked peer, which can only misdirect it, as any peer can.

## What we had to guard

- A steward is shown a checkpoint's lists, and signs its digest. If an outline had its checkpoint's digest everywhere, a draft could show one list and carry the root of another. So `CharterDigest` gives an outline a digest that no steward signs, and only a device's own file and receipts are read otherwise.
- An outline from the network could hide a revocation, so nobody takes one.
- In a receipt, an unsigned list of revoked stewards would shrink the council, and so its threshold, to one. A verifier drops those lists.

A checkpoint under 2 kB keeps the earlier form. Old clients must read it to be told that they are too old.

## Left as it was

A device fetches each later checkpoint whole, once. One that checks a receipt made under an earlier checkpoint than its outline calls it retired, even if the anchor has not moved.
