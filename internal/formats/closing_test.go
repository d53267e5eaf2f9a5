package formats

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/probe"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lineage"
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

// Each arc has four voters, so f is one. After 40 minutes the others no longer have the closed epoch's blocks.
func TestARingClosesWithFVotersAbsentWhoThenCatchUp(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, _ release, s *stored) {
		for absent := range ringPeers {
			for _, away := range []time.Duration{0, 40 * time.Minute} {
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

// A step is a moment at which a sync begins, since nothing that a voter signs leaves before one.
// The first peer to ask for it loses power, or all do.
func TestARingClosesThroughACrashAtEachStep(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, _ release, s *stored) {
		smooth := s.open(t, time.Minute)
		smooth.startAllBut()
		smooth.awaitLiveRules(closeTime)
		t.Logf("it closes in %v", smooth.Elapsed())
		smooth.Run(time.Second) // the new epochs commit their first blocks
		require.NotEmpty(t, smooth.syncs)
		for step, asked := range smooth.syncs {
			if step > 0 && asked.at == smooth.syncs[step-1].at {
				continue
			}
			for _, all := range []bool{false, true} {
				t.Run(fmt.Sprint("step ", step, " of all ", all), func(t *testing.T) {
					r := s.open(t, time.Minute)
					r.startAllBut()
					require.True(t, r.RunUntil(closeTime, func() bool { return len(r.syncs) > step }))
					for i, p := range r.peers {
						if all || i == asked.peer {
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

// The ring is out for over 12 hours before any arc can serve, at the longest gap.
func TestARingClosesThoughItsPeersAreUpgradedSlowly(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, _ release, s *stored) {
		for first, gap := range []time.Duration{10 * time.Second, time.Minute, 7 * time.Hour} {
			t.Run(gap.String(), func(t *testing.T) {
				r := s.open(t, time.Minute)
				for i := range ringPeers - 1 {
					r.start((first + i) % ringPeers)
					if i == 1 {
						r.expectRefusals(s.Unresolved.To)
					}
					r.wait(gap)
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
		r.startAllBut(s.indexOf(voter))
		if of.rules >= 5 { // earlier releases did not note when an arc last served
			r.expectRefusals(s.Unresolved.To)
			r.publish()
		}
		r.expectWhole(closeTime)
	})
}

// Two of an arc's four voters are never upgraded.
func TestAClosingArcCanBeRecovered(t *testing.T) {
	forEachClosingRing(t, func(t *testing.T, of release, s *stored) {
		for _, key := range []string{s.Unresolved.From, s.Unresolved.To} {
			r := s.open(t, time.Minute)
			r.startAllBut()
			for _, voter := range r.holdingOf(key).Voters[2:] {
				r.peers[s.indexOf(voter)].Kill()
			}
			r.expectRefusals(key)
			revived := r.recover(key)
			require.Equal(t, of.rules, revived.Rules)
			r.publish(revived)
			r.Run(closeTime)
			require.EqualValues(t, lineage.Rules, r.holdingOf(key).Rules)
			require.EqualValues(t, 1, r.holdingOf(key).Generation)
			r.startAllBut() // the other arc may need them
			r.expectWhole(5 * time.Minute)
		}
	})
}

// recoverer is the part of a steward's command that talks to the survivors.
type recoverer struct {
	trust   *identity.Trust
	lost    *lineage.Proved
	canvass *revival.Canvass
}

func (s *recoverer) Receive(from host.Sender, m wire.Message) {
	if s.canvass != nil {
		s.canvass.Receive(from, m)
	} else if located, ok := m.(*wire.Located); ok && located.Holds {
		s.lost, _ = lineage.NewDirectory(s.trust, 1).Learn(located.Lineage)
	}
}

func (*recoverer) LinkDown(wire.Key) {}

func (r *simulated) recover(key string) *lineage.Cohort {
	s := &recoverer{trust: r.newestTrust()}
	process := r.user.Spawn(func(host.Host) host.Machine { return s })
	var hints []wire.Hint
	for _, p := range r.peers {
		process.Send(p.Addr(), &wire.Locate{Position: r.client.Position(key)})
		hints = append(hints, wire.Hint{ID: p.ID(), Addr: p.Addr().Dial})
	}
	r.Run(time.Second)
	halt := wire.Halt{Arc: s.lost.Arc, Generation: s.lost.Generation, Expires: wire.TimeOf(process.Now().Add(time.Hour))}
	s.canvass = revival.NewCanvass(process, s.trust, r.user.ID(), r.root, s.lost.Cohort, hints)
	s.canvass.Halt(&wire.SignedHalt{Halt: halt, Endorsements: []wire.Endorsement{{Root: r.root.Key(), Signature: r.root.Sign(s.trust.HaltDigest(&halt))}}})
	r.Run(10 * time.Second)
	s.canvass.Settle()
	r.Run(revival.SettleTime)
	s.canvass.Stop()
	plan, err := revival.NewPlan(s.trust, s.lost.Cohort, s.canvass.Statements())
	require.NoError(r.t, err)
	return plan.Revived
}

func (s *stored) indexOf(peer wire.Key) int {
	return slices.IndexFunc(s.homes, func(home storedHome) bool { return home.card.Key == peer })
}

func (r *simulated) holdingOf(key string) node.ArcStatus {
	arcs := r.held()
	return arcs[slices.IndexFunc(arcs, func(arc node.ArcStatus) bool { return probe.Arc(&arc).Contains(r.client.Position(key)) })]
}

// newestTrust is a copy of a running peer's.
func (r *simulated) newestTrust() *identity.Trust {
	return r.nodes[slices.IndexFunc(r.peers, (*sim.Host).Up)].Trust.Fork()
}

// publish signs a checkpoint with today's date and the anchors of any revived cohorts.
func (r *simulated) publish(revived ...*lineage.Cohort) {
	trust := r.newestTrust()
	next := *trust.Charter()
	next.Anchors = slices.Clone(next.Anchors)
	for _, cohort := range revived {
		next.Anchors[slices.Index(next.Anchors, trust.AnchorAt(cohort.Arc.Start))] = cohort.Anchor()
	}
	next.Serial, next.Issued = next.Serial+1, wire.TimeOf(r.Now().Add(r.offset))
	if revived == nil { // as `checkpoint --accept-outage` does
		identity.Resume(&next)
	}
	signed := wire.SignedCharter{Charter: next, Endorsements: []wire.Endorsement{identity.Endorse(r.root, &next)}}
	for _, p := range r.peers {
		r.user.Process().Send(p.Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{signed}})
		for _, cohort := range revived {
			r.user.Process().Send(p.Addr(), &wire.Located{Position: cohort.Arc.Start, Lineage: &wire.Lineage{Cohort: cohort.Cohort}})
		}
	}
}
