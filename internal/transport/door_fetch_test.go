package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// fetcher gives a lookup with a serial a second answer, of that many bytes, in a later event.
type fetcher struct{ guide }

func (f fetcher) Guide(_ host.Sender, m *wire.Locate, answer func(wire.Message, bool)) {
	if answer(filled(m, true), m.Serial == 0); m.Serial > 0 {
		f.door.After(0, func() { answer(filled(&wire.Locate{Position: ring.Position(m.Serial)}, true), true) })
	}
}

func TestAHandshakeWaitsForFetchedAnswersAndTakesThoseThatFit(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, door *end, config Config) {
		door.Call(func() { door.machine = fetcher{guide{door.machine, door}} })
		for bytes, want := range map[uint64][]ring.Position{7000: {10, 20, 7000, 30, 40}, host.MaxAnswerBytes: {10, 20, 30}} {
			page := w.start(config)
			page.Call(func() {
				page.Send(door.at(), &wire.Locate{Position: 10})
				page.Send(door.at(), &wire.Locate{Position: 20, Serial: bytes})
				page.Send(door.at(), &wire.Locate{Position: 30, Serial: 40})
			})
			for i, position := range want {
				answer := next(t, page.got).message.(*wire.Located)
				require.Equal(t, position, answer.Position)
				require.Equal(t, i == 0 || bytes < host.MaxAnswerBytes, answer.Holds, "it came with the handshake")
			}
		}
	})
}
