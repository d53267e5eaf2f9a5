package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestTheMemberThatHoldsMostGivesSomethingUp(t *testing.T) {
	idle, flooding := Holding{Pass: wire.Key{1}, Amount: 1, Rank: 9}, Holding{Pass: wire.Key{2}, Amount: 1}
	require.Equal(t, flooding, Spare([]Holding{flooding, idle, flooding}, func(h Holding) Holding { return h }))
}

func TestOneMemberCannotSpendItsAppsRelayBudget(t *testing.T) {
	var r relay
	uplink := newPacer()
	carried := func(member byte) (envelopes int) {
		for ; ; envelopes++ {
			pass := &wire.Grant{Device: &wire.Device{Key: wire.Key{member}, Member: wire.ShortID(member)}}
			if _, ok := r.charge(pass, &wire.Envelope{Packet: make([]byte, 1000)}, &uplink, 0); !ok {
				return envelopes
			}
		}
	}
	first := carried(1)
	require.Positive(t, first)
	require.Equal(t, first, carried(2))
}
