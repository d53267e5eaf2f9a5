package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Each peer restarts at a new address, 30 s after the last, and the coordinator after all the others.
func TestABusyClientFollowsPeersThatMoveOneByOne(t *testing.T) {
	s := newShop(t, 1, simring.Servers(voters))
	for _, h := range s.Hosts() {
		h.SetLink(sim.Link{RTT: 80 * time.Millisecond}) // a retry after a loss would happen to bring new addresses
	}
	s.fill(1)
	for waiting := slices.Clone(s.Peers); len(waiting) > 0; {
		i := max(slices.IndexFunc(waiting, func(p *simring.Peer) bool { return p != s.Coordinator(0) }), 0)
		p := waiting[i]
		waiting = slices.Delete(waiting, i, i+1)
		p.Kill()
		p.Move(fmt.Sprint("moved-", p, ":7400"))
		p.Restart()
		for end := s.Elapsed() + 30*time.Second; len(waiting) > 0 && s.Elapsed() < end; s.Run(500 * time.Millisecond) {
			require.NoError(t, s.put())
		}
	}
	s.Run(10 * time.Second)
	file := *s.app.File
	file.Peers = slices.Clone(file.Peers[:1])
	file.Peers[0].ID, file.Peers[0].Addr = s.Peers[0].ID(), s.Peers[0].Addr().Dial
	require.NoError(t, s.Connect(&file, sim.HostConfig{}).Put("new", "client"), "the ring itself is out")

	began, err := s.Elapsed(), s.put()
	for ; err != nil && s.Elapsed()-began < 10*time.Minute; err = s.put() {
		s.Run(time.Second)
	}
	require.NoError(t, err, "after %v", s.Elapsed()-began)
	require.Less(t, s.Elapsed()-began, time.Minute)
}
