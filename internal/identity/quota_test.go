package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAQuotaOutlastsACheckpointThatMissedIt(t *testing.T) {
	app := wire.ID{1}
	with := func(serial, quota uint64) *wire.Charter {
		return &wire.Charter{Clauses: []wire.Clause{{Kind: wire.ClauseQuota, IDs: []wire.ID{app}, Number: quota, Serial: serial}}}
	}
	for name, c := range map[string]struct {
		a, b *wire.Charter
		want uint64
	}{
		"it has none":            {with(2, 50), &wire.Charter{}, 50},
		"it repeats a lower one": {with(2, 50), with(1, 10), 50},
		"both set one at once":   {with(2, 50), with(2, 70), 50},
	} {
		require.Equal(t, c.want, Quotas(merge(c.a, c.b).Clauses)[app].Number, name)
		require.Equal(t, merge(c.a, c.b), merge(c.b, c.a), name)
	}
}
