package load

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
)

const puts = `{"peers": 10, "duration": "20s", "record": {"max_ops": 400},
	"data": [{"name": "m", "kind": "value", "keys_per_peer": 20}],
	"streams": [{"op": "put", "data": "m", "per_peer": 10, "zipf": 0.99, "resend": 0.1, "abandon": 0.1,
	             "rate": [{"at": "10s", "times": 0}, {"at": "15s", "times": 4}]}]}`

// drive runs puts on the real-time Loop against a store that answers after a wait.
func drive(t *testing.T, wait time.Duration, changes ...func(*Loop, *Config)) (r *record.Record) {
	s, err := scenario.Parse([]byte(puts), scenario.Overrides{})
	require.NoError(t, err)
	p, err := plan.New(s)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		loop, recorder := &Loop{Zero: time.Now().Add(p.Warmup.Duration)}, record.NewRecorder(p, "run")
		store := loop.Client(func(ctx context.Context, txn client.Txn) (client.Reply, error) {
			select {
			case <-time.After(wait):
				return client.Reply{Results: make([]client.Result, len(txn.Ops))}, nil
			case <-ctx.Done():
				return client.Reply{}, client.Errorf(client.CodeOutcomeUnknown, "silence")
			}
		})
		config := Config{
			Plan: p, Recorder: recorder, Clock: loop, Client: store,
			Cold:     func() (Client, func(), error) { return store, func() {}, nil },
			Position: func(string) ring.Position { return 0 },
		}
		for _, change := range changes {
			change(loop, &config)
		}
		var l *Load
		loop.Run(func() { l = Start(config) })
		time.Sleep(Overtime)
		loop.Run(func() { require.True(t, l.Done()) })
		r = recorder.Finish()
	})
	return r
}

func offered(r *record.Record) (perFiveSeconds [4]int) {
	for _, second := range r.Seconds {
		for _, n := range second.Outcomes {
			perFiveSeconds[second.At/5] += n
		}
	}
	return perFiveSeconds
}

func TestWhatIsOfferedFollowsTheRateAndNotTheAnswers(t *testing.T) {
	prompt, silent := offered(drive(t, time.Second)), offered(drive(t, time.Hour))
	require.Equal(t, prompt, silent)
	require.InDeltaSlice(t, []int{500, 500, 0, 2000}, prompt[:], 130)
	require.Zero(t, prompt[2])
}

func TestSampledKeysHaveUniqueValuesAndEveryKeyIsReadBack(t *testing.T) {
	r := drive(t, time.Second)
	sampled := map[record.Key]bool{}
	for _, key := range r.Keys {
		sampled[key.Key] = key.Sampled
	}
	require.True(t, sampled[record.Key{}], "the hottest key")
	require.True(t, slices.ContainsFunc(r.Keys, func(k record.KeyInfo) bool { return !k.Sampled }))

	writer, finals, resent := map[record.Token]uint64{}, 0, 0
	for _, op := range r.Ops {
		step := op.Steps[0]
		switch {
		case op.Phase == record.Final:
			finals++
		case op.Resent:
			resent++
			require.Equal(t, writer[step.Value], op.Request)
		default:
			require.True(t, sampled[step.Key])
			require.Zero(t, writer[step.Value])
			writer[step.Value] = op.Request
		}
	}
	require.Len(t, r.Keys, finals)
	require.Positive(t, resent)
	require.True(t, slices.ContainsFunc(r.Ops, func(op record.Op) bool { return op.Outcome == record.Abandoned }))
}

func TestAnyChangeToAValueShows(t *testing.T) {
	value := valueOf(77, [2]scenario.Bytes{20, 40})
	require.EqualValues(t, 77, tokenOf(value))
	require.Equal(t, record.Corrupt, tokenOf(value[:len(value)-1]))
	for i := range value {
		changed := slices.Clone(value)
		changed[i]++
		require.Equal(t, record.Corrupt, tokenOf(changed))
	}
}
