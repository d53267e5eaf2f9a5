package entry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestCoordinatorsThatHaveNeverMetTellEachOtherOfATransferWithNoLookup(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	keyIn := func(at ring.Position) (key string) {
		for i := 0; key == "" || w.Arc(w.office.Position(key)).Arc != w.Arc(at).Arc; i++ {
			key = fmt.Sprint("account", i)
		}
		return key
	}
	from, to := w.at+1<<62, w.at+3<<62
	near, far := keyIn(from), keyIn(to)
	for _, key := range []string{near, far} {
		_, err := w.office.Get(key)
		require.NoError(t, err)
	}
	w.Run(time.Second)

	teller, told := w.Coordinator(from).Host, w.Coordinator(to).Host
	var shortcuts []*wire.Shortcut
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Shortcut:
			if from == teller && to == told {
				shortcuts = append(shortcuts, m)
			}
		case *wire.Locate, *wire.Located:
			require.False(t, from == teller || to == teller, "%T", m)
		}
		return true
	})
	adds := []client.Op{{Kind: client.OpAdd, Key: near, Amount: 1}, {Kind: client.OpAdd, Key: far, Amount: 1}}
	_, err := w.office.Go(client.Txn{Ops: adds, NeedsReceipt: true}).Wait() // so that they have certificates to show
	require.NoError(t, err)
	w.Run(time.Second)
	require.NotEmpty(t, shortcuts)
	require.Zero(t, shortcuts[0].Cohort, "the coordinator knew the other arc already")
}
