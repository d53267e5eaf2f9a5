package client_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
)

func TestABriefReadOfOneKeyThatAlwaysChangesNeedsNoLock(t *testing.T) {
	t.Parallel()
	a := newAudit(t)
	require.NoError(t, a.writer.Put(a.keys[1], "quiet"))
	a.allowed[0], a.reader.Timeout = 0, 10*time.Minute
	call := a.reader.Go(client.Brief(client.Txn{Ops: []client.Op{getOp(a.keys[0]), getOp(a.keys[1])}}))
	for look := 0; look < 3 && !call.Done; look++ {
		require.NoError(t, a.writer.Put(a.keys[0], strconv.Itoa(look)))
		a.allowLook(0)
	}
	require.True(t, call.Done, "three looks are enough")
	require.NoError(t, call.Err)
	require.Nil(t, call.Reply.Receipt)
}
