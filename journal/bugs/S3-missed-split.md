# S3: a voter that slept through a split was blank in one half

**Showed.** Two voters were off for 15 minutes across a split, and five others then died. One half served with 14 voters. The other had the same 14, of which 12 could vote, and never served again.

**Cause.** The old holding was replaced by one half, which inherited "not blank". The other half was found later, with no older holding to inherit from.

**Fix.** As [S2](S2-dropped-holdings.md): the parent's note covers both halves.

**Test.** `TestVotersThatMissedASplitCountInBothHalves`.

**Cost.** None beyond S2's.
