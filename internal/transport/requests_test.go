package transport

import (
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// slowPeer takes 1 ms over each request, and notes how long each message took from when it was sent.
type slowPeer struct {
	began time.Time
	waits map[wire.Key][]time.Duration
}

func (*slowPeer) LinkDown(wire.Key) {}

func (p *slowPeer) Receive(from host.Sender, m wire.Message) {
	var sent uint64
	switch m := m.(type) {
	case *wire.Read:
		sent = uint64(m.Position)
		time.Sleep(time.Millisecond)
	case *wire.CopyPiece:
		sent = binary.BigEndian.Uint64(m.Data)
	}
	p.waits[from.ID] = append(p.waits[from.ID], time.Since(p.began)-time.Duration(sent))
}

// One app asks for three times what the peer can do, for 10 s.
func TestAFloodOfRequestsHoldsUpNoVoterAndNoOtherApp(t *testing.T) {
	for name, send := range map[string]func(*Loop, host.Addr, wire.Message){"UDP": (*Loop).Send, "TCP": (*Loop).SendBulk} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				n := newLan(t)
				peer, voter, greedy, modest := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true), n.add(wire.RoleApp, false), n.add(wire.RoleApp, false)
				slow := &slowPeer{began: time.Now(), waits: map[wire.Key][]time.Duration{}}
				peer.Call(func() { peer.machine = slow })
				const ticks = 1000
				for range ticks {
					now := uint64(time.Since(slow.began))
					voter.Post(func() { voter.Send(peer.at(), &wire.CopyPiece{Data: binary.BigEndian.AppendUint64(nil, now)}) })
					modest.Post(func() { send(modest.Loop, peer.at(), &wire.Read{Position: ring.Position(now)}) })
					greedy.Post(func() {
						for range 30 {
							send(greedy.Loop, peer.at(), &wire.Read{Position: ring.Position(now)})
						}
					})
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(2 * time.Second)
				peer.Close()
				for _, other := range []*machine{voter, modest} {
					require.Len(t, slow.waits[other.self.ID], ticks)
					require.Less(t, slices.Max(slow.waits[other.self.ID][100:]), 2*oneWay)
				}
				require.Greater(t, len(slow.waits[greedy.self.ID]), 8*ticks, "it gets what is left")
				require.Less(t, slices.Max(slow.waits[greedy.self.ID]), 2*time.Second, "work was done that nobody waits for")
				require.Zero(t, peer.requests.bytes)
			})
		})
	}
}

func TestRepliesThatWaitLongOnAConnectionAreDropped(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		peer, start := piped(t)
		k := start(wire.RoleApp).bareLink(peer.at())
		k.write(new(encoded).frameOf(&wire.Locate{Serial: 1}))
		asker := peer.expect(1)
		for range 10 {
			peer.Call(func() { peer.Send(asker.Addr, randomPiece(t, 100_000)) })
		}
		time.Sleep(pingAfter + time.Second)
		require.NoError(t, k.raw.SetReadDeadline(time.Now().Add(time.Second)))
		read, _ := io.Copy(io.Discard, k.conn)
		require.InDelta(t, 100_000, read, 1000, "only the reply that had begun")
		require.Zero(t, peer.Stats().QueuedBytes)
	})
}

// positions takes so long over each request, and notes them in order.
type positions struct {
	each time.Duration
	got  []ring.Position
}

func (*positions) LinkDown(wire.Key) {}

func (p *positions) Receive(_ host.Sender, m wire.Message) {
	if submit, ok := m.(*wire.Submit); ok {
		p.got = append(p.got, submit.Position)
	}
	time.Sleep(p.each)
}

