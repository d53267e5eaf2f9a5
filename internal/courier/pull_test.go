package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app can make any number of device keys. Each names a true cohort, and then sends no page.
func TestSilentClientsCannotTakeEveryTurnOfAPull(t *testing.T) {
	w := newWorld()
	old := w.At(low)
	cohort := old.HandOver(old.Peers, old.Arc.Arc)[0]
	devices := uint64(0)
	crowd := func() {
		for range 20 {
			devices++
			w.courier.Pull(host.Addr{ID: wire.Key{byte(devices)}, Link: devices}, cohort.ID, cohort.Arc.Arc, func() {})
		}
	}
	honest, answered, released := cohort.Peers[0], false, false
	honest.Script = func(m wire.Message) bool {
		honest.Say(cohort.Page(w.Trust, m.(*wire.LineageAsk)))
		answered = true
		return true
	}
	crowd()
	require.True(t, w.courier.Pull(host.Addr{ID: honest.ID, Dial: honest.Addr}, cohort.ID, cohort.Arc.Arc, func() { released = true }))
	crowd()
	w.Run(3 * time.Second)
	require.True(t, answered && released)
}
