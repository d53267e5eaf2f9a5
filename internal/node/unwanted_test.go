package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer is invited in an absent voter's place, and loses power half-way through its copy. The voter
// returns, and then so does the peer, which is no longer wanted.
func TestACopyThatIsNoLongerWantedEndsAfterARestart(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(6)
	for i := range peers {
		peers[i].Link = sim.Link{RTT: 40 * time.Millisecond, UpBytesPerSecond: 300e3}
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 16}})
	var sealed [][]byte
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if submit, ok := m.(*wire.Submit); ok && len(submit.Entries[0].Signed.Txns[0].Ops) > 0 && len(sealed) < 100 {
			sealed = append(sealed, submit.Entries[0].Signed.Txns[0].Ops[0].Value)
		}
		return true
	}
	for i := range 100 {
		w.put(fmt.Sprint("key", i), strings.Repeat("x", 30_000))
	}
	w.pass = nil
	holds := func(p *simring.Peer) (count int) {
		p.Disk().Scan(kv.Range{End: []byte{0xff}}, func(_, value []byte) bool {
			if slices.ContainsFunc(sealed, func(s []byte) bool { return len(value) > 64 && bytes.Contains(value, s[:64]) }) {
				count++
			}
			return true
		})
		return count
	}
	at, voters := w.app.Position("key0"), w.voters("key0")
	voters[3].Kill()
	var guest *simring.Peer
	require.True(t, w.Await(5*time.Minute, func() bool {
		i := slices.IndexFunc(w.Peers, func(p *simring.Peer) bool {
			arc := p.Holding(at)
			return p.Up() && arc != nil && arc.Copying && holds(p) > 0
		})
		if i >= 0 {
			guest = w.Peers[i]
		}
		return i >= 0
	}), "set-up: a copy is under way")
	guest.Kill()
	voters[3].Restart()
	w.Run(30 * time.Minute)
	guest.Restart()
	for i := range 100 {
		_, err := w.app.Do(client.Op{Kind: client.OpDelete, Key: fmt.Sprint("key", i)})
		require.NoError(t, err)
	}

	w.Run(node.ErasedWithin)
	assert.Zero(t, holds(guest), "deleted values are still live records, 16 hours later")
	guest.Node.Leave()
	assert.True(t, w.Await(time.Hour, func() bool { return len(guest.Node.Status().Arcs) == 0 }), "`leave` never ends: %+v", guest.Holding(at))
}
