package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// spoil changes a byte, cuts the data short, or repeats a part of it.
func spoil(random *rand.Rand, data []byte) []byte {
	data, at := bytes.Clone(data), random.IntN(len(data))
	switch random.IntN(3) {
	case 0:
		return data[:at]
	case 1:
		return append(data, data[at:]...)
	}
	data[at] ^= byte(1 + random.IntN(255))
	return data
}

type terseGuide struct{ host.Machine }

func (terseGuide) Guide(_ host.Sender, m *wire.Locate, answer func(wire.Message, bool)) {
	answer(&wire.Located{Position: m.Position}, true)
}

func TestADoorAnswersNoSpoiltSealOrCardAndBearsSpoiltLookups(t *testing.T) {
	w, random, fresh := newWorld(t), rand.New(rand.NewPCG(1, 2)), []byte("fresh")
	door, page := w.door(RealDoor), w.start(w.config(wire.RoleApp, ""))
	door.Call(func() { door.machine = terseGuide{door.machine} })
	peer, err := montgomery(door.self.ID)
	require.NoError(t, err)
	seal := func(parts ...[]byte) []byte {
		sealer, err := page.questionSealer(fresh, peer)
		require.NoError(t, err)
		sealed, _, _, err := sealer.WriteMessage(nil, slices.Concat(parts...))
		require.NoError(t, err)
		return sealed
	}
	answers := func(sealed []byte) int {
		door.Call(func() { clear(door.allowances) })
		return max(len(door.answerQuestions(t.Context(), sealed, fresh))-1, 0)
	}
	lookup := new(encoded).frameOf(&wire.Locate{Position: 7})
	asked, card := packParts([][]byte{lookup, lookup}), introduce(nil, 1, page.config.Grant)
	for range 500 {
		require.Zero(t, answers(spoil(random, seal(asked, card))))
		require.Zero(t, answers(seal(asked, card[:random.IntN(len(card))])))
		require.LessOrEqual(t, answers(seal(spoil(random, slices.Concat(asked, card)))), 2)
		require.Positive(t, answers(seal(packParts([][]byte{lookup, spoil(random, lookup)}), card)))
	}
	require.Zero(t, answers(seal(packParts(slices.Repeat([][]byte{lookup}, host.MaxQuestions+1)), card)))
	require.Equal(t, 2, answers(seal(asked, card)))
	require.Empty(t, door.got)
}
