package diary

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestCrashLosesAnOutcomeButNeverThatAWriteWasSent(t *testing.T) {
	dir, recorder := t.TempDir(), record.NewRecorder(&plan.Plan{}, "run")
	d, err := Begin(dir, recorder, func() time.Duration { return time.Second })
	require.NoError(t, err)
	answered, lost := record.Op{Request: 1, Outcome: record.OK}, record.Op{Request: 2, Outcome: record.OK}
	d.Sending(answered)
	d.Settle(t.Context())
	recorder.Op(&answered, true)
	d.Sending(lost)
	d.Settle(t.Context())
	whole, err := os.Stat(volume(dir, 0))
	require.NoError(t, err)
	recorder.Op(&lost, true)
	require.NoError(t, d.Close())
	require.NoError(t, os.Truncate(volume(dir, 0), whole.Size()+5))

	past, err := Read(dir)
	require.NoError(t, err)
	outcomes := map[uint64][]record.Outcome{}
	for _, piece := range past.Pieces {
		for _, op := range piece.Ops {
			outcomes[op.Request] = append(outcomes[op.Request], op.Outcome)
		}
	}
	require.Equal(t, map[uint64][]record.Outcome{1: {record.OK}, 2: {record.Hung}}, outcomes)
	require.Equal(t, 1, past.Volumes)
	require.Equal(t, time.Second, past.Until)
}

func TestASlowDiskKeepsNoWriteBeyondItsDeadline(t *testing.T) {
	d, err := Begin(t.TempDir(), record.NewRecorder(&plan.Plan{}, "run"), func() time.Duration { return 0 })
	require.NoError(t, err)
	d.writing.Lock()
	d.Sending(record.Op{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	d.Settle(ctx)
	require.Zero(t, d.durable.Load())
	d.writing.Unlock()
	require.NoError(t, d.Close())
}

func TestAFailingDiskLosesNothingAndIsReported(t *testing.T) {
	recorder := record.NewRecorder(&plan.Plan{}, "run")
	d, err := Begin(t.TempDir(), recorder, func() time.Duration { return 0 })
	require.NoError(t, err)
	require.NoError(t, d.file.Close())
	recorder.Op(&record.Op{Request: 1}, true)
	d.Flush()
	whole, err := record.Join(nil, "run", d.Pieces()...)
	require.NoError(t, err)
	require.Len(t, whole.Ops, 1)
	require.Len(t, whole.Problems, 1)
}