// A voter relays an entry once, and deposes a coordinator that leaves its oldest out. This is a second's work.
func TestABurstOfRelaysIsServedWholeAndInOrder(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		coordinator, voter, served := n.add(wire.RolePeer, true), n.add(wire.RolePeer, true), &positions{each: 10 * time.Millisecond}
		coordinator.Call(func() { coordinator.machine = served })
		var sent []ring.Position
		for at := range ring.Position(100) {
			sent = append(sent, at)
			frame := new(encoded).frameOf(&wire.Submit{Position: at, Relayed: true})
			voter.Post(func() { voter.sendFrame(coordinator.at(), queued{frame: frame}, false) })
		}
		time.Sleep(3 * time.Second)
		coordinator.Close()
		require.Equal(t, sent, served.got)
	})
}

// One turn of the loop takes two seconds. If all did, dropping every stale request would serve none.
func TestAPeerWithLongTurnsStillServesRequests(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, app, served := n.add(wire.RolePeer, true), n.add(wire.RoleApp, false), &positions{}
		peer.Call(func() { peer.machine = served })
		peer.Call(func() {
			peer.receive(app.self, &wire.Submit{Position: 1}, messageCostBytes)
			peer.receive(app.self, &wire.Submit{Position: 2}, messageCostBytes)
			time.Sleep(2 * time.Second)
		})
		synctest.Wait()
		peer.Close()
		require.Equal(t, []ring.Position{2}, served.got)
	})
}

// A stall has left a second's work. A client that an overload has made patient would not ask again in time.
func TestABacklogThatALoopCanClearLosesNoRequest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, app, served := n.add(wire.RolePeer, true), n.add(wire.RoleApp, false), &positions{each: 10 * time.Millisecond}
		peer.Call(func() {
			peer.machine = served
			for range 100 {
				peer.receive(app.self, &wire.Submit{}, messageCostBytes)
			}
		})
		time.Sleep(3 * time.Second)
		peer.Close()
		require.Len(t, served.got, 100)
	})
}

// One app has a second's work of each kind waiting, and another has new writes.
func TestLaterStepsKeepTheirOrderAndEarnNoMoreTime(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, app, other := n.add(wire.RolePeer, true), n.add(wire.RoleApp, false), n.add(wire.RoleApp, false)
		const count, own, others = 1000, 1000, 1001
		served := &positions{each: time.Millisecond}
		peer.Call(func() {
			peer.machine = served
			for at := range ring.Position(count) {
				peer.receive(app.self, &wire.Submit{Position: at, Entries: []wire.Entry{{Step: wire.StepResolve}}}, 1)
				peer.receive(app.self, &wire.Submit{Position: own}, 1)
				peer.receive(other.self, &wire.Submit{Position: others}, 1)
			}
		})
		time.Sleep(time.Second)
		peer.Close()
		apps := slices.DeleteFunc(slices.Clone(served.got), func(at ring.Position) bool { return at == others })
		require.InDelta(t, len(served.got)/2, len(apps), 5)
		steps := slices.DeleteFunc(apps, func(at ring.Position) bool { return at == own })
		require.InDelta(t, count/4, len(steps), 5)
		require.True(t, slices.IsSorted(steps))
	})
}

func TestOneMembersFloodHoldsUpNoOtherMember(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, app, served := n.add(wire.RolePeer, true), n.add(wire.RoleApp, false), &positions{each: 10 * time.Millisecond}
		send := func(member byte, count int) {
			pass := &wire.Grant{Card: app.self.Grant.Card, Device: &wire.Device{Key: wire.Key{member}, Member: wire.ShortID(member)}}
			for range count {
				peer.receive(host.Sender{Addr: host.Addr{ID: pass.Holder()}, Grant: pass}, &wire.Submit{Position: ring.Position(member)}, 100_000)
			}
		}
		peer.Call(func() {
			peer.machine = served
			send(1, 500)
			send(2, 1)
			send(1, 5000) // which is enough to have some shed
		})
		time.Sleep(5 * time.Second)
		peer.Close()
		require.Contains(t, served.got[:2], ring.Position(2))
	})
}
