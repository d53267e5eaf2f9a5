package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The client is running when the old key is revoked, and f of its arc's voters have not heard, as liars would claim.
func TestARunningClientSealsItsNextWriteWithTheNewSecret(t *testing.T) {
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
