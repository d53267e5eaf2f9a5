package sim_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAPageOpensADoorInTwoRoundTripsAndWaitsForNoPacket(t *testing.T) {
	w := sim.New(sim.Config{})
	door := peer(w, "door")
	page := run(w.Add(sim.HostConfig{Page: true, Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{1}}}}))
	page.send(door.Addr(), 1)
	w.Run(time.Second)
	require.Equal(t, []time.Duration{240 * ms}, page.at)
}

// Real Chromium took 0, 12, 32, 73, 155 and 285 ms longer.
func TestAPageHoldsEachDialBackTwiceAsLongAsTheLast(t *testing.T) {
	w := sim.New(sim.Config{})
	page := run(w.Add(sim.HostConfig{Page: true, Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{1}}}}))
	for _, name := range "abcdef" {
		page.send(peer(w, string(name)).Addr(), 1)
	}
	w.Run(time.Second)
	require.Equal(t, []time.Duration{240 * ms, 250 * ms, 270 * ms, 310 * ms, 390 * ms, 550 * ms}, page.at)
}

// guide answers every lookup alike.
type guide struct {
	host.Host
	answer wire.Message
}

func (g guide) Receive(from host.Sender, _ wire.Message) { g.Send(from.Addr, g.answer) }
func (g guide) Guide(_ host.Sender, _ *wire.Locate, answer func(wire.Message, bool)) {
	answer(g.answer, true)
}
func (guide) LinkDown(wire.Key) {}

func TestAPagesLookupIsAnsweredAsTheDoorOpensIfTheAnswerFits(t *testing.T) {
	for bytes, roundTrips := range map[int]time.Duration{7000: 2, host.MaxAnswerBytes: 4} { // one of the four is for slow start
		w := sim.New(sim.Config{})
		door, text := peer(w, "door"), make([]byte, bytes)
		_, _ = rand.Read(text)
		w.Hosts()[0].Start(func(h host.Host, _ kv.Disk) host.Machine { return guide{h, &wire.Refusal{Detail: string(text)}} })
		page := w.Add(sim.HostConfig{Page: true, Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{1}}}})
		page.Start(func(h host.Host, _ kv.Disk) host.Machine { return guide{Host: h} })
		page.Process().Send(door.Addr(), &wire.Locate{})
		w.Run(roundTrips*80*ms - ms)
		require.Zero(t, page.Traffic().MessagesIn)
		w.Run(40 * ms)
		require.EqualValues(t, 1, page.Traffic().MessagesIn)
	}
}
