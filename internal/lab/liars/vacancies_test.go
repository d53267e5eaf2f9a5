package liars_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Four of 19 voters lie. They say that they no longer accept connections, which frees four of the seats that
// are kept for peers that do. They tell that to a few honest voters at a time, so that no honest stranger ever has
// f + 1 true invitations. The network is perfect, and no honest peer goes away.
func TestFourLiarsCannotSeatFarAccomplices(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		overstate bool
		gap       int // seconds between the two groups of honest voters
	}{
		"control, all are told at once":           {},
		"the strangers are made to decline":       {overstate: true, gap: 45},
		"the strangers are left to seem too slow": {gap: 210},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const peers, gang = 90, 4
			// A ring with the same seed has the same positions. A fifth of the peers accept connections.
			config := simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(peers)}
			probe, configs := newWorld(t, config), simring.Servers(peers)
			for rank, p := range probe.nearest(ring.Arc{}) {
				configs[slices.Index(probe.Peers, p)].NAT = (rank >= 10 || rank%3 != 0) && (rank < 14 || rank%6 != 2)
			}
			config.Peers = configs
			w := newWorld(t, config)
			w.round()
			w.Run(time.Minute)

			cohort, public := w.Genesis.Founding.Cohorts[0], slices.DeleteFunc(w.nearest(ring.Arc{}), dialsOut)
			require.Equal(t, cohort.Hash(), w.Arc(0).Cohort)
			liars, strangers, far := public[:gang], public[faults+1:len(public)-gang], public[len(public)-gang:]
			honest := slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return slices.Contains(liars, p) })
			require.Equal(t, gang, w.seated(liars))
			require.Equal(t, liars[0], w.Coordinator(0))

			var told []*simring.Peer
			doubts := &wire.Doubts{Cohort: cohort.Hash()}
			sworn := slices.Concat(marked(wire.MarkMoved, liars), marked(wire.MarkEntrant|wire.MarkNearest, far))
			for _, liar := range liars {
				doubts.Peers = append(doubts.Peers, wire.Doubt{Peer: liar.ID()})
				editAnswers(liar, func(m *wire.Readiness) { m.Public = !slices.Contains(told, w.Peer(m.Voter)) }, func(m wire.Message) wire.Message {
					if _, own := m.(*wire.Doubts); own && m != doubts {
						return nil
					}
					return m
				})
				repeatEvery(liar, 2*time.Second, func() {
					for _, p := range strangers {
						if test.overstate {
							liar.Process().Send(p.Addr(), inviteBy(liar, p.ID(), cohort, 1<<60))
						}
					}
					liar.Process().Send(liars[0].Addr(), reportBy(liar, cohort.Hash(), sworn))
				})
			}
			for _, p := range far { // they are ready for anything, with no copy
				editAnswers(p, func(m *wire.Readiness) { m.Stance, m.Height = wire.StanceReady, math.MaxUint32 }, nil)
			}
			w.Run(5 * time.Second)

			most := 0
			watch := func(seconds int) {
				for range seconds {
					w.Run(time.Second)
					most = max(most, w.seated(liars)+w.seated(far))
				}
			}
			for _, wave := range [][]*simring.Peer{honest[:5], honest[5:9]} {
				told = append(told, wave...)
				for _, p := range wave {
					for _, liar := range liars {
						contact := wire.Contact{Card: liar.Card, Seq: math.MaxUint64, Reach: 1, Rules: lineage.Rules}
						liar.Process().Send(p.Addr(), &wire.Ping{Seq: contact.Seq, Contact: overlay.SignContact(liar.Trust, liar.Signer, contact)})
					}
					liars[0].Process().Send(p.Addr(), doubts)
				}
				watch(test.gap)
			}
			watch(45)
			t.Logf("the liars had %d seats, and then up to %d of %d. %d honest public peers are nearer than their accomplices, and %d of those vote",
				gang, most, voters, len(strangers), w.seated(strangers))
			require.Equal(t, gang, most, "liars gain no seat that their positions do not give them")
		})
	}
}
