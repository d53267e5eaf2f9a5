package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ending is a block that ends an epoch, as a coordinator puts it together.
type ending struct {
	*testRing
	arc     *testArc
	reports []wire.SeatReport
}

// say adds a line to the first so many reports.
func (e *ending) say(voters int, member wire.Member, marks wire.Marks) {
	for i := range voters {
		e.reports[i].Sightings = append(e.reports[i].Sightings, wire.Sighting{Member: member, Marks: marks})
	}
}

func (e *ending) block() *wire.Block {
	for i := range e.reports {
		report := &e.reports[i]
		report.Signature = e.byID[report.Voter].key.Sign(reportClaim(e.trust, *report).Digest)
	}
	return &wire.Block{Time: wire.TimeOf(e.Now()), Next: Decide(standard, e.arc.Cohort, e.reports), Reports: e.reports}
}

// newEnding has every voter report that the tenth is absent, and that the second standby is ready.
func newEnding(r *testRing) *ending {
	e := &ending{testRing: r, arc: r.arcs[0]}
	for _, voter := range e.arc.Voters {
		e.reports = append(e.reports, wire.SeatReport{Cohort: e.arc.ID, Voter: voter.ID, Time: wire.TimeOf(r.Now())})
	}
	e.say(19, e.arc.Voters[9], wire.MarkAbsent)
	e.say(19, e.arc.Standbys[1], wire.MarkReady)
	return e
}

func TestEachFactNeedsItsShareOfTheReports(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a, stranger := r.arcs[0], r.joinNear(r.arcs[0], true).Member
	votes := func(m wire.Member) func(wire.Cohort) bool {
		return func(next wire.Cohort) bool { return slices.Contains(next.Voters, m) }
	}
	dropped := func(m wire.Member) func(wire.Cohort) bool {
		return func(next wire.Cohort) bool { return !has(next.Voters, m.ID) && !has(next.Standbys, m.ID) }
	}
	moved := a.Voters[2]
	moved.Public = false
	for name, test := range map[string]struct {
		member  wire.Member
		marks   wire.Marks
		needed  int
		follows func(wire.Cohort) bool
	}{
		"a nearer standby is ready": {a.Standbys[0], wire.MarkReady, 7, votes(a.Standbys[0])},
		"a standby is gone":         {a.Standbys[3], wire.MarkAbsent | wire.MarkGone, 13, dropped(a.Standbys[3])},
		"a voter is leaving":        {a.Voters[3], wire.MarkLeaving, 13, dropped(a.Voters[3])},
		"a voter is unwilling":      {a.Voters[3], wire.MarkUnwilling, 13, dropped(a.Voters[3])},
		"a voter has moved":         {a.Voters[2], wire.MarkMoved, 13, votes(moved)},
		"a stranger is due a vote":  {stranger, wire.MarkEntrant | wire.MarkNearest, 13, votes(stranger)},
		"a stranger is due a place": {stranger, wire.MarkEntrant, 13, func(next wire.Cohort) bool { return has(next.Standbys, stranger.ID) }},
	} {
		for _, voters := range []int{test.needed - 1, test.needed} {
			e := newEnding(r)
			if test.marks&(wire.MarkLeaving|wire.MarkUnwilling) != 0 {
				e.say(19, a.Standbys[2], wire.MarkReady)
			}
			e.say(voters, test.member, test.marks)
			block := e.block()
			require.NoError(t, CheckEnding(r.trust, a.Cohort, block), name)
			require.Equal(t, voters == test.needed, test.follows(block.Next[0]), "%s, say %d", name, voters)
			require.Len(t, block.Next[0].Voters, 19, name)
		}
	}
}

func TestASplitAndNewRulesNeedASuperMajority(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	for _, voters := range []int{12, 13} {
		e := newEnding(r)
		for i := range voters {
			e.reports[i].Split, e.reports[i].Rules = true, e.arc.Rules+1
		}
		next := e.block().Next
		require.Len(t, next, voters-11)
		require.Equal(t, e.arc.Rules+uint32(voters-12), next[0].Rules)
	}
}

func TestVotersRefuseAnEndingThatItsReportsDoNotBearOut(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a := r.arcs[0]
	require.NoError(t, CheckEnding(r.trust, a.Cohort, newEnding(r).block()))
	for name, spoil := range map[string]func(e *ending){
		"too few reports":    func(e *ending) { e.reports = e.reports[:12] },
		"a report repeated":  func(e *ending) { e.reports[1] = e.reports[0] },
		"a standby's report": func(e *ending) { e.reports[0].Voter = a.Standbys[0].ID },
		"another cohort's":   func(e *ending) { e.reports[0].Cohort[0]++ },
		"an old report":      func(e *ending) { e.reports[0].Time = e.reports[0].Time.Add(-wordLasts - time.Second) },
		"a peer named twice": func(e *ending) { e.say(1, a.Voters[9], wire.MarkAbsent) },
		"an oversized report": func(e *ending) {
			for i := range maxSightings(standard) {
				e.say(1, wire.Member{ID: wire.Key{byte(i)}}, wire.MarkEntrant)
			}
		},
	} {
		e := newEnding(r)
		next := e.block().Next
		spoil(e)
		block := e.block()
		block.Next = next
		require.Error(t, CheckEnding(r.trust, a.Cohort, block), name)
	}
	for name, spoil := range map[string]func(b *wire.Block){
		"a forged report":       func(b *wire.Block) { b.Reports[5].Shrink = true },
		"another cohort":        func(b *wire.Block) { b.Next[0].Voters[18] = a.Standbys[6] },
		"reports and no ending": func(b *wire.Block) { b.Next = nil },
		"no change at all":      func(b *wire.Block) { b.Next, b.Reports = []wire.Cohort{a.Cohort.Cohort}, nil },
	} {
		block := newEnding(r).block()
		spoil(block)
		require.Error(t, CheckEnding(r.trust, a.Cohort, block), name)
	}
}

