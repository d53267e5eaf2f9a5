# R72: With few open files, a peer of a newer steward could never be checked

**How it showed.** By reading: a client with under 256 files, or a peer with under 512, refused every peer whose card came from a steward that it had not heard of.

**Cause.** Asking such a peer for its checkpoints (K15) takes 16 places among the callers being turned away, and the budget (N18) gave fewer than that in all.

**Fix.** There are at least 16. The bound on all sockets still holds.

**Test.** `TestTheSmallestMachineHasRoomToHearAStranger`.

**Cost.** None.

**What failed.** Nothing else was tried.
