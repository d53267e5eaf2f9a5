package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// The app's quota is 4 MB, on a ring of 16 arcs. All that it stores is one list.
func TestAnAppWithOneListCanUseHalfOfItsQuota(t *testing.T) {
	t.Parallel()
	const quota, item = 4_000_000, 10_000
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(26), 16)
	file := *r.Genesis.App("shop")
	file.Grant.Card.QuotaBytes, file.Grant.Card.WholeRing = quota, true
	file.Grant.Card = identity.Admit(r.Genesis.ID, r.Genesis.Admission, file.Grant.Card)
	app := r.Connect(&file, sim.HostConfig{})
	for stored := 0; stored < quota/2; stored += item {
		_, err := app.Do(client.Op{Kind: client.OpAppend, Key: "ledger", Value: make([]byte, item)})
		require.NoError(t, err, "with %d bytes stored, of a quota of %d", stored, quota)
	}
}
