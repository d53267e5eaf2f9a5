package reads_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (v *voter) ask(app wire.ID, queries ...wire.Query) {
	for i := range queries {
		queries[i].App = app
	}
	grant := v.Ring.Grant
	grant.Card.App = app
	v.server.Read(host.Sender{Addr: host.Addr{ID: wire.Key{0xc1}}, Grant: &grant}, &wire.Read{Cohort: v.Cohort.ID, Queries: queries})
}

func gets(ops int, label []byte) (q wire.Query) {
	for range ops {
		q.Ops = append(q.Ops, wire.Op{Kind: wire.OpGet, Label: label})
	}
	return q
}

func TestOneAppsWaitingReadsAreBoundedAndLeaveRoomForAnothers(t *testing.T) {
	for name, flood := range map[string]struct {
		query wire.Query
		times int
	}{"many": {gets(1, nil), 40_000}, "large": {gets(txn.MaxOps, make([]byte, txn.MaxLabelBytes)), 200}} {
		lead := cohort(t)[0]
		gatherer := lead.server.Lead(lead, lead)
		for range flood.times {
			lead.ask(wire.ID{1}, flood.query)
		}
		waiting := gatherer.Waiting()
		require.Positive(t, waiting, name)
		require.Less(t, waiting*flood.query.Msgsize(), 16<<20, name)
		lead.ask(wire.ID{2}, gets(1, nil))
		require.Equal(t, waiting+1, gatherer.Waiting(), name)

		gatherer.Send()
		waiting = gatherer.Waiting()
		lead.ask(wire.ID{1}, flood.query)
		require.Equal(t, waiting+1, gatherer.Waiting(), "%s: a round makes room", name)
	}
}

func TestAnAppsSlowReadsLeaveRoomForItsSmallGets(t *testing.T) {
	for name, peerBytes := range map[string]int{"in the arc": 1 << 30, "in the whole peer": 1 << 20} {
		lead := cohort(t)[0]
		lead.server.HasRoom = func(app wire.ID, bytes int, _ bool) bool {
			own, all := lead.server.Held(app)
			return own+all+bytes <= peerBytes
		}
		gatherer := lead.server.Lead(lead, lead)
		for range 40_000 {
			lead.ask(wire.ID{1}, wire.Query{Ops: []wire.Op{{Kind: wire.OpScan}}})
		}
		waiting := gatherer.Waiting()
		require.True(t, 0 < waiting && waiting < 40_000, "%s: %d wait", name, waiting)
		for range 100 {
			lead.ask(wire.ID{1}, gets(1, nil))
		}
		require.Equal(t, waiting+100, gatherer.Waiting(), name)
	}
}

func TestAWaitingReadDoesNotKeepTheLargeMessageThatItCameIn(t *testing.T) {
	voters := cohort(t)
	gatherer := voters[0].server.Lead(voters[0], voters[0])
	for _, v := range voters[:2] {
		junk := make([]byte, 8<<20)
		buffer := weak.Make(&junk[0])
		v.ask(wire.ID{1}, gets(1, nil), gets(1, junk))
		runtime.GC()
		require.True(t, buffer.Value() == nil)
	}
	require.Equal(t, 1, gatherer.Waiting())
}
