package formats

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// passing is what a fixture holds only for a while after it was saved.
type passing struct {
	// Pins keep the keys as they were exported.
	Pins client.Pins `json:"pins"`
	// Brief was written after the pins were taken, with a ttl of briefTTL.
	Brief string `json:"brief"`
}

const briefTTL = time.Hour

func (w *world) savePassing() *passing {
	p := &passing{Brief: "brief"}
	for _, arc := range (ring.Arc{}).Halves() {
		pin := client.Pin{Arc: arc, ID: 1, Name: wire.Name{Group: wire.ID{1}, Key: wire.ID{1}}}
		for !arc.Contains(pin.Name.Position(w.client.App())) {
			pin.Name.Group[1]++
		}
		p.Pins = append(p.Pins, pin)
	}
	for _, phase := range []wire.PinPhase{wire.PinHeld, wire.PinReleased} {
		for i := range p.Pins {
			for p.Pins[i].Phase < phase {
				p.Pins[i] = call(w, func(done func(client.Pin, error)) {
					w.client.MovePin(p.Pins[i], phase, txn.MaxHold.Milliseconds(), patience, done)
				})
			}
			require.Equal(w.t, phase, p.Pins[i].Phase)
		}
	}
	w.do("", client.Op{Kind: client.OpPut, Key: p.Brief, Value: []byte(p.Brief), TTL: briefTTL})
	return p
}

// checkPassing is for a ring that was opened within briefTTL. It then deletes the brief key, as time would.
func (w *world) checkPassing(m *manifest) {
	for _, key := range []string{m.Unresolved.From, m.Unresolved.To, m.Uncommitted.From, m.Passing.Brief} {
		got := call(w, func(done func(client.Result, error)) { w.client.GetPinned(m.Passing.Pins, key, 0, patience, done) })
		require.Equal(w.t, m.Exported[key], contentsOf(got), "%s, as the pins keep it", key)
	}
	brief := w.read(m.Passing.Brief)
	require.Equal(w.t, m.Passing.Brief, brief.Value)
	require.WithinRange(w.t, brief.ExpiresAt, m.Saved, m.Saved.Add(briefTTL))
	w.do("", client.Op{Kind: client.OpDelete, Key: m.Passing.Brief})
}
