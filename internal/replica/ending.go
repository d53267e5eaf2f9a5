package replica

import (
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Propose asks the coordinator's next block to end the epoch. Only the arcs, rules and members
// of next are read.
func (r *Replica) Propose(next []wire.Cohort, reports []wire.SeatReport) {
	if r.Leading() {
		r.lead.ending = &wire.Block{Next: next, Reports: reports}
		r.lead.Wake(0)
	}
}

// Halves is the sizes that a split would give, if the arc can split now.
func (r *Replica) Halves() (sizes [2]uint64, ok bool) { return r.halvesAfter(r.log.Root()) }

func (r *Replica) halvesAfter(b *blocklog.Block) (sizes [2]uint64, ok bool) {
	sizes, ok = txn.Split(r.log.StateAfter(b), r.cohort.Arc.Arc, b.Tally)
	if r.Declared != nil {
		upper := min(r.Declared.Upper(r.cohort.Arc.Arc), sizes[0])
		sizes = [2]uint64{sizes[0] - upper, sizes[1] + upper}
	}
	return sizes, ok
}

// Reserved is the room that the arc's imports hold, beyond its bytes.
func (r *Replica) Reserved() uint64 {
	return txn.Reserved(r.log.StateAfter(r.log.Root()), r.cohort.Arc.Arc, wire.TimeOf(r.Host.Now()))
}

// Passing is the part of the arc's bytes that goes by itself.
func (r *Replica) Passing() uint64 {
	return txn.Passing(r.log.StateAfter(r.log.Root()), r.cohort.Arc.Arc)
}

// TakeCensus has a coordinator's next blocks count the halves of a large arc.
func (r *Replica) TakeCensus() {
	if r.Leading() && r.log.Root().Tally.Bytes > txn.CensusBytes {
		r.lead.queue.TakeCensus()
		r.lead.Wake(0)
	}
}

// addEnding makes a block end the epoch as proposed, if it can. If not, placement proposes again.
func (r *Replica) addEnding(proposed, b *wire.Block, parent *blocklog.Block) {
	drafts := slices.Clone(proposed.Next)
	if len(drafts) == 1 && r.terms.StaysOn() {
		drafts[0].First = r.proposersSeat(&drafts[0], b)
	}
	if next, err := r.successors(drafts, b, parent); err == nil {
		b.Next, b.Reports = next, proposed.Reports
	}
}

// proposersSeat is the seat that a block's proposer has in the next cohort, or the nearest if it has none.
func (r *Replica) proposersSeat(next *wire.Cohort, b *wire.Block) uint8 {
	return uint8(max((&lineage.Cohort{Cohort: *next}).Seat(r.cohort.Coordinator(b.Round.Term)), 0))
}

// successors completes the cohorts that a block at this height and time would hand over to.
func (r *Replica) successors(drafts []wire.Cohort, b *wire.Block, parent *blocklog.Block) ([]wire.Cohort, error) {
	arc := r.cohort.Arc.Arc
	sizes := [2]uint64{parent.Tally.Bytes}
	switch halves := arc.Halves(); {
	case len(drafts) == 1 && drafts[0].Arc.Arc == arc:
	case len(drafts) == 2 && drafts[0].Arc.Arc == halves[0] && drafts[1].Arc.Arc == halves[1] && halves[0].Valid():
		var ok bool
		if sizes, ok = r.halvesAfter(parent); !ok {
			return nil, errors.New("the arc cannot split just now")
		}
	default:
		return nil, errors.New("the next cohorts do not cover the arc")
	}
	next := slices.Clone(drafts)
	for i := range next {
		cohort := &next[i]
		cohort.Generation, cohort.Epoch, cohort.Previous = r.cohort.Generation, r.cohort.Epoch+1, r.cohort.ID
		cohort.Start = wire.Start{Height: b.Height, Time: b.Time, Bytes: sizes[i]}
		if cohort.First != 0 && cohort.First != r.proposersSeat(cohort, b) {
			return nil, errors.New("the next epoch begins under neither its nearest voter nor this coordinator")
		}
		// Rules newer than this release are allowed, or old voters could never be replaced by new ones.
		if cohort.Rules < r.cohort.Rules {
			return nil, errors.New("the next cohort's rules are older than today's")
		}
		if _, err := lineage.NewCohort(*cohort); err != nil {
			return nil, err
		}
	}
	return next, nil
}

func (r *Replica) judgeEnding(b *wire.Block, parent *blocklog.Block) error {
	if len(b.Entries) > 0 {
		return errors.New("it ends the epoch and has entries")
	}
	if err := r.Owner.CheckEnding(r, b); err != nil {
		return err
	}
	expected, err := r.successors(b.Next, b, parent)
	if err != nil {
		return err
	}
	for i := range expected {
		if expected[i].Hash() != b.Next[i].Hash() {
			return errors.New("the next cohort does not start where this one ends")
		}
	}
	return nil
}

// end closes the epoch. The coordinator tells everyone concerned. Every other voter tells the
// next coordinators, so that the new epoch starts even if the old coordinator dies now.
func (r *Replica) end(cert *wire.Cert) {
	next := r.log.Root().Heirs
	news := &wire.Chain{Cohort: r.cohort.ID, Commit: cert}
	told := map[wire.Key]bool{r.self: true}
	tell := func(id wire.Key) {
		if !told[id] {
			told[id] = true
			r.roster.Send(id, news)
		}
	}
	if r.lead != nil {
		r.lead.standbys.Finish()
		for _, cohort := range append([]*lineage.Cohort{r.cohort.Cohort}, next...) {
			for _, member := range cohort.Members() {
				tell(member.ID)
			}
		}
	} else if r.roster.Seat >= 0 {
		for _, cohort := range next {
			if first := cohort.Coordinator(0); r.cohort.Seat(first) < 0 {
				tell(first)
			}
		}
	}
	r.Close()
	r.Owner.Ended(r, cert, next)
}
