package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestABusyArcsBlocksDoNotBunch(t *testing.T) {
	t.Parallel()
	l := newLoadRig(t, homeArcs(1, 7, 30), 1, 2)
	load := l.puts(400, 1000)
	l.offer(4*time.Second, load)
	var last wire.Round
	var sent time.Duration
	blocks, bunched := 0, 0
	coordinator := l.Coordinator(0)
	coordinator.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if p := wire.ProposalIn(m); p != nil && p.Block.Round.After(last) {
			if blocks++; coordinator.Elapsed()-sent < 15*time.Millisecond {
				bunched++
			}
			last, sent = p.Block.Round, coordinator.Elapsed()
		}
		return m
	})
	l.offer(6*time.Second, load)
	t.Logf("%d of %d blocks left just after another", bunched, blocks)
	require.Greater(t, blocks, 100, "set-up")
	require.Less(t, bunched, blocks/10)
}
