package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// TestAPeerBehindNATStaysWithinReachForLittle, but with messages on their way when the keys change.
func TestAPeerBehindNATStaysWithinReachAfterABusyChangeOfKeys(t *testing.T) {
	for seed := range uint64(8) {
		w := sim.New(sim.Config{Seed: seed})
		public, hidden := peer(w, "public", clean), add(w, wire.RolePeer, sim.HostConfig{NAT: netmodel.Punchable, Link: clean})
		repeat(w, 59, time.Minute, func() { answered(t, w, hidden, public) })
		repeat(w, 6000, 20*ms, func() { public.Process().Send(hidden.Addr(), note(100)) })
		w.Run(time.Minute)
		before := hidden.notes
		repeat(w, 30, time.Second, func() { public.Process().Send(hidden.Addr(), note(1)) })
		assert.Equal(t, 30, hidden.notes-before, "messages that arrived after a quiet minute, on seed %d", seed)
	}
}
