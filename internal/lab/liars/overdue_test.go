package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The coordinator keeps a write, and serves the arc in blocks whose time stands still. Then it runs that write.
func TestNoWriteLandsMinutesLateUnderACoordinatorThatHoldsTimeBack(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "PC9", `actual  : "late"`) {
		return
	}
	w := quietWorld(t, 1)
	l, stood := usurp(w), w.Now()
	l.serve(3*time.Minute, func(entries []wire.Entry, done func(*wire.Cert)) {
		l.propose(l.high, stood, entries, func(cert *wire.Cert) { l.propose(cert, stood, nil, done) })
	})
	var kept []wire.Entry
	w.writer.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && kept == nil && submit.Entries[0].Step == wire.StepVote {
			kept = submit.Entries
		}
		return nil
	})
	w.writer.Timeout = host.RequestTimeout
	require.Error(t, w.writer.Put("key", "late"))
	require.NotEmpty(t, kept)
	require.NoError(t, w.reader.Put("key", "written since"))
	w.Run(65 * time.Second)
	require.Equal(t, l.peer, w.Coordinator(0), "set-up")

	l.waiting = append(l.waiting, kept...)
	w.Run(20 * time.Second)
	got, err := w.reader.Get("key")
	require.NoError(t, err)
	require.Equal(t, "written since", string(got.Value))
}
