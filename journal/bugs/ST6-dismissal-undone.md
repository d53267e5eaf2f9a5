# ST6: a dismissal was undone when its steward left

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** A steward's peers were dismissed, and she was then left out of the council. A peer of hers that had been off went on voting.

**Cause.** Both the draft and the merge dropped every clause about a revoked key, although her cards were kept.

**Fix.** A dismissal lasts for as long as any card of its key does.

**Test.** `TestADismissalOutlastsTheStewardWhosePeersItNames`, and `TestADismissalOutlastsACheckpointThatEndsItsKeyAndKeepsTheCards` for two that miss each other.

**Cost.** None. Peers of version 0.4 still merge two such checkpoints their way, until the next one repeats the dismissal.
