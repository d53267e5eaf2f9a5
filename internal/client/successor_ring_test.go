package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The client is running when the old key is revoked, and f of its arc's voters have not heard, as liars would claim.
func TestARunningClientSealsItsNextWriteWithTheNewSecret(t *testing.T) {
	t.Parallel()
	r, old := simulated(t, sim.HostConfig{})
	file := *old.File
	file.Sealing = append(slices.Clone(file.Sealing), client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	file.Predecessors = []client.Predecessor{{Key: wire.Key{9}, Generation: 1}}
	renewed := r.Connect(&file, sim.HostConfig{})
	readByOldFile := func() error {
		_, err := old.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: storedKey}}}).Wait()
		return err
	}
	require.NoError(t, renewed.Put(storedKey, "shared"))
	require.NoError(t, readByOldFile())

	revocation := r.Genesis.Founding.Charter.Charter
	revocation.Serial, revocation.Revoked = 1, []wire.Key{{9}}
	for _, p := range r.Peers[6:] {
		require.NoError(t, p.Trust.Adopt(new(r.Genesis.Sign(revocation))))
	}
	require.NoError(t, renewed.Put(storedKey, "secret"))
	require.ErrorIs(t, readByOldFile(), client.ErrNewerSecret)
}

// The client's newest checkpoint was completed without knowing of the revocation, which has no higher number.
func TestAClientHearsOfARevocationThatItsCheckpointMissed(t *testing.T) {
	t.Parallel()
	r, old := simulated(t, sim.HostConfig{})
	file := *old.File
	file.Sealing = append(slices.Clone(file.Sealing), client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	file.Predecessors = []client.Predecessor{{Key: wire.Key{9}, Generation: 1}}
	renewed := r.Connect(&file, sim.HostConfig{})
	revocation, routine := r.Genesis.Founding.Charter.Charter, r.Genesis.Founding.Charter.Charter
	revocation.Serial, revocation.Revoked, routine.Serial = 1, []wire.Key{{9}}, 2
	for _, checkpoint := range []wire.Charter{routine, revocation} {
		for _, p := range r.Peers {
			require.NoError(t, p.Trust.Adopt(new(r.Genesis.Sign(checkpoint))))
		}
		require.NoError(t, renewed.Put(storedKey, "secret"))
	}
	_, err := old.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: storedKey}}}).Wait()
	require.ErrorIs(t, err, client.ErrNewerSecret)
}

func TestNoWriteIsSealedWhileAFormerCouncilsRevocationIsInDoubt(t *testing.T) {
	t.Parallel()
	r, old := simulated(t, sim.HostConfig{})
	file := *old.File
	file.Sealing = append(slices.Clone(file.Sealing), client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	file.Predecessors = []client.Predecessor{{Key: wire.Key{9}, Generation: 1}}
	renewed := r.Connect(&file, sim.HostConfig{})
	revocation, change := r.Genesis.Founding.Charter.Charter, r.Genesis.Founding.Charter.Charter
	revocation.Serial, revocation.Revoked = 1, []wire.Key{{9}}
	change.Serial, change.Council = 2, wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: wire.Key{1}, Admission: wire.Key{2}}}}
	for _, p := range r.Peers {
		require.NoError(t, p.Trust.Adopt(new(r.Genesis.Sign(change))))
	}
	require.NoError(t, renewed.Put(storedKey, "shared"))
	for _, p := range r.Peers {
		require.NoError(t, p.Trust.Restore(r.Genesis.Sign(revocation)))
	}
	require.ErrorContains(t, renewed.Put(storedKey, "secret"), "nothing was sent")
}

// The answers to one write's poll are held up until the old key has been revoked, and the next write has begun.
func TestALateAnswerHidesNoRevocation(t *testing.T) {
	t.Parallel()
	r, old := simulated(t, sim.HostConfig{})
	file := *old.File
	file.Sealing = append(slices.Clone(file.Sealing), client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	file.Predecessors = []client.Predecessor{{Key: wire.Key{9}, Generation: 1}}
	renewed := r.Connect(&file, sim.HostConfig{})
	var late []func()
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		_, answers := m.(*wire.CheckpointSwap)
		if answers = answers && to == renewed.Host; answers {
			late = append(late, func() { renewed.Client.Receive(host.Sender{Addr: from.Addr()}, m) })
		}
		return !answers
	})
	require.Error(t, renewed.Put(storedKey, "shared"))
	r.Filter(nil)

	revocation := r.Genesis.Founding.Charter.Charter
	revocation.Serial, revocation.Revoked = 1, []wire.Key{{9}}
	for _, p := range r.Peers {
		require.NoError(t, p.Trust.Adopt(new(r.Genesis.Sign(revocation))))
	}
	for _, arrive := range late {
		r.After(time.Millisecond, arrive)
	}
	require.NoError(t, renewed.Put(storedKey, "secret"))
	_, err := old.Get(storedKey)
	require.ErrorIs(t, err, client.ErrNewerSecret)
}
