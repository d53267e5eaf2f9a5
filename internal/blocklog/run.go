package blocklog

import (
	"github.com/lanternfield/ringcohort/internal/legacy"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// This is the only place that picks between the live rules and the frozen ones.

// run runs a drafted block's entries. Given their bodies, it bounds their work as a voter does.
func (l *Log) run(b *Block, bodies []wire.Hash) (err error) {
	switch {
	case len(b.Entries) == 0:
	case legacy.Runs(l.cohort.Rules):
		err = l.runLegacy(b, bodies != nil)
	case bodies == nil:
		b.Effect = txn.Execute(b.Layer, l.Context(b), b.Entries)
	default:
		b.Effect, err = txn.Check(b.Layer, l.Context(b), b.Entries, bodies)
	}
	return err
}

func (l *Log) runLegacy(b *Block, bounded bool) (err error) {
	at := l.legacyContext(b)
	at.Tally = b.Prior.Tally
	defer txn.Blame(at.Arc)
	var effect legacy.Effect
	if bounded {
		effect, err = legacy.Check(b.Layer, at, b.Entries)
	} else {
		effect = legacy.Execute(b.Layer, at, b.Entries)
	}
	b.Results, b.Tally = effect.Results, effect.Tally
	return err
}

func (l *Log) legacyContext(b *Block) legacy.Context {
	return legacy.Context{Arc: l.cohort.Arc.Arc, Rules: l.cohort.Rules, Height: b.Height, Time: b.Time, Began: l.cohort.Start.Time, Full: b.Full}
}

// EarliestAfter is the least time that a block's child may have.
func (l *Log) EarliestAfter(b *Block) wire.Time {
	if legacy.Runs(l.cohort.Rules) {
		defer txn.Blame(l.cohort.Arc.Arc)
		return legacy.Settled(l.StateAfter(b), l.legacyContext(b))
	}
	return txn.Settled(l.StateAfter(b), txn.Context{Arc: l.cohort.Arc.Arc, Time: b.Time, Began: l.cohort.Start.Time})
}
