package simring_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	voters     = 7
	valueBytes = 4000
)

// shop is a ring with cohorts of 7 and 2 standbys, and one app that remembers what it has saved.
type shop struct {
	*simring.Ring
	t     *testing.T
	app   *simring.App
	saved map[string]string
	keys  []string
}

func newShop(t *testing.T, arcs uint, peers []simring.PeerConfig) *shop {
	t.Parallel()
	return seededShop(t, 1, arcs, peers)
}

func seededShop(t *testing.T, seed uint64, arcs uint, peers []simring.PeerConfig) *shop {
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: seed, Link: sim.Link{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01}},
		Peers: peers, Settings: wire.Settings{Voters: voters, Standbys: 2, ArcPeers: 16}, Arcs: arcs,
	})
	require.NoError(t, err)
	r.Run(3 * time.Second)
	return &shop{Ring: r, t: t, app: r.NewApp("shop"), saved: map[string]string{}}
}

// put stores a value under a new key.
func (s *shop) put() error {
	key := fmt.Sprint("key", s.Elapsed())
	value := key + strings.Repeat(".", valueBytes)
	err := s.app.Put(key, value)
	if err == nil {
		s.saved[key], s.keys = value, append(s.keys, key)
	}
	return err
}

func (s *shop) fill(values int) {
	for range values {
		require.NoError(s.t, s.put())
	}
	s.Run(5 * time.Second)
}

func (s *shop) requireNothingLost() {
	for _, key := range s.keys {
		got, err := s.app.Get(key)
		require.NoError(s.t, err)
		require.Equal(s.t, s.saved[key], string(got.Value))
	}
}

// watch runs the ring, requiring each second that every arc has a whole cohort of whole copies.
func (s *shop) watch(length time.Duration, depth uint8) {
	for end := s.Elapsed() + length; s.Elapsed() < end; s.Run(time.Second) {
		for _, arc := range ring.Divide(depth) {
			s.requireWholeCohort(arc)
		}
	}
}

// requireWholeCohort allows for one thing. A voter that is first to see its epoch end, and has no seat in the next,
// lists the arc no more while the others still name it. It must have the data, and they must soon agree.
func (s *shop) requireWholeCohort(arc ring.Arc) {
	cohort := s.Voters(arc.Start)
	require.Len(s.t, cohort, voters)
	for _, p := range cohort {
		if held := p.Holding(arc.Start); held != nil {
			require.False(s.t, held.Copying, "%v votes in %v and has no copy", p, arc)
			continue
		}
		status, onDisk := s.Arc(arc.Start), 0
		whole, err := ring.ParseArc(status.Arc)
		require.NoError(s.t, err)
		for _, within := range txn.Ranges(whole) {
			p.Disk().Scan(within, func(key, value []byte) bool { onDisk += len(key) + len(value); return true })
		}
		require.GreaterOrEqual(s.t, uint64(onDisk), status.Bytes, "%v votes in %v and has no copy", p, arc)
		unseated := func() bool { return !slices.Contains(s.Voters(arc.Start), p) }
		require.True(s.t, s.Await(time.Second/2, unseated), "%v votes in %v and does not hold it", p, arc)
		s.requireWholeCohort(arc)
		return
	}
}

func (s *shop) epochs() (sum uint64) {
	for _, arc := range ring.Divide(3) {
		sum += s.Arc(arc.Start).Epoch
	}
	return sum
}

func stored(p *simring.Peer) uint64 { return p.Node.Status().StoredBytes }

func votes(p *simring.Peer) bool {
	return slices.ContainsFunc(p.Node.Status().Arcs, func(arc node.ArcStatus) bool { return slices.Contains(arc.Voters, p.ID()) })
}

func budgeted(n int, capacity uint64) []simring.PeerConfig {
	return slices.Repeat([]simring.PeerConfig{{Capacity: capacity}}, n)
}
