package backup

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// junkThenGone has a list whose first item is junk, and which is deleted as soon as it has been read.
type junkThenGone struct{ *wholetest.Memory }

func (m junkThenGone) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	reply, err := m.Memory.Do(ctx, t)
	if err == nil && len(reply.Results[0].Items) > 0 {
		reply.Results[0].Items[0] = ringcohort.Item{Unreadable: ringcohort.ErrUnreadable}
		_, err = m.Apply(ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "list"}}})
	}
	return reply, err
}

func TestAnExportBlamesNoListThatIsGone(t *testing.T) {
	spool, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer spool.Close()
	m := junkThenGone{filled(t, `{"key":"list","items":[{"value":"x"}]}`+"\n")}
	exported, err := Export{Client: m, App: &ringcohort.App{}, Spool: spool, Progress: quiet}.Run(t.Context(), io.Discard)
	require.NoError(t, err)
	require.Equal(t, Exported{}, exported)
}