func TestReportsWithoutSightingsMoveNoSeat(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a := r.arcs[0]
	cohort := a.Cohort.Cohort
	cohort.Voters, cohort.Standbys = slices.Concat(a.Voters[:18], a.Standbys[:1]), slices.Concat(a.Voters[18:], a.Standbys[1:])
	a.Proved = r.prove(cohort)
	for _, sighted := range []int{12, 13} {
		e := newEnding(r)
		for i := range e.reports {
			e.reports[i].Sightings = nil
		}
		e.say(sighted, a.Standbys[0], wire.MarkReady)
		require.Len(t, e.block().Next, sighted-12)
	}
}

func TestAClosingCohortHasOneEndingWhateverIsReported(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	live := r.arcs[0].Cohort
	old := live.Cohort
	old.Rules = lineage.LiveRules - 1
	e := &ending{testRing: r, arc: &testArc{Proved: r.prove(old)}, reports: make([]wire.SeatReport, 19)}
	e.say(19, old.Voters[9], wire.MarkAbsent)
	e.say(19, old.Standbys[0], wire.MarkReady)
	same := wire.Cohort{Arc: old.Arc, Rules: lineage.LiveRules, Voters: old.Voters, Standbys: old.Standbys}
	require.Equal(t, []wire.Cohort{same}, Decide(standard, e.arc.Cohort, e.reports))

	allows := func(cohort *lineage.Cohort, next ...wire.Cohort) bool {
		return CheckEnding(r.trust, cohort, &wire.Block{Next: next}) == nil
	}
	require.True(t, allows(e.arc.Cohort, same))
	require.False(t, allows(live, same), "a live cohort needs reports")
	newer := same
	newer.Rules++
	for _, other := range [][]wire.Cohort{{old}, {newer}, {same, same}, Decide(standard, live, e.reports)[:1]} {
		require.False(t, allows(e.arc.Cohort, other...))
	}
}

// Liars report only their accomplice, and the honest voters that complete the super-majority report a nearer stranger too.
func TestAStrangerIsNotLeftOutForAFartherOne(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a := r.arcs[0]
	near, far := r.nearest(a.Arc.Centre())[30].Member, r.nearest(a.Arc.Centre())[59].Member
	for _, test := range []struct {
		naming int
		seated bool
	}{{7, true}, {6, false}} {
		cohort := a.Cohort.Cohort
		cohort.Standbys = nil
		e := &ending{testRing: r, arc: &testArc{Proved: r.prove(cohort)}, reports: make([]wire.SeatReport, 13)}
		e.say(13, a.Voters[9], wire.MarkAbsent)
		e.say(13, far, wire.MarkEntrant|wire.MarkNearest)
		e.say(test.naming, near, wire.MarkEntrant|wire.MarkNearest)
		next := Decide(standard, e.arc.Cohort, e.reports)[0]
		require.Equal(t, test.seated, has(next.Voters, near.ID), "%+v", test)
		require.Equal(t, !test.seated, has(next.Voters, far.ID), "%+v", test)
	}
}

// The honest reports are split between those that await some nearer strangers and those that name them. Liars name only their accomplice.
func TestNoSplitOfTheReportsGetsAStrangerAPlacePastNearerOnes(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a := r.arcs[0]
	strangers := r.nearest(a.Arc.Centre())[26:]
	for nearer := 1; nearer <= 8; nearer++ {
		for naming := range 8 {
			cohort := a.Cohort.Cohort
			cohort.Standbys = nil
			e := &ending{testRing: r, arc: &testArc{Proved: r.prove(cohort)}, reports: make([]wire.SeatReport, 13)}
			accomplice := strangers[nearer].Member
			e.say(13, accomplice, wire.MarkEntrant)
			for _, peer := range strangers[:nearer] {
				e.say(7, peer.Member, wire.Awaited)
				for _, report := range e.reports[:naming] {
					report.Sightings[len(report.Sightings)-1].Marks = wire.MarkEntrant
				}
			}
			var standbys []wire.Member
			if next := Decide(standard, e.arc.Cohort, e.reports); next != nil {
				standbys = next[0].Standbys
			}
			require.Equal(t, nearer < 7, has(standbys, accomplice.ID), "%d nearer, named by %d", nearer, naming)
			require.Equal(t, naming > 0, has(standbys, strangers[0].ID), "%d nearer, named by %d", nearer, naming)
		}
	}
}

func TestOneReportGetsAnAwaitedStrangerNoVote(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a := r.arcs[0]
	near, far := r.nearest(a.Arc.Centre())[30].Member, r.nearest(a.Arc.Centre())[31].Member
	cohort := a.Cohort.Cohort
	cohort.Standbys = nil
	e := &ending{testRing: r, arc: &testArc{Proved: r.prove(cohort)}, reports: make([]wire.SeatReport, 13)}
	e.say(13, a.Voters[8], wire.MarkAbsent)
	e.say(13, a.Voters[9], wire.MarkAbsent)
	e.say(13, far, wire.MarkEntrant)
	e.say(13, near, wire.Awaited)
	e.reports[0].Sightings[3].Marks = wire.MarkEntrant | wire.MarkNearest
	next := Decide(standard, e.arc.Cohort, e.reports)[0]
	require.True(t, has(next.Voters, far.ID))
	require.False(t, has(next.Voters, near.ID))
	require.True(t, has(next.Standbys, near.ID))
}
