package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// crowded is 1/128 of the ring, with as many peers in it as when the ring has 40,000.
var crowded = ring.ArcAt(0, 7)

func foundCrowded(t *testing.T) *world {
	return newWorldIn(t, sim.Config{Seed: 5 + *seedOffset*1000, Link: homeLink}, 40000/128, crowded)
}

// inner draws a place far enough from the ends of the crowd to be like any in a whole ring.
func (w *world) inner() ring.Position {
	return crowded.Last()/5 + ring.Position(w.Rand().Uint64N(uint64(crowded.Last()/5*3)))
}

// middling draws a public peer from such places.
func (w *world) middling() *peer {
	for {
		if p := w.any(true); p.position > crowded.Last()/5 && p.position < crowded.Last()/5*4 {
			return p
		}
	}
}

// lastHops is the share of lookups in which the first peer that is named holds the key.
func (w *world) lastHops() float64 {
	var counts hopCounts
	running := w.running()
	for range 2000 {
		key := w.inner()
		counts.add(w.walk(w.middling(), key, nearest(running, ring.ArcAt(key, 12).Centre(), 26)))
	}
	return counts.within(2)
}

func TestInALargeRingAPeerInTheRightDistrictNamesAHolder(t *testing.T) {
	t.Parallel()
	w := foundCrowded(t)
	w.Run(20 * time.Second)
	require.Greater(t, w.lastHops(), 0.97)
	for _, p := range w.draw(0.1) {
		p.PowerOff()
	}
	w.Run(70 * time.Second)
	require.Greater(t, w.lastHops(), 0.97, "landmarks that have gone are replaced")
}

func TestNewcomersFindLandmarksToo(t *testing.T) {
	t.Parallel()
	w := newWorldIn(t, sim.Config{Seed: 6 + *seedOffset*1000, Link: homeLink}, 12, crowded)
	door := w.any(true).addr()
	for i := range 300 {
		w.join(i%9 < 5, door)
		w.Run(50 * time.Millisecond)
	}
	w.Run(65 * time.Second)
	require.Greater(t, w.lastHops(), 0.97)
}

func TestFingersThatGiveNoLandmarksOrBadOnesStillLeadThere(t *testing.T) {
	t.Parallel()
	w, scouted := foundCrowded(t), map[uint64]bool{}
	for _, p := range w.peers {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			switch found, ok := m.(*wire.Found); {
			case !ok || !scouted[found.Salt]:
				if find, ok := m.(*wire.Find); ok && len(find.Points) > 1 {
					scouted[find.Salt] = true
				}
				return m
			case p.Index()%4 == 0:
				endless := p.contact()
				endless.Addr = string(make([]byte, 1000))
				return &wire.Found{Salt: found.Salt, Contacts: []*wire.Contact{{Addr: "elsewhere.test:1"}, &endless}}
			}
			return nil
		})
	}
	w.Run(65 * time.Second)
	for range 50 {
		p := w.middling()
		for _, known := range p.Table() {
			require.False(t, p.Down(known.ID))
		}
	}
	for range 500 {
		key := w.inner()
		require.LessOrEqual(t, w.walk(w.middling(), key, nearest(w.peers, ring.ArcAt(key, 12).Centre(), 26)), 4)
	}
}
