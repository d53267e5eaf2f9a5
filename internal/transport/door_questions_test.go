package transport

import (
	"crypto/rand"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// guide answers a lookup with as many bytes as its position. Holds says whether it came with the handshake.
type guide struct {
	host.Machine
	door *end
}

func (g guide) Receive(from host.Sender, m wire.Message) {
	lookup, ok := m.(*wire.Locate)
	if !ok {
		g.Machine.Receive(from, m)
		return
	}
	g.door.Send(from.Addr, filled(lookup, false))
}

func (guide) Guide(_ host.Sender, m *wire.Locate, answer func(wire.Message, bool)) {
	answer(filled(m, true), true)
}

func filled(m *wire.Locate, early bool) wire.Message {
	filler := make([]byte, m.Position)
	_, _ = rand.Read(filler)
	return &wire.Located{Position: m.Position, Holds: early, Hints: []wire.Hint{{Addr: string(filler)}}}
}

func guiding(door *end) *end {
	door.Call(func() { door.machine = guide{door.machine, door} })
	return door
}

func TestLookupsAreAnsweredOnceAndWithTheHandshakeIfTheyFit(t *testing.T) {
	for name, c := range map[string]struct {
		sizes     []ring.Position
		early     int
		byAddress bool
	}{
		"the largest":  {sizes: []ring.Position{host.MaxAnswerBytes - 200}, early: 1},
		"too many":     {sizes: []ring.Position{1, 2, 3, 4, 5, 6}, early: host.MaxQuestions},
		"too large":    {sizes: []ring.Position{1, host.MaxAnswerBytes, 2}, early: 1},
		"unknown peer": {sizes: []ring.Position{1}, byAddress: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachWay(t, func(t *testing.T, w *world, door *end, config Config) {
				page, to := w.start(config), guiding(door).at()
				if c.byAddress {
					to.ID = wire.Key{}
				}
				page.Call(func() {
					page.Send(to, &wire.Submit{})
					for _, size := range c.sizes {
						page.Send(to, &wire.Locate{Position: size})
					}
				})
				for i, size := range c.sizes {
					answer := next(t, page.got).message.(*wire.Located)
					require.Equal(t, size, answer.Position)
					require.Equal(t, i < c.early, answer.Holds)
				}
				require.IsType(t, &wire.Submit{}, next(t, door.got).message)
				page.Call(func() { page.Send(to, &wire.Locate{Position: 99}) })
				require.EqualValues(t, 99, next(t, page.got).message.(*wire.Located).Position, "none was asked twice")
			})
		})
	}
}

func TestADoorAnswersOnlyAGoodCardsLookupsInTheirOwnHandshake(t *testing.T) {
	w := newWorld(t)
	door, fresh := guiding(w.door(RealDoor)), []byte("fresh")
	peer, err := montgomery(door.self.ID)
	require.NoError(t, err)
	page := w.start(w.config(wire.RoleApp, ""))
	ask := func(grant wire.Grant, boundTo []byte, m wire.Message) int {
		sealer, err := page.questionSealer(boundTo, peer)
		require.NoError(t, err)
		q := questions{frames: [][]byte{new(encoded).frameOf(m)}}
		sealed, _, _, err := sealer.WriteMessage(nil, introduce(packParts(q.frames), 1, &grant))
		require.NoError(t, err)
		parts := door.answerQuestions(t.Context(), sealed, fresh)
		q.binding = []byte("of other questions")
		q.hear(parts)
		require.Empty(t, q.answers)
		q.binding = sealer.ChannelBinding()
		q.hear(parts)
		return len(q.answers)
	}
	good, altered := *page.config.Grant, *page.config.Grant
	altered.Card.QuotaBytes++
	require.Equal(t, 1, ask(good, fresh, &wire.Locate{}))
	require.Zero(t, ask(good, []byte("another"), &wire.Locate{}))
	require.Zero(t, ask(altered, fresh, &wire.Locate{}))
	require.Zero(t, ask(*w.config(wire.RoleApp, "").Grant, fresh, &wire.Locate{}))
	require.Zero(t, ask(good, fresh, &wire.Submit{}))
	door.Call(func() { door.allowances[source{card: good.Card.Key, allowance: usual}] = math.MaxInt64 })
	require.Zero(t, ask(good, fresh, &wire.Locate{}), "past its allowance")
	door.Call(func() { clear(door.allowances) })
	door.Call(func() { require.NoError(t, door.config.Trust.Adopt(new(w.charter(1, page.self.ID)))) })
	require.Zero(t, ask(good, fresh, &wire.Locate{}))
	require.Empty(t, door.got)
}

func TestPartsThatAreCutShortGiveNothing(t *testing.T) {
	packed := packParts([][]byte{[]byte("one"), []byte("two")})
	for size := range packed {
		parts, rest := unpackParts(packed[:size])
		require.Nil(t, parts)
		require.Nil(t, rest)
	}
}
