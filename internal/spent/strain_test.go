package spent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyMoreVotersThanARoundCanSpareRaiseAFigure(t *testing.T) {
	var strains Strains
	raised := func(now time.Duration) (load wire.Load) {
		strains.Raise(&load, 2, now)
		return load
	}
	strains.Note(wire.Key{1}, wire.Load{SyncMs: 9000, WaitP99Ms: 9000}, 0)
	strains.Note(wire.Key{2}, wire.Load{SyncMs: 9000, Lost: 1}, 0)
	strains.Note(wire.Key{2}, wire.Load{SyncMs: 9000, Lost: 1}, 0)
	require.Zero(t, raised(0))
	strains.Note(wire.Key{3}, wire.Load{SyncMs: 50}, time.Second)
	require.Equal(t, wire.Load{SyncMs: 50}, raised(time.Second))
	require.Zero(t, raised(strainLife))
}

type soundLine struct{}

func (soundLine) Rate() float64 { return 0 }
func (soundLine) Loss() float64 { return 0 }

func TestAnArcThatAnswersNoWriteHasALongWait(t *testing.T) {
	var now time.Duration
	book, vote := NewBook(func() time.Duration { return now }), wire.Ticket{Step: wire.StepVote}
	arc := book.Of(ring.Arc{})
	for i := range 8 {
		arc.Committed(min(1, max(0, 5-i)))
		now += time.Second
		arc.Came(vote, now)
	}
	require.EqualValues(t, 3000, book.Load(ring.Arc{}, soundLine{}).WaitP99Ms, "only those that came since the last result count")
	arc.Committed(1)
	require.Zero(t, book.Load(ring.Arc{}, soundLine{}).WaitP99Ms)
}
