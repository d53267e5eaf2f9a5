package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALongPathKeepsOnlyItsEnd(t *testing.T) {
	s := &shard{tracer: tracer{tracing: true}}
	h := &Host{shard: s, peer: true}
	e := event{}
	for range 1000 {
		s.begin(&e)
		s.now, e = e.at, event{at: e.at + time.Second, host: h, call: &call{process: &Process{}}}
		s.extend(&e, s.now)
	}
	took, legs := map[Cause]time.Duration{}, 0
	h.Trace(time.Hour, func(cause Cause, _ string, d time.Duration) { took[cause], legs = took[cause]+d, legs+1 })
	require.Equal(t, time.Hour, took[PeerTimer]+took[Earlier])
	require.GreaterOrEqual(t, took[PeerTimer], traceSpan)
	require.LessOrEqual(t, legs, 22)
}
