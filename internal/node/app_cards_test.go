package node_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAPeerDropsReplacedAppCardsAtItsBoundAndThenWarns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	peer, issuer := w.Peers[0], wire.Key{1}
	use := func(from, to int, serial byte) {
		for app := from; app < to; app++ {
			high, low := byte(app>>8), byte(app)
			card := wire.Card{Role: wire.RoleApp, Issuer: issuer, App: wire.ID{1, high, low}, Serial: uint64(serial), Signature: wire.Signature{serial, high, low}}
			peer.Node.Receive(host.Sender{Grant: &wire.Grant{Card: card}}, &wire.Cards{})
		}
	}
	bySerial := func() map[uint64]int {
		counts := map[uint64]int{}
		peer.Disk().Scan(kv.Prefixed(append([]byte("na"), issuer[:]...)), func(_, value []byte) bool {
			var card wire.Card
			kv.MustParse(value, &card)
			counts[card.Serial]++
			return true
		})
		return counts
	}
	use(0, 3000, 1)
	use(0, 1000, 2)
	require.Equal(t, map[uint64]int{1: 3000, 2: 1000}, bySerial(), "devices may still use the old ones")
	use(1000, 3000, 2)
	require.Equal(t, 3000, bySerial()[2])
	require.NotContains(t, fmt.Sprint(peer.Node.Status().Warnings), "register.json")
	use(3000, 4097, 2)
	require.Equal(t, map[uint64]int{2: 4096}, bySerial())
	require.Contains(t, fmt.Sprint(peer.Node.Status().Warnings), "register.json")
}
