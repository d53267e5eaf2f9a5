package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

var smallMachine = Machine{Files: 1024, MemoryBytes: 512 << 20}

func (n *lan) smallPeer() *machine {
	m := n.add(wire.RolePeer, true)
	m.Close()
	m.setup.Machine = smallMachine
	m.restart()
	return m
}

func TestTheBudgetFollowsFromTheMachine(t *testing.T) {
	require.Equal(t, budget{sockets: 384, spareSockets: 48, links: 192, heldBytes: 32 << 20}, smallMachine.budget(true))
	require.Equal(t, budget{sockets: 8192, spareSockets: 1024, links: 4096, heldBytes: 256 << 20}, largeMachine.budget(true))
	require.Positive(t, Machine{Files: 1, MemoryBytes: 1}.budget(true).spareSockets)
}

func TestTheSmallestMachineHasRoomToHearAStranger(t *testing.T) {
	w := newWorld(t)
	config := w.config(wire.RoleApp, "")
	config.Machine.Files = 64
	require.True(t, w.start(config).turnedAway.TryAcquire(strangerWeight))
}

// While the loop is busy, 150 connections of one app each bring a message of 1 MB.
func TestMessagesThatWaitForTheLoopStayWithinTheBudget(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := newLan(t)
		peer, greedy, modest := n.smallPeer(), n.add(wire.RoleApp, false), n.add(wire.RoleApp, false)
		var links []*connection
		for range 150 {
			links = append(links, greedy.bareLink(peer.at()))
		}
		time.Sleep(time.Second)
		peer.Post(func() { time.Sleep(2 * time.Second) })
		frame := new(encoded).frameOf(randomPiece(t, 1_000_000))
		for _, k := range links {
			k.write(frame)
		}
		time.Sleep(time.Second)
		require.Less(t, peer.Stats().BytesIn, uint64(smallMachine.budget(true).heldBytes))
		time.Sleep(2 * time.Second)
		for len(peer.got) > 0 {
			<-peer.got
		}
		modest.Post(func() { modest.SendBulk(peer.at(), randomPiece(t, 1_000_000)) })
		require.Equal(t, modest.self.ID, next(t, peer.got).from.ID)
	})
}

func TestABlockForManyVotersIsChargedOnce(t *testing.T) {
	for name, udp := range map[string]bool{"UDP": true, "TCP": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				n := newLan(t)
				coordinator, block := n.smallPeer(), randomPiece(t, 4<<20)
				var voters []*machine
				for range 10 {
					voters = append(voters, n.add(wire.RolePeer, true))
				}
				coordinator.Call(func() {
					for _, voter := range voters {
						if to := voter.at(); udp {
							coordinator.Send(to, block)
						} else {
							coordinator.sendFrame(to, queued{frame: coordinator.encoded.frameOf(block)}, false)
						}
					}
				})
				for _, voter := range voters {
					require.True(t, arrives(voter.end, time.Minute))
				}
			})
		})
	}
}
