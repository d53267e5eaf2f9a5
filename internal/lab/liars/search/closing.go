package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Closing is Agreement against a cohort of older rules, which the liars may also end in their own way.
var Closing = &Game{
	Name: "closing", found: foundClosing, finish: finishClosing, phrases: Agreement.phrases, lies: Agreement.lies,
	moves: append(slices.Clone(Agreement.moves), move{"close", closeOddly, 10}),
}

// foundClosing loses honest coordinators' endings until the network is mended, or the liars would have no time.
func foundClosing(w *world, d dice) {
	w.rules = anyOf(d, []uint32{3, 4, 5, 6, 7})
	w.reflexes = append(w.reflexes, &reflex{until: time.Hour, network: true, react: func(m overheard) bool {
		p, ok := m.message.(*wire.Proposal)
		return !ok || len(p.Block.Next) == 0 || w.lies(w.epochs[0].leader(w, p.Block.Round.Term))
	}})
	foundCohort(w, d)
}

func closeOddly(w *world, d dice) {
	e := w.latest()
	next := wire.Cohort{Rules: lineage.LiveRules, Voters: e.Voters, Standbys: e.Standbys}
	change := pick(d, "the ending changes", "nothing", "older rules", "newer rules", "voters", "standbys")
	switch change {
	case "older rules":
		next.Rules--
	case "newer rules":
		next.Rules++
	case "voters":
		next.Voters = next.Voters[:len(next.Voters)-1]
	case "standbys":
		next.Standbys = nil
	}
	w.note("the liars' ending has this of their own: %s", change)
	w.ending(d, next, func(*wire.Block) {})
}

// finishClosing counts hidden certificates too.
func finishClosing(w *world, d dice) {
	finishAgreement(w, d)
	e := w.epochs[0]
	for _, cert := range e.certs {
		if e.blocks[cert.Vote.Block] == nil {
			w.fail(Captured, "a block was certified that was never sent whole, as one without entries is")
			continue
		}
		switch b := e.blocks[cert.Vote.Block].Record(); {
		case len(b.Entries) > 0:
			w.fail(WrongAnswer, "entries were certified under rules %d", e.Rules)
		case len(b.Next) > 0 && (b.Next[0].Rules != lineage.LiveRules || !slices.Equal(b.Next[0].Voters, e.Voters) || !slices.Equal(b.Next[0].Standbys, e.Standbys)):
			w.fail(Captured, "the liars chose the next cohort")
		}
	}
}
