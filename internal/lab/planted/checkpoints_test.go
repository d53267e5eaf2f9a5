package planted

import "testing"

func TestTrustNeedsEveryRule(t *testing.T) {
	const merge, trust, card = "identity/merge.go", "identity/trust.go", "identity/card.go"
	expectCaught(t, "identity", []removal{
		{"revocations add up", merge, "merged.Revoked = append(merged.Revoked, key)", skipped, "TestNoLaterCheckpointDropsARevocation"},
		{"anchors never go back", merge, "merged.Anchors = laterAnchors(old.Anchors, next.Anchors)", skipped, "TestNoLaterCheckpointBringsBackARetiredCohort"},
		{"a retired steward stays out", merge, "merged.Council = old.Council", skipped, "TestNoLaterCheckpointBringsBackARetiredSteward"},
		{"a list of kept cards never grows", merge, "clause.Kind == wire.ClauseKeep && wasRevoked[clause.Key]", alwaysFalse, "TestAnEndedKeyKeepsOnlyTheListedCards"},
		{"an ended key voids other cards", card, "t.Withdrawn(&grant.Card)", alwaysFalse, "TestAnEndedKeyKeepsOnlyTheListedCards"},
		{"a late checkpoint needs the present council", trust, "t.checkCharter(&old.charter.Council, late) != nil", alwaysFalse, "TestStewardsWhoHaveLeftOfficeAddNoLateCheckpoint"},
		{"a late checkpoint leaves the chain sound", trust, "t.checkCharter(&inForce(chain[:i]).Council, &chain[i]) != nil", alwaysFalse, "TestStewardsWhoHaveLeftOfficeAddNoLateCheckpoint"},
	})
}
