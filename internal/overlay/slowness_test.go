package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) messages() (sent uint64) {
	for _, p := range w.peers {
		sent += p.Traffic().MessagesOut
	}
	return sent
}

// The peers that accept connections fall further and further behind, as on a machine that is short of time.
func TestARingThatSlowsSendsNoMoreAndIsWholeOnceItIsQuick(t *testing.T) {
	t.Parallel()
	w := found(t, 120)
	w.watchArcs(2)
	w.Run(time.Minute)
	before := w.messages()
	w.Run(time.Minute)
	calm := w.messages() - before
	for lag := range time.Duration(12) {
		for _, p := range w.peers {
			if p.public() {
				p.lag = (lag + 1) * time.Second / 3
			}
		}
		w.Run(5 * time.Second)
	}
	slow := w.messages() - before - calm
	t.Logf("%d messages, against %d when calm; %d false verdicts", slow, calm, w.condemned())
	require.Less(t, slow, calm*5/4)
	require.Zero(t, w.condemned())
	for _, p := range w.peers {
		p.lag = 0
	}
	w.agreeWithin(10 * time.Second)
}

func TestAFewSlowPeersDelayNoVerdict(t *testing.T) {
	t.Parallel()
	w, coordinator := cohort(t)
	for slow := 0; slow < 4; {
		if p := w.anyBut(true, coordinator); p.lag == 0 {
			p.lag, slow = 4*time.Second, slow+1
		}
	}
	w.Run(time.Minute)
	witness := w.any(false)
	require.Zero(t, witness.Slowness())
	coordinator.PowerOff()
	w.within(4500*time.Millisecond, seenDown(coordinator, witness))
}
