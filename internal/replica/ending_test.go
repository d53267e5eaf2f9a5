package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// judgeOfSeats is an owner with one opinion of every proposed cohort's members.
type judgeOfSeats struct {
	Owner
	verdict error
}

func (j judgeOfSeats) CheckEnding(*Replica, *wire.Block) error { return j.verdict }

// ending is a voter, and a block that it is asked to vote for.
type ending struct {
	*Replica
	block  *wire.Block
	parent *blocklog.Block
}

// newEnding gives a sound handoff of an empty arc to the same voters, proposed from seat 2.
func newEnding() *ending {
	r := couriertest.New()
	cohort, now := r.Cohorts[0].Proved, wire.TimeOf(r.Now())
	next := cohort.Cohort.Cohort
	next.Voters = slices.Clone(next.Voters)
	next.Epoch, next.Previous, next.Start = cohort.Epoch+1, cohort.ID, wire.Start{Height: 9, Time: now, Bytes: 700}
	return &ending{
		Replica: &Replica{Env: &Env{Host: r.Host, Owner: judgeOfSeats{}}, cohort: cohort, log: new(blocklog.Log)},
		block:   &wire.Block{Round: wire.Round{Term: 2}, Height: 9, Time: now, Next: []wire.Cohort{next}},
		parent:  afterBytes(&wire.Block{Height: 8, Time: now}, 700),
	}
}

func afterBytes(record *wire.Block, bytes uint64) *blocklog.Block {
	b := &blocklog.Block{Block: record, Layer: kv.NewLayer(kv.NewMemory())}
	b.Tally.Bytes = bytes
	return b
}

func (e *ending) verdict() error { return e.judge(e.block, e.parent) }

// split makes the handoff a split, in which the lower half has all the bytes.
func (e *ending) split() {
	lower, upper := e.block.Next[0], e.block.Next[0]
	halves := e.cohort.Arc.Halves()
	lower.Arc.Arc, upper.Arc.Arc, upper.Start.Bytes = halves[0], halves[1], 0
	e.block.Next = []wire.Cohort{lower, upper}
}

func TestASoundEndingIsAccepted(t *testing.T) {
	e := newEnding()
	require.NoError(t, e.verdict())
	e.block.Next[0].First = 2
	require.NoError(t, e.verdict(), "the proposer may stay on")
	e.block.Next[0].Rules = lineage.Rules + 1
	require.NoError(t, e.verdict(), "the rules may be newer than this release")
	e.split()
	require.NoError(t, e.verdict())
}

func TestAnEndingHasNoEntries(t *testing.T) {
	e := newEnding()
	e.block.Entries = make([]wire.Entry, 1)
	require.ErrorContains(t, e.verdict(), "has entries")
}

func TestAnEndingNeedsItsMembersApproved(t *testing.T) {
	e, refusal := newEnding(), errors.New("a far peer is seated")
	e.Owner = judgeOfSeats{verdict: refusal}
	require.ErrorIs(t, e.verdict(), refusal)
}

func TestTheNextCohortsCoverTheArc(t *testing.T) {
	for name, arcs := range map[string]func(whole, lower, upper ring.Arc) []ring.Arc{
		"reports alone":  func(_, _, _ ring.Arc) []ring.Arc { return nil },
		"the whole ring": func(_, _, _ ring.Arc) []ring.Arc { return []ring.Arc{{}} },
		"one half":       func(_, lower, _ ring.Arc) []ring.Arc { return []ring.Arc{lower} },
		"lower twice":    func(_, lower, _ ring.Arc) []ring.Arc { return []ring.Arc{lower, lower} },
		"upper twice":    func(_, _, upper ring.Arc) []ring.Arc { return []ring.Arc{upper, upper} },
		"the arc twice":  func(whole, _, _ ring.Arc) []ring.Arc { return []ring.Arc{whole, whole} },
		"a third cohort": func(whole, lower, upper ring.Arc) []ring.Arc { return []ring.Arc{lower, upper, whole} },
	} {
		t.Run(name, func(t *testing.T) {
			e := newEnding()
			next, halves := e.block.Next[0], e.cohort.Arc.Halves()
			e.block.Next, e.block.Reports = nil, make([]wire.SeatReport, 1)
			for _, arc := range arcs(e.cohort.Arc.Arc, halves[0], halves[1]) {
				next.Arc.Arc = arc
				e.block.Next = append(e.block.Next, next)
			}
			var err error
			require.NotPanics(t, func() { err = e.verdict() })
			require.ErrorContains(t, err, "do not cover the arc")
		})
	}
}

func TestASplitWaitsForItsCensus(t *testing.T) {
	e := newEnding()
	e.split()
	keys := txn.Ranges(e.cohort.Arc.Halves()[1])[0]
	for i := range byte(2) {
		e.parent.Layer.Set(append(slices.Clone(keys.Start), i), make([]byte, txn.CensusBytes))
	}
	require.ErrorContains(t, e.verdict(), "cannot split just now")
}

func TestACoordinatorCannotChooseTheNextOne(t *testing.T) {
	e := newEnding()
	e.block.Next[0].First = 3
	require.ErrorContains(t, e.verdict(), "neither its nearest voter nor this coordinator")
}

func TestRulesNeverGoBack(t *testing.T) {
	e := newEnding()
	e.block.Next[0].Rules--
	require.ErrorContains(t, e.verdict(), "rules are older")
}

func TestTheNextCohortIsWellFormed(t *testing.T) {
	e := newEnding()
	e.block.Next[0].Voters[6] = e.block.Next[0].Voters[5]
	require.ErrorContains(t, e.verdict(), "two seats")
}

func TestTheNextCohortStartsWhereThisOneEnds(t *testing.T) {
	for name, change := range map[string]func(*wire.Cohort){
		"height":     func(c *wire.Cohort) { c.Start.Height++ },
		"time":       func(c *wire.Cohort) { c.Start.Time++ },
		"size":       func(c *wire.Cohort) { c.Start.Bytes++ },
		"epoch":      func(c *wire.Cohort) { c.Epoch++ },
		"generation": func(c *wire.Cohort) { c.Generation++ },
		"previous":   func(c *wire.Cohort) { c.Previous[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			handoff, split := newEnding(), newEnding()
			split.split()
			change(&handoff.block.Next[0])
			change(&split.block.Next[1])
			require.ErrorContains(t, handoff.verdict(), "does not start where this one ends")
			require.ErrorContains(t, split.verdict(), "does not start where this one ends")
		})
	}
}
