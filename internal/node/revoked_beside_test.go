package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One voter of four is revoked just as a phone, whose vote is then needed, comes back. The blocks that it missed are pruned.
func TestAVoterThatLagsOrHasLapsedMakesUpTheSuperMajorityAfterARevocation(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"it lags": 40 * time.Minute, "its seat has lapsed too": longOutage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peers := simring.Servers(4)
			peers[3].NAT = true
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
			w.put("k", "v")
			w.Run(time.Second)
			revoked, phone := w.Peers[0], w.Peers[3]
			phone.Kill()
			w.fill(10)
			w.Run(away)
			require.Contains(t, w.voters("k"), phone, "set-up: it has its seat")

			s := w.newSteward("k")
			next := *s.trust.Charter()
			next.Serial, next.Issued, next.Revoked = next.Serial+1, wire.TimeOf(w.Now()), []wire.Key{revoked.ID()}
			s.tellAll(&wire.Checkpoints{Chain: []wire.SignedCharter{w.Genesis.Sign(next)}})
			revoked.Kill()
			phone.Restart()
			w.Run(time.Minute)
			w.put("k", "new")
			require.Positive(t, phone.Node.Status().HandoffBytesIn, "set-up: blocks would not do")
		})
	}
}
