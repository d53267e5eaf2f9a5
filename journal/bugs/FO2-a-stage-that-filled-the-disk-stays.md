# FO2: a stage that filled the disk is not given up when the arc shrinks

**Open.** A voter whose arc outgrew its disk while it was away can stay behind, even after keys are deleted.

**In full.** A voter that returns to an arc which has outgrown its disk fills that disk with part of a copy. It can then stay behind though the app deletes enough keys, and its arc bears one absence fewer until room is freed or a peer is added. Nothing is lost.

**Concerns** volunteers.

**Found by** a tester of [CR18](CR18-a-stage-counted-as-growth.md)'s fix, on real processes, 4 times of 4. It was there before that fix. Version 0.4 fills the disk and exits.

**Shows.** A voter on a disk of 330 MB missed its arc's growth from 50 to 230 MB, staged about 143 MB, and rightly said that it had no room. The app deleted all but 20 MB.
That copy stood still for the two minutes that it was watched. A restart freed it in one run of two. Started only after the deletes, the voter caught up in 10 s.

**Cause,** by reading. Staged records stay as a head start. A bucket's stale ones go only in the write of its verified piece, and `hasRoomFor` holds that write however much it would free.

**To try.** Apply a held piece's deletions ahead of its values, or clear the stage when a newer state is vouched for. Neither was tried.

**Test.** `TestAVoterWhoseStageFilledItsDiskVotesAgainOnceTheDataHasShrunk` is marked. With only two keys left it passed, presumably since some pieces then only delete.
