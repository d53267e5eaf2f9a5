# A short absence needs no scan

**A holder keeps blocks up to a sixteenth of its arc's size, and a scan opens one iterator for each bucket.**

Holders kept 1,024 to 2,048 blocks, which is under three minutes of a busy arc. A voter that missed more compared all of the arc with f + 3 others, who each read what they had not hashed.
The figures are from prototypes on four real voters, one run each. They were not taken again.

| Change | Trial | Before | After |
|---|---|---|---|
| More blocks | A voter of 2.3 GB misses 6 MB in 67 s: its return; what another voter reads | 35 s; 3.4 GB | 4.3 s; 13 MB |
| One scan a bucket, which borrows the store's bytes | A scrub of 1.5 GB, on two peers: CPU | 15.6 and 15.9 s | 8.6 and 12.7 s |

`TestAVoterOfALargeArcReplaysWhatItMissed` has a voter miss 2,500 blocks.

Blocks still go after 10 to 20 minutes, since they hold deleted values, so a longer absence needs a comparison. They also give way to a full disk, as before.
Keeping them costs up to a sixteenth more disk in a busy arc. They now live long enough to be compacted, and what that writes to flash was not measured.
An arc of under 64 MiB keeps what it did, since comparing it is cheap.
