package steward_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// hiding is the access of a steward who cannot dial a peer.
func hiding(t *testing.T, hidden steward.Member) steward.Access {
	return steward.Access{Patience: 5 * time.Second, Network: lateNetwork{Network: transport.TCP, late: []string{hidden.Addr}, opened: t.Context()}}
}

func TestARevocationDoesNotCountOnADeadVoterWhenAnotherIsOutOfReach(t *testing.T) {
	t.Parallel()
	r := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	coordinator := slices.IndexFunc(r.Peers, func(p steward.Member) bool { return p.ID == r.Running[0].Status().Arcs[0].Coordinator })
	dead, far, unwanted := (coordinator+1)%4, r.Peers[(coordinator+2)%4], r.Peers[(coordinator+3)%4]
	require.NoError(t, r.Stop(dead))
	_, _, err := r.Steward.DraftCheckpoint(t.Context(), hiding(t, far), steward.Changes{Revoke: []wire.Key{unwanted.ID}, KeepAnchors: true})
	require.ErrorContains(t, err, "would stop arc *")
}

// Each of two arcs seats four of five peers. One is out, and the other serves with a voter that the steward cannot reach.
func TestAWriteOffStopsNoOtherArc(t *testing.T) {
	t.Parallel()
	r := peertest.Start(t, peertest.Config{Peers: 5})
	out := ring.Arc{}.Halves()[0]
	var shared []int
	for i, p := range r.Running {
		switch arcs := p.Status().Arcs; {
		case len(arcs) == 1 && arcs[0].Arc == out.String():
			require.NoError(t, r.Stop(i))
		case len(arcs) == 2 && arcs[1].Coordinator != r.Peers[i].ID:
			shared = append(shared, i)
		}
	}
	require.NoError(t, r.Stop(shared[0]))
	needed := r.Peers[shared[1]]
	_, _, err := r.Steward.DraftCheckpoint(t.Context(), hiding(t, needed), steward.Changes{Revoke: []wire.Key{needed.ID}, WriteOff: &wire.Arc{Arc: out}, KeepAnchors: true})
	require.ErrorContains(t, err, "would stop arc 1*")
}

func TestAnUnpublishedRevocationIsCountedAgainBeforeItIsHandedOn(t *testing.T) {
	t.Parallel()
	r := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	draft, _, err := r.Steward.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{Revoke: []wire.Key{r.Peers[0].ID}, KeepAnchors: true})
	require.NoError(t, err)
	_, err = r.Steward.SignCheckpoint(draft)
	require.NoError(t, err)
	require.NoError(t, r.Stop(1))

	later, err := steward.Open(filepath.Join(r.Dir, steward.StewardDir))
	require.NoError(t, err)
	require.ErrorContains(t, later.Refresh(t.Context(), steward.Access{}), "not revoked after all")
	require.Zero(t, r.Running[0].Status().Checkpoint)
}
