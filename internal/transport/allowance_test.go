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

// askedPeer also takes 1 ms over each question about a cohort, which is no request.
type askedPeer struct {
	slowPeer
	serials []uint64
}

func (p *askedPeer) Receive(from host.Sender, m wire.Message) {
	if which, ok := m.(*wire.Which); ok {
		p.serials = append(p.serials, which.Serial)
		time.Sleep(time.Millisecond)
	} else {
		p.slowPeer.Receive(from, m)
	}
}

// A peer asks for three times what another can do, for 5 s, while apps ask for all of it or for little.
func TestAPeersCostlyMessagesHoldUpNoVoterAndNoApp(t *testing.T) {
	for name, c := range map[string]struct {
		coordinates      bool
		greedyApps, gets int
	}{"a stranger": {false, 0, 800}, "a coordinator": {true, 0, 800}, "a coordinator beside greedy apps": {true, 10, 700}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				n := newLan(t)
				peer, voter, greedy, app := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true), n.add(wire.RolePeer, true), n.add(wire.RoleApp, false)
				var apps []*machine
				for range c.greedyApps {
					apps = append(apps, n.add(wire.RoleApp, false))
				}
				asked := &askedPeer{slowPeer: slowPeer{began: time.Now(), waits: map[wire.Key][]time.Duration{}}}
				peer.Call(func() {
					peer.machine = asked
					peer.config.Awaits = func(from wire.Key, _ wire.Message) bool { return c.coordinates && from == greedy.self.ID }
				})
				const ticks = 500
				for tick := range uint64(ticks) {
					now := uint64(time.Since(asked.began))
					voter.Post(func() { voter.Send(peer.at(), &wire.CopyPiece{Data: binary.BigEndian.AppendUint64(nil, now)}) })
					for _, app := range append(apps, app) {
						app.Post(func() { app.Send(peer.at(), &wire.Read{Position: ring.Position(now)}) })
					}
					greedy.Post(func() {
						for range 30 {
							greedy.Send(peer.at(), &wire.Which{Serial: tick})
						}
					})
					time.Sleep(10 * time.Millisecond)
				}
				peer.Close()
				require.Less(t, slices.Max(asked.waits[voter.self.ID][300:]), 3*oneWay)
				if c.greedyApps == 0 {
					require.Less(t, slices.Max(asked.waits[app.self.ID][300:]), 3*oneWay)
				}
				require.Greater(t, len(asked.serials), 5*c.gets, "it gets its allowance, and what is left")
				require.Less(t, slices.Max(asked.serials), uint64(ticks-100), "the oldest go first")
			})
		})
	}
}

// Three arcs send blocks as fast as they get votes, and an app asks for a fifth of the time.
func TestOtherArcsLongBlocksLeaveRequestsTheirTime(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, app := n.add(wire.RolePeer, true), n.add(wire.RoleApp, false)
		coordinators := []*machine{n.add(wire.RolePeer, true), n.add(wire.RolePeer, true), n.add(wire.RolePeer, true)}
		voter := &votingPeer{slowPeer: slowPeer{began: time.Now(), waits: map[wire.Key][]time.Duration{}}, Loop: peer.Loop}
		peer.Call(func() {
			peer.machine = voter
			peer.config.Awaits = func(wire.Key, wire.Message) bool { return true }
		})
		for _, c := range coordinators {
			c.Call(func() {
				c.machine = proposingPeer{c.Loop}
				for range 2 {
					c.Send(peer.at(), &wire.Which{})
				}
			})
		}
		const ticks = 1000
		for range ticks {
			now := time.Since(voter.began)
			app.Post(func() { app.Send(peer.at(), &wire.Read{Position: ring.Position(now)}) })
			time.Sleep(5 * time.Millisecond)
		}
		peer.Close()
		require.Greater(t, len(voter.waits[app.self.ID]), ticks*8/10)
	})
}

// votingPeer takes 20 ms over a block, which a proposingPeer then follows with another.
type votingPeer struct {
	slowPeer
	*Loop
}

func (p *votingPeer) Receive(from host.Sender, m wire.Message) {
	if _, ok := m.(*wire.Which); !ok {
		p.slowPeer.Receive(from, m)
		return
	}
	time.Sleep(20 * time.Millisecond)
	p.Send(from.Addr, &wire.Which{})
}

type proposingPeer struct{ *Loop }

func (p proposingPeer) Receive(from host.Sender, _ wire.Message) { p.Send(from.Addr, &wire.Which{}) }
func (proposingPeer) LinkDown(wire.Key)                          {}
