package formats

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/probe"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// closeTime is how long an arc may take to reach the live rules, once enough of its voters run.
const closeTime = 20 * time.Second

func forEachClosingRing(t *testing.T, test func(*testing.T, release, *stored)) {
	forEachRelease(t, func(t *testing.T, r release) {
		for _, path := range []string{r.ring, r.uneven} {
			t.Run(filepath.Base(path), func(t *testing.T) {
				t.Parallel()
				test(t, r, load(t, path))
			})
		}
	})
}

// Each arc has four voters, so f is one. After an hour the others no longer have the closed epoch's blocks.
func TestARingClosesWithFVotersAbsentWhoThenCatchUp(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, _ release, s *stored) {
		for absent := range ringPeers {
			for _, away := range []time.Duration{0, time.Hour} {
				t.Run(fmt.Sprint("peer ", absent, " for ", away), func(t *testing.T) {
					r := s.open(t, time.Minute)
					r.startAllBut(absent)
					r.expectWhole(closeTime)
					r.Run(away)
					r.start(absent)
					r.expectWhole(5 * time.Minute)
				})
			}
		}
	})
}

// A step is a sync, since nothing that a voter signs leaves before one. The crash takes the writes that were waiting for it.
func TestARingClosesThroughACrashAtEachStep(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, _ release, s *stored) {
		smooth := s.open(t, time.Minute)
		smooth.startAllBut()
		smooth.awaitLiveRules(closeTime)
		t.Logf("it closes in %v", smooth.Elapsed())
		smooth.Run(time.Second) // the new epochs commit their first blocks
		require.NotEmpty(t, smooth.syncs)
		for step, syncing := range smooth.syncs {
			for _, all := range []bool{false, true} {
				t.Run(fmt.Sprint("step ", step, " of all ", all), func(t *testing.T) {
					r := s.open(t, time.Minute)
					r.startAllBut()
					require.True(t, r.RunUntil(closeTime, func() bool { return len(r.syncs) > step }))
					for i, p := range r.peers {
						if all || i == syncing {
							p.PowerOff()
							r.After(time.Second, p.Restart)
						}
					}
					r.Run(2 * time.Second)
					r.expectWhole(closeTime)
				})
			}
		}
	})
}

// The ring is out for over 12 hours before any arc can serve, at the longer gap.
func TestARingClosesThoughItsPeersAreUpgradedSlowly(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, _ release, s *stored) {
		for first, gap := range []time.Duration{time.Minute, 10 * time.Minute, time.Hour, 7 * time.Hour} {
			t.Run(gap.String(), func(t *testing.T) {
				r := s.open(t, time.Minute)
				for i := range ringPeers - 1 {
					r.start((first + i) % ringPeers)
					if i == 1 {
						r.expectRefusals(s.Unresolved.To)
					}
					r.Run(gap)
				}
				r.start((first + ringPeers - 1) % ringPeers)
				r.expectWhole(5 * time.Minute)
			})
		}
	})
}

func TestARingClosesAfterALongStop(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, of release, s *stored) {
		r := s.open(t, revival.LapseAfter+time.Hour)
		r.startAllBut()
		r.expectWhole(closeTime)

		voter := r.holdingOf(s.Unresolved.To).Voters[0]
		r = s.open(t, revival.LapseAfter+time.Hour)
		r.startAllBut(slices.IndexFunc(s.homes, func(home storedHome) bool { return home.card.Key == voter }))
		if of.name == "0.3" { // earlier releases did not note when an arc last served
			r.expectRefusals(s.Unresolved.To)
			r.acceptOutage()
		}
		r.expectWhole(closeTime)
	})
}

func (r *simulated) holdingOf(key string) node.ArcStatus {
	arcs := r.held()
	return arcs[slices.IndexFunc(arcs, func(arc node.ArcStatus) bool { return probe.Arc(&arc).Contains(r.client.Position(key)) })]
}

// acceptOutage publishes a checkpoint that changes nothing but the date.
func (r *simulated) acceptOutage() {
	next := *r.nodes[slices.IndexFunc(r.peers, (*sim.Host).Up)].Trust.Charter()
	next.Serial, next.Issued = next.Serial+1, wire.TimeOf(r.Now().Add(r.offset))
	signed := wire.SignedCharter{Charter: next, Endorsements: []wire.Endorsement{identity.Endorse(r.root, &next)}}
	for _, p := range r.peers {
		r.user.Process().Send(p.Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{signed}})
	}
}
