# Certified blocks that nobody can fetch

One lying coordinator could stop an arc for good, in two ways. It certified a block in each of 16 terms and hid the certificates, so
voters shed blocks that they had signed. It then showed one certificate, and every voter waited for that block: none would lead,
complain or finish a restart. Or it certified two 7 MB blocks in a row. Holders take only blocks that a certificate proves, the
first block's certificate was not kept, and the two fit no message. `internal/lab/liars/stall_test.go` plays both.

## Keep everything signed, or wait for nothing

| Option | Why not, or why |
|---|---|
| Never shed a signed block | Each term can add 8 MiB. Refusing to vote when the pile is high stops an honest coordinator too, unless its first two blocks are empty, which adds two round trips to every failover. Empty blocks would still pile up without bound |
| Ignore certificates of earlier terms | Mends the first test only. A certificate of the present term can name a block that only voters behind NAT hold |
| **Wait only for what q voters report** | Chosen. An honest voter reports only a certificate whose block it keeps, and safety needs no other |

So a term opens, and a restart ends, on any q answers whose blocks are here. A missing block excuses the coordinator, and delays a
restart, for three failed fetches. The restart waits that long, rather than not at all, because it helps when more than f disks are old.

The first version of the fix made the old tests pass for the wrong reason: a voter now also keeps the last block that it signed, and
that was the very block whose certificate they showed. They now look on a voter's disk for one that is really gone.

## Blocks that fit no message

| Option | Why not, or why |
|---|---|
| Refuse a block if it and its uncommitted ancestors exceed one message | Empty blocks must stay allowed, and enough of those exceed it too. It does nothing for an arc that is stuck already |
| Keep every block's own certificate | A second record for each block, and a new position to ask from, since a needed certificate can be lower than the asker's highest |
| **Send them last first** | Chosen. A certificate proves the last block, and each block's parent hash proves the one before. Nothing unproved is held |

The sender decides when to go backwards. If the asker did, a liar could hand it the newest committed block and have it walk back
through all that it had missed, in memory. A limit of 16 MiB on the uncommitted ancestors of a block with entries bounds what is held.

## Who may fetch

Blocks went to any peer that asked. Allowing only members and peers invited in that epoch raised the bytes moved in
`TestArcsReachPeersThatTheFoundersDoNotKnow` from 9.9 MB to 24.9: a newcomer was refused the last blocks of each epoch that ended
under it, and copied the arc again. Remembering a guest for 10 minutes, by arc, gives 9.6.
