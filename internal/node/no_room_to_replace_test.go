package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const overwrittenKeys, overwrittenValueBytes = 60, 200_000

// missOverwrites has a voter of four miss the overwriting of every value with one as long, until those blocks are pruned.
// It returns with room for some share of the difference.
func missOverwrites(t *testing.T, share float64) (w *world, voter *simring.Peer) {
	diskBytes, peers := uint64(sim.DefaultDiskBytes), simring.Servers(4)
	peers[3].DiskBears = func(grows bool) bool { return !grows || voter == nil || voter.Disk().Bytes() < diskBytes }
	w = newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 64}})
	voter = w.Peers[3]
	write := func(letter string) {
		for i := range overwrittenKeys {
			w.put(fmt.Sprint("k", i), strings.Repeat(letter, overwrittenValueBytes))
		}
		w.Run(40 * time.Minute)
	}
	write("a")
	voter.Kill()
	write("b")
	diskBytes = voter.Disk().Bytes() + uint64(share*overwrittenKeys*overwrittenValueBytes)
	voter.Disk().Resize(diskBytes)
	voter.Restart()
	w.Run(10 * time.Minute)
	require.Contains(t, w.voters("k0"), voter, "set-up: it has its seat")
	require.Positive(t, voter.Node.Status().HandoffBytesIn, "set-up: blocks would not do")
	return w, voter
}

func (w *world) expectOverwrittenWithoutTheFirstPeer(voter *simring.Peer) {
	w.Peers[0].Kill()
	w.Run(time.Minute)
	got, err := w.app.Get("k0")
	require.NoError(w.t, err, "one voter of four is absent, and the one that came back says %q", voter.Node.Status().Warnings)
	require.Equal(w.t, strings.Repeat("b", overwrittenValueBytes), string(got.Value))
}

func TestAVoterWithRoomForTheDifferenceVotesAgain(t *testing.T) {
	t.Parallel()
	w, voter := missOverwrites(t, 1.5)
	w.expectOverwrittenWithoutTheFirstPeer(voter)
}

func TestAVoterWithRoomForItsArcButNotForTheDifferenceVotesAgain(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FQ2", "no room:") {
		return
	}
	w, voter := missOverwrites(t, 0.5)
	w.expectOverwrittenWithoutTheFirstPeer(voter)
}

func TestANewcomerRelievesAVoterWithNoRoomForTheDifference(t *testing.T) {
	t.Parallel()
	w, voter := missOverwrites(t, 0.5)
	w.Join(simring.PeerConfig{})
	require.True(t, w.Await(time.Minute, func() bool { return !slices.Contains(w.voters("k0"), voter) }))
	w.expectOverwrittenWithoutTheFirstPeer(voter)
}

// The voter has staged the new values of some keys, and the app then deletes three in four, and writes the rest again. Those would fit.
func TestAVoterWhoseStageFilledItsDiskVotesAgainOnceTheDataHasShrunk(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FO2", "no room:") {
		return
	}
	w, voter := missOverwrites(t, 0.5)
	for i := 1; i < overwrittenKeys; i++ {
		op := client.Op{Kind: client.OpDelete, Key: fmt.Sprint("k", i)}
		if i%4 == 0 {
			op.Kind, op.Value = client.OpPut, []byte(strings.Repeat("c", overwrittenValueBytes))
		}
		_, err := w.app.Do(op)
		require.NoError(t, err, "set-up")
	}
	w.Run(40 * time.Minute)
	w.expectOverwrittenWithoutTheFirstPeer(voter)
}
