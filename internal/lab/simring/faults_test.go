package simring_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// upkeepKey is a record that every block of the whole ring's arc reads.
var upkeepKey = binary.BigEndian.AppendUint64([]byte("du"), 0)

func ringThatCountsFaults(t *testing.T) (r *simring.Ring, app *simring.App, faults *int) {
	peers, faults := simring.Servers(4), new(int)
	for i := range peers {
		peers[i].Faulted = func(error) { *faults++ }
	}
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, err)
	app = r.NewApp("shop")
	require.NoError(t, app.Put("k", "saved"))
	r.Run(5 * time.Second)
	return r, app, faults
}

func TestAVoterCopiesAnArcAgainWhoseRecordDoesNotDecode(t *testing.T) {
	t.Parallel()
	for seat := range 2 { // the coordinator, and another
		r, app, faults := ringThatCountsFaults(t)
		voters := r.Voters(0)
		voters[seat].Disk().Write([]kv.Change{{Key: upkeepKey, Value: []byte("no record")}})
		require.NoError(t, app.Put("other", "v"))
		r.Run(20 * time.Second)
		require.Positive(t, *faults)
		voters[3].Kill()
		require.NoError(t, app.Put("another", "v"), "which needs the mended voter")
	}
}

func TestVotersThatAllMeetAFaultKeepTheirDataAndTryAgain(t *testing.T) {
	t.Parallel()
	r, app, faults := ringThatCountsFaults(t)
	sound := r.Peers[0].Disk().Get(upkeepKey)
	setAll := func(value []byte) {
		for _, p := range r.Peers {
			p.Disk().Write([]kv.Change{{Key: upkeepKey, Value: value}})
		}
	}
	setAll([]byte("no record"))
	require.Error(t, app.Put("other", "v"))
	r.Run(2 * time.Minute)
	require.Positive(t, *faults)
	setAll(sound)
	r.Run(time.Minute)
	got, err := app.Get("k")
	require.NoError(t, err)
	require.Equal(t, "saved", string(got.Value))
	require.NoError(t, app.Put("other", "v"))
}

// The voters start with blocks that they have yet to run again, so the fault comes as the holding opens.
func TestVotersThatMeetAFaultAsTheyStartTryAgain(t *testing.T) {
	t.Parallel()
	r, app, faults := ringThatCountsFaults(t)
	require.NoError(t, app.Put("k", "saved again"))
	sound := map[*simring.Peer][]byte{}
	for _, p := range r.Peers {
		p.Kill()
		sound[p] = p.Disk().Get(upkeepKey)
		p.Disk().Write([]kv.Change{{Key: upkeepKey, Value: []byte("no record")}})
		p.Restart()
	}
	r.Run(2 * time.Minute)
	require.Positive(t, *faults)
	for _, p := range r.Peers {
		require.Len(t, p.Node.Status().Arcs, 1)
		p.Disk().Write([]kv.Change{{Key: upkeepKey, Value: sound[p]}})
	}
	r.Run(time.Minute)
	got, err := app.Get("k")
	require.NoError(t, err)
	require.Equal(t, "saved again", string(got.Value))

	r.Peers[0].Kill()
	newcomer := r.Join(simring.PeerConfig{})
	require.True(t, r.Await(5*time.Minute, func() bool { return slices.Contains(r.Voters(0), newcomer) }), "placement goes on")
}
