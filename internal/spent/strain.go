package spent

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A round waits for a super-majority, so other voters' machines can slow an arc whose coordinator is well. A voter
// whose own machine shows a cause tells its coordinator. A well one says nothing. See journal/bugs/MS91-health-sees-one-uplink.md.

const (
	// strainGap is how often a peer that gets messages looks at its machine.
	strainGap = 5 * time.Second
	// strainLife outlasts the loss of two reports.
	strainLife = 4 * strainGap
)

// Line is what a peer knows of its uplink: the bytes a second that it carries, or 0, and the share of packets that it loses.
type Line interface {
	Rate() float64
	Loss() float64
}

// Load sums up an arc for people, since the last Turn but one. An arc that answers no write has waited for as long as they have come.
func (b *Book) Load(arc ring.Arc, uplink Line) wire.Load {
	load := new(b.Recent()).LoadOf(arc, uplink.Rate())
	if a := b.Of(arc); b.elapsed()-a.lastCame < strainLife {
		load.WaitP99Ms = max(load.WaitP99Ms, milliseconds(a.lastCame-a.firstCame))
	}
	return load
}

// Strain gives the machine's figures at the last look, or nil if they showed no cause. Each look gives another pointer.
func (b *Book) Strain(uplink Line) *wire.Load {
	if b.probed-b.looked >= strainGap {
		load := new(b.Recent()).machineLoad(uplink.Rate())
		load.BacklogMs, load.Lost = milliseconds(b.backlog.Mean()), round(uplink.Loss())
		b.looked, b.backlog, b.strain = b.probed, Histogram{}, nil
		if len(Why(&load, Unknown)) > 0 {
			b.strain = &load
		}
	}
	return b.strain
}

// Strains has the last word of each of an arc's strained voters.
type Strains map[wire.Key]strain

type strain struct {
	load wire.Load
	at   time.Duration
}

// Note takes a voter's word.
func (s *Strains) Note(voter wire.Key, load wire.Load, now time.Duration) {
	if *s == nil {
		*s = Strains{}
	}
	(*s)[voter] = strain{Plausible(load), now}
}

// Raise gives a load the figures that a round must wait for, if it can do without so many voters. That many liars cannot raise any,
// unless writes wait and none is saved. Few reports get through then, so one is believed.
func (s Strains) Raise(load *wire.Load, spare int, now time.Duration) {
	if load.WaitP99Ms > 0 && load.WaitP50Ms == 0 {
		spare = 0
	}
	for _, figure := range []func(*wire.Load) *float64{
		func(l *wire.Load) *float64 { return &l.BacklogMs }, func(l *wire.Load) *float64 { return &l.SyncMs },
		func(l *wire.Load) *float64 { return &l.Stalled }, func(l *wire.Load) *float64 { return &l.Sending },
		func(l *wire.Load) *float64 { return &l.Lost },
	} {
		var told []float64
		for _, one := range s {
			if now-one.at < strainLife {
				told = append(told, *figure(&one.load))
			}
		}
		if slices.Sort(told); len(told) > spare {
			*figure(load) = max(*figure(load), told[len(told)-1-spare])
		}
	}
}
