package planted

import "testing"

// oneFewer is for a count of signatures.
const oneFewer form = "map[bool]int{true: -1}[%s] + %s"

func TestBridgesNeedEveryRule(t *testing.T) {
	const bridge, forgeries = "lineage/bridge.go", "TestABridgeNeedsMoreThanFVotersOfATrustedStart"
	const bounds, seats = "TestABridgeStaysWithinItsStartsArcAndGeneration", "TestAPeerOnlyChecksResultsByBridgesWhereItHasHadASeat"
	expectCaught(t, "lineage", []removal{
		{"more than f sign", bridge, "c.Faults()+1", oneFewer, forgeries},
		{"they sign both ends, and nothing else", bridge, "link.End.Vote != wire.BridgeVote(c.ID, link.End.Vote.Block)", alwaysFalse, forgeries},
		{"no path skips by a bridge's signers", "lineage/path.go", "trusted.IsBridge() || later.IsBridge()", alwaysFalse, forgeries},
		{"it stays in its arc", bridge, "!c.Arc.Covers(later.Arc.Arc)", alwaysFalse, bounds},
		{"and in its generation", bridge, "later.Generation != c.Generation", alwaysFalse, bounds},
		{"a seat needs the lineage", bridge, "d.lastSeat(c.Arc.Arc) != nil", alwaysFalse, seats},
	})
}
