package blocklog

import (
	"github.com/lanternfield/ringcohort/internal/legacy"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// This is the only place that picks between the live rules and the frozen ones.

// rules is what a log does differently under the frozen rules and the live ones.
type rules interface {
	run(b *Block, digests *txn.Digests) error
	earliestAfter(b *Block) wire.Time
}

func (l *Log) rules() rules {
	if legacy.Runs(l.cohort.Rules) {
		return frozenRules{l}
	}
	return liveRules{l}
}

// run runs a drafted block's entries. Given their digests, it bounds their work as a voter does.
func (l *Log) run(b *Block, digests *txn.Digests) error {
	if len(b.Entries) == 0 {
		return nil
	}
	return l.rules().run(b, digests)
}

// EarliestAfter is the least time that a block's child may have.
func (l *Log) EarliestAfter(b *Block) wire.Time { return l.rules().earliestAfter(b) }

type liveRules struct{ *Log }

func (l liveRules) run(b *Block, digests *txn.Digests) (err error) {
	if digests == nil {
		b.Effect = txn.Execute(b.Layer, l.Context(b), b.Entries)
	} else {
		b.Effect, err = txn.Check(b.Layer, l.Context(b), b.Entries, *digests)
	}
	return err
}

func (l liveRules) earliestAfter(b *Block) wire.Time {
	return txn.Settled(l.StateAfter(b), txn.Context{Arc: l.cohort.Arc.Arc, Time: b.Time, Began: l.cohort.Start.Time})
}

type frozenRules struct{ *Log }

func (l frozenRules) run(b *Block, digests *txn.Digests) (err error) {
	at := l.context(b)
	at.Tally = b.Prior.Tally
	defer txn.Blame(at.Arc)
	var effect legacy.Effect
	if digests != nil {
		effect, err = legacy.Check(b.Layer, at, b.Entries)
	} else {
		effect = legacy.Execute(b.Layer, at, b.Entries)
	}
	b.Results, b.Tally = effect.Results, effect.Tally
	return err
}

func (l frozenRules) earliestAfter(b *Block) wire.Time {
	defer txn.Blame(l.cohort.Arc.Arc)
	return legacy.Settled(l.StateAfter(b), l.context(b))
}

func (l frozenRules) context(b *Block) legacy.Context {
	return legacy.Context{Arc: l.cohort.Arc.Arc, Rules: l.cohort.Rules, Height: b.Height, Time: b.Time, Began: l.cohort.Start.Time, Full: b.Full, Clocks: b.Clocks()}
}
