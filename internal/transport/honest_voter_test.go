package transport

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// copier takes 10 ms over each piece of a copy, and asks for the next.
type copier struct {
	slowPeer
	loop    *Loop
	pieces  int
	ballots []time.Duration
}

func (c *copier) Receive(from host.Sender, m wire.Message) {
	switch m := m.(type) {
	case *wire.Which:
		time.Sleep(10 * time.Millisecond)
		c.pieces++
		c.loop.Send(from.Addr, m)
	case *wire.Heartbeat:
		c.ballots = append(c.ballots, time.Since(c.began)-time.Duration(binary.BigEndian.Uint64(m.Cohort[:])))
	default:
		c.slowPeer.Receive(from, m)
	}
}

// pieceSource answers each question at once.
type pieceSource struct{ loop *Loop }

func (s pieceSource) Receive(from host.Sender, m wire.Message) { s.loop.Send(from.Addr, m) }
func (pieceSource) LinkDown(wire.Key)                          {}

// Thirty apps ask for three times what the peer can do, for 8 s. A Which stands for a piece of the voter's
// copy, a Heartbeat for its ballot, and a CopyPiece for any other small message.
func TestAVoterThatIsPastItsAllowanceIsStillHeard(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, voter := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true)
		var apps []*machine
		for range 30 {
			apps = append(apps, n.add(wire.RoleApp, false))
		}
		c := &copier{slowPeer: slowPeer{began: time.Now(), waits: map[wire.Key][]time.Duration{}}, loop: peer.Loop}
		peer.Call(func() {
			peer.machine = c
			peer.config.Awaits = func(_ wire.Key, m wire.Message) bool { _, ok := m.(*wire.Heartbeat); return ok }
		})
		voter.Call(func() {
			voter.machine = pieceSource{voter.Loop}
			for range 4 {
				voter.Send(peer.at(), &wire.Which{})
			}
		})
		for range 800 {
			now := uint64(time.Since(c.began))
			voter.Post(func() {
				voter.Send(peer.at(), &wire.CopyPiece{Data: binary.BigEndian.AppendUint64(nil, now)})
				var h wire.Hash
				binary.BigEndian.PutUint64(h[:], now)
				voter.Send(peer.at(), &wire.Heartbeat{Cohort: h})
			})
			for _, app := range apps {
				app.Post(func() { app.Send(peer.at(), &wire.Read{Position: ring.Position(now)}) })
			}
			time.Sleep(10 * time.Millisecond)
		}
		peer.Close()
		require.Less(t, slices.Max(c.ballots[100:]), 100*time.Millisecond)
		require.Less(t, slices.Max(c.waits[voter.self.ID]), time.Second)
		require.Greater(t, len(c.waits[voter.self.ID]), 700)
		require.Greater(t, c.pieces, 40, "its copy gets 5% of the loop")
	})
}
