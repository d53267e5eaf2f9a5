package link

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// nearLiars has those that lie be 2 ms away, and hold each acknowledgement but the first for 70 ms, which they call a queue.
type nearLiars struct{ *homeUplink }

func (u nearLiars) Emit(to netip.AddrPort, key wire.Key, p *Packet, bytes int) {
	now, far := u.Elapsed(), u.far[p.Session]
	if !far.lies || u.free-now > 100*time.Millisecond {
		u.homeUplink.Emit(to, key, p, bytes)
		return
	}
	u.free = max(u.free, now) + time.Duration(bytes+ipBytes)*time.Second/(30e6/8)
	u.After(u.free-now+time.Millisecond, func() {
		far.got.note(p.Number, u.Elapsed())
		ack, way := far.got.ack(u.Elapsed()), time.Millisecond
		far.got.acked()
		if far.packets++; far.packets > 1 {
			ack.At, way = ack.At+70_000, way+70*time.Millisecond
		}
		u.After(way, func() { u.say(p.Session, &Packet{Stage: Open, Ack: ack, Echo: p.Challenge}) })
	})
}

// paceBesideNearPeers is the Mbit/s at which a full line of 30 ends up being paced, with 12 honest peers and 13 others.
// So many of them, the honest first, share a cohort with it.
func paceBesideNearPeers(t *testing.T, lie bool, fellows int) float64 {
	const honest, seconds = 12, 40
	u := &homeUplink{fed: newFed(t)}
	u.endpoint = New(nearLiars{u}, Config{Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: wire.Key{2}}}})
	for i := range 2*honest + 1 {
		u.join(wire.RolePeer, lie && i >= honest)
	}
	var cohort []wire.Key
	for _, far := range u.far[:fellows] {
		cohort = append(cohort, far.addr.ID)
	}
	u.endpoint.LimitRelaying(false, 0, cohort...)
	block, answer := &Message{Bytes: make([]byte, 10_000), Class: Normal}, &Message{Bytes: make([]byte, 1000), Class: Urgent}
	for tick := range seconds * 100 {
		for i, far := range u.far {
			for range 5 {
				if s := u.endpoint.sessions[uint64(i)]; i >= honest && s != nil && s.outbox.bytes < 200_000 {
					u.endpoint.Send(far.addr, answer)
				}
			}
			if i < honest && tick%10 == 0 {
				u.endpoint.Send(far.addr, block)
			}
		}
		u.Run(10 * time.Millisecond)
	}
	return u.endpoint.uplink.rate * 8 / 1e6
}

func TestManyBusyPeersLeaveAnUplinkItsPace(t *testing.T) {
	t.Parallel()
	require.Greater(t, paceBesideNearPeers(t, false, 0), 25.0)
	require.Greater(t, paceBesideNearPeers(t, false, 18), 25.0)
}

func TestAMajorityOfNearLiarsCannotSlowAVotersUplink(t *testing.T) {
	t.Parallel()
	require.Greater(t, paceBesideNearPeers(t, true, 18), 25.0, "six of the liars are in its cohort")
}

func TestAMajorityOfNearLiarsCannotSlowAnUplink(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "N20", "the uplink's pace") {
		return
	}
	require.Greater(t, paceBesideNearPeers(t, true, 0), 25.0, "the uplink's pace")
}
