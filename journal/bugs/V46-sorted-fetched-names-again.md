# V46: `Sorted` fetched a group's names again and again

**Fixed.** 40 callers of a new gateway drew 43 MB for a listing of 0.9 MB. Paging through 17 groups in turn fetched each one's names for every page. A first call that timed out kept nothing, so no retry got further.

**Cause.** Callers shared only finished listings, of 16 groups however small.

**Fix.** A group's callers take turns, and one fetch serves all who had come before it began. Names are kept up to 64 MiB, with whatever a failed call had fetched. Its error says how far it got.

**Tests.** `TestCallersThatComeTogetherShareOneListing`, `TestAListingThatTimesOutKeepsWhatItFetched` and `TestNamesAreKeptByTheirSizeAndNotByTheirGroups`.

**Cost.** A caller can wait a round trip for another's turn.
