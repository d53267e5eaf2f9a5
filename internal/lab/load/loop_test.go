package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestOnlyTimeInWhichTheLoopCouldNotRunCountsAsStalled(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ timeout, late, cpu, want time.Duration }{
		"on time":                     {timeout: s},
		"not run":                     {timeout: s, late: 3 * s, want: 3 * s},
		"run for a third of the time": {timeout: s, late: 3 * s, cpu: s, want: 2 * s},
		"kept busy by its own client": {timeout: s, late: 3 * s, cpu: 3 * s},
		"not run until past the end":  {timeout: 4 * s, late: 3 * s, want: s + stallProbe},
		"not run before the end":      {timeout: 6 * s, late: 3 * s},
	} {
		synctest.Test(t, func(t *testing.T) {
			var cpu time.Duration
			loop := &Loop{Zero: time.Now(), CPU: func() time.Duration { return cpu }}
			var stalls *stallWatch
			loop.Run(func() { stalls = watchStalls(loop) })
			time.Sleep(2*s + stallProbe/2)
			loop.Run(func() { loop.Zero, cpu = loop.Zero.Add(-c.late), c.cpu*stalls.cores })
			time.Sleep(2 * s)
			loop.Run(func() { require.Equal(t, c.want, stalls.since(c.timeout), name) })
			loop.Run(stalls.release)
		})
	}
}

func TestAStallBeforeTheClientIsCalledIsNotTheClients(t *testing.T) {
	r := drive(t, time.Hour, func(loop *Loop, config *Config) {
		loop.CPU = func() time.Duration { return 0 }
		stall := 2 * time.Second
		config.Sending = func(record.Op) { loop.Zero, stall = loop.Zero.Add(-stall), 0 }
	})
	late := 0
	for _, op := range r.Ops {
		if took := op.End - op.Start; took > op.Timeout {
			late++
			require.LessOrEqual(t, took-op.Stalled, op.Timeout+stallProbe)
		}
	}
	require.Equal(t, 1, late)
}
