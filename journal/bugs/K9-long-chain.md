# K9: the chain of checkpoints outgrew a message

**Showed.** After three stewards with 97,000 cards each had left, the chain was 10.5 MB and `revoke` failed.

**Cause.** Each checkpoint repeated every list of kept cards, and the steward and each peer sent each other the whole chain, twice a second. The links that went down were X1.

**Fix.** A checkpoint leaves out the lists of earlier ones, which merging keeps in force on older peers too. A new message, `CheckpointSwap`, says what each end has, and carries 2 MB or one checkpoint of what the other lacks. Gossip and `Located` are cut to the same pages. A steward refuses to sign a checkpoint that no message could carry.

**Tests.** `TestARevocationCanBePublishedAfterThreeStewardsHaveLeft`, `TestAChainLongerThanAMessageReachesEveryone`.

**Cost and limits.** The chain still grows by 18 bytes for each kept card. Stewards of an earlier release refuse drafts that leave lists out. With a chain over 12 MiB, a revoked app is shut out without being told why.
