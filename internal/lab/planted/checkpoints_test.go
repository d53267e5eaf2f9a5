package planted

import "testing"

func TestTrustNeedsEveryRule(t *testing.T) {
	const merge, adopt, card = "identity/merge.go", "identity/adopt.go", "identity/card.go"
	expectCaught(t, "identity", []removal{
		{"revocations add up", merge, "merged.Revoked = append(merged.Revoked, key)", skipped, "TestNoLaterCheckpointDropsARevocation"},
		{"settings never fall", merge, "merged.Settings = Raise(old.Settings, next.Settings)", skipped, "TestNoLaterCheckpointLowersTheSettings"},
		{"anchors never go back", merge, "merged.Anchors = laterAnchors(old.Anchors, next.Anchors)", skipped, "TestNoLaterCheckpointBringsBackARetiredCohort"},
		{"a retired steward stays out", merge, "merged.Council = old.Council", skipped, "TestNoLaterCheckpointBringsBackARetiredSteward"},
		{"a list of kept cards never grows", merge, "clause.Kind == wire.ClauseKeep && wasRevoked[clause.Key]", alwaysFalse, "TestAnEndedKeyKeepsOnlyTheListedCards"},
		{"an ended key voids other cards", card, "t.Withdrawn(&grant.Card)", alwaysFalse, "TestAnEndedKeyKeepsOnlyTheListedCards"},
		{"a late checkpoint needs the present council", adopt, "o.signedBy(t.Council())", noError, "TestStewardsWhoHaveLeftOfficeAddNoLateCheckpoint"},
		{"so does each of a chain", adopt, "o.signedBy(c) == nil", alwaysTrue, "TestARevocationAndAChangeOfCouncilMergeInAnyOrder"},
		{"a late checkpoint leaves the chain sound", adopt, "err != nil && i < at", alwaysFalse, "TestStewardsWhoHaveLeftOfficeAddNoLateCheckpoint"},
		{"a revoked root key is off the council", merge, "slices.Contains(revoked, s.Root)", alwaysFalse, "TestARevokedRootKeySignsNothing"},
	})
}
