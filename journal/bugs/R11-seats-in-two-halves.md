# R11: a later seat in one half let retired keys go round another

**How it showed.** By reading [Y4](Y4-borrowed-signature.md)'s fix, and then in a test. A peer last voted in epoch 300 of one half of an arc, and in epoch 210 of the other, or in the arc before it split. Retired keys made up epoch 250 of the whole arc. The peer took that for the second half's present cohort.

**Cause.** A path was traced only from the overlapping seat with the highest epoch. The made-up cohort was earlier than that one, and so passed as history. But the epochs of two halves do not compare.

**Fix.** A path must follow every seat that is the peer's last in some part of the cohort's arc (`Directory.binds`).

**Test.** `TestALaterSeatInOneHalfDoesNotLetAPathGoRoundAnother`.

**Cost.** None.

**What failed.** Nothing else was tried.
