package liars

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The lies that are told only to watchers, and so are not among Behaviours. Any other liar withholds its hints too.
const (
	WithholdHints = "withhold_hints"
	// FalsifyHints names a term that never was, and by turns a height long past, one far off, or a move.
	FalsifyHints = "falsify_hints"
	// FloodHints sends a hundred a second, of every kind, and goes on when it is told to stop.
	FloodHints = "flood_hints"
	// RefuseWatches says that its table is full.
	RefuseWatches = "refuse_watches"
)

func mishint(l *Liar, to host.Addr, m wire.Message) wire.Message {
	hint, _ := m.(*wire.WatchHint)
	switch behaviour := l.Behaviour(); {
	case behaviour == RefuseWatches:
		return &wire.WatchHint{Lease: hint.Lease, Event: wire.WatchRefused}
	case behaviour == FalsifyHints:
		return changed(hint, func(h *wire.WatchHint) {
			h.Term += 1 + l.Rand().Uint64N(1000)
			h.Height = []uint64{1, math.MaxUint64}[l.Rand().IntN(2)]
			if l.Rand().IntN(8) == 0 {
				h.Event = wire.WatchMoved
			}
		})
	case hint.Event != wire.WatchBegan:
		return nil
	case behaviour == FloodHints:
		l.flood(to, hint, 0)
	}
	return m
}

func (l *Liar) flood(to host.Addr, began *wire.WatchHint, sent uint64) {
	l.add(to, changed(began, func(h *wire.WatchHint) {
		h.Event, h.Term, h.Height = wire.WatchChanged+wire.WatchEvent(sent%2), sent, 1<<40+sent
	}))
	if l.Behaviour() == FloodHints {
		l.After(10*time.Millisecond, func() { l.flood(to, began, sent+1) })
	}
}
