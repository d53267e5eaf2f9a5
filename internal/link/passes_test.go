package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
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

func passOf(member byte) *wire.Grant {
	return &wire.Grant{Device: &wire.Device{Key: wire.Key{member}, Member: wire.ShortID(member)}}
}

func TestSeveralMembersFloodsLeaveARelayRoomForAnother(t *testing.T) {
	var r relay
	uplink := newPacer()
	for now := time.Duration(0); now < 5*maxTimeout; now += time.Millisecond {
		for member := range byte(16) {
			r.charge(passOf(1+member/2), &wire.Envelope{Packet: make([]byte, 1000)}, &uplink, now)
		}
		if now > maxTimeout && now%(100*time.Millisecond) == 0 {
			_, carried := r.charge(passOf(99), &wire.Envelope{Packet: make([]byte, 1000)}, &uplink, now)
			require.True(t, carried, now)
		}
	}
}

func TestAPassWithManySessionsEndsOnlyItsOwn(t *testing.T) {
	card := &account{sessions: 3}
	open := func(member byte, used time.Duration) *session {
		return &session{account: card, peer: host.Sender{Grant: passOf(member)}, used: used}
	}
	idle, older, newer := open(1, 1), open(2, 2), open(2, 3)
	require.Same(t, older, new(accounts).spareSession([]*session{idle, newer, older}))
}
