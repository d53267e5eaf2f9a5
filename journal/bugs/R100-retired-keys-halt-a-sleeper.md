# R100: retired keys can keep a sleeper out for good

**Fixed.** Leaked keys of a retired cohort can feed blocks to a holder that slept through the checkpoint. It stayed out of that arc until its `data/` was deleted. `ringcohort rejoin` now gives up that one copy.

**Open.** A holder that was fed blocks by thieves of retired keys stays out of its arc until you run `rejoin`.

**In full.** A holder that leaked keys of a retired cohort have fed stays out of that arc until its owner runs `rejoin`, since it looks like the last holder of saved writes.

**Concerns** volunteers.

**Shows.** A holder sleeps while its cohort is retired, and a super-majority of that cohort's keys leak. Before the sleeper has the checkpoint, they run that cohort again and feed it blocks.
The true cohort then denies its last block, so it [keeps its data](R32-backups-of-an-earlier-epoch.md), and stays out of that arc until a recovery, or until its owner runs `ringcohort rejoin ARC --accept-loss`. It loses nothing and answers nothing wrongly.

**Test.** `TestASleeperThatRetiredKeysHaveFedRejoins`, marked. `TestASleeperThatStaysOutRejoinsOnItsOwnersWord`.

**Why it stays.** That test is also a run in which the old voters are honest, restored from backups, and confirm a write. The sleeper cannot tell the two apart, and in the second it holds the only copy.
By reading, the keys can also seat it in a made-up cohort whose epoch is above the checkpoint's, which nothing retires.
A whole fix would treat all that a long sleeper takes in as provisional, until it knows that it has the newest checkpoint. Nothing tells it that, since the ring must run with the stewards away.

Two more ways were weighed. The sleeper could give up blocks that are dated after the checkpoint that retired their cohort, but restored homes that never heard of it date their confirmed writes so too.
It could rejoin and keep the copy aside, but that copy must then be erased in the end, which turns this bug into a late loss, or be kept for ever beside the new one, which leaves the owner the same chore and takes twice the room.

**Fixed: the halt.** One forged certificate used to be enough, since a fork's halt was stored for the whole generation. It now ends once a checkpoint has retired the holder's cohort, and more than f voters of the
newest show its last block in their past. It stands if they cannot tell, or if the holder has given the stewards its last statement, on which a recovery may rest.

**Tests.** `TestRetiredKeysCannotHaltASleeperForGood`, `TestACheckpointEndsNoHaltAtATrueFork`, `TestASleeperThatHasAnsweredTheStewardsStaysHalted`.
