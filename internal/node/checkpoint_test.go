package node_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestALateCheckpointLetsColdClientsInAndRetiresReceipts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 7}, Peers: simring.Servers(10), Arcs: 1, Settings: wire.Settings{Voters: 7, Standbys: 3, ArcPeers: 1000},
	})
	reply, err := w.app.Do(client.Op{Kind: client.OpPut, Key: "k", Value: []byte("v")})
	require.NoError(t, err)
	receipt, err := json.Marshal(reply.Receipt)
	require.NoError(t, err)
	var joiner simring.PeerConfig
	churn := func(times int) {
		for range times {
			leaver := w.Peers[len(w.Peers)-1]
			w.Join(joiner)
			w.Run(10 * time.Second)
			leaver.Leave()
			w.Run(80 * time.Second)
		}
	}
	churn(2)
	w.nextDay()
	joiner.ClockOffset = 24 * time.Hour // or it would be a day behind the others
	churn(3)
	s := w.newSteward("k")
	s.tellAll(&wire.Locate{Position: s.at})
	anchor := s.lost.Lasting(0)
	require.Positive(t, anchor.Epoch)
	churn(15)
	require.Greater(t, w.arc("k").Epoch, s.lost.Epoch+10)

	s.publish(anchor.Cohort)
	got, err := w.NewApp("shop").Get("k")
	require.NoError(t, err)
	require.Equal(t, "v", string(got.Value))
	newcomer := w.Join(simring.PeerConfig{})
	require.True(t, w.Await(3*time.Minute, func() bool { return newcomer.Node.Status().Checkpoint == 1 }))

	app := *w.app.File
	for _, retired := range []bool{false, true} {
		verified, err := client.VerifyReceipt(w.Genesis.Scheme, &app, receipt)
		require.NoError(t, err)
		require.Equal(t, retired, verified.Arcs[0].Retired)
		app.Charters = s.trust.Chain()
	}
}

// The app has a revocation, and lacks an earlier checkpoint that moved the anchor and was published after it.
func TestAClientAsksForAnAnchorThatItsCheckpointMissed(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(5), 0)
	w.put("k", "saved")
	w.voters("k")[3].Leave()
	w.Run(2 * time.Minute)
	s := w.newSteward("k")
	s.tellAll(&wire.Locate{Position: s.at})
	require.Positive(t, s.lost.Epoch)
	revocation := *s.trust.Charter()
	revocation.Serial, revocation.Revoked = 2, []wire.Key{{7}}
	news := &wire.Checkpoints{Chain: []wire.SignedCharter{w.Genesis.Sign(revocation)}}
	s.tellAll(news)
	w.app = w.NewApp("shop")
	w.app.Process().After(0, func() {
		w.app.Client.Receive(host.Sender{Addr: w.Peers[0].Addr(), Grant: &wire.Grant{Card: w.Peers[0].Card}}, news)
	})
	s.publish(s.lost.Cohort)
	w.Run(time.Minute)
	w.expect("k", "saved")
}
