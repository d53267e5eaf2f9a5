package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestSettledRingSendsNothing(t *testing.T) {
	r := newRing(t, 1, 60, 2)
	r.estimate = 60
	// The four arcs are idle, so each holder has asked each other voter for its clock, once, as it started.
	const atStart = 4 * (19*18 + 7*19) * 2
	require.EqualValues(t, atStart, r.messages())
	r.Run(20 * time.Minute)
	require.EqualValues(t, atStart, r.messages())
	require.Zero(t, r.epochs)
	for _, p := range r.peers {
		require.Zero(t, p.offers)
	}
}

func TestStormSettles(t *testing.T) {
	for seed := range uint64(2) {
		for _, kind := range []string{"departures", "returning", "joining"} {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				r := newRing(t, seed, 80, 3)
				killed := r.storm(5, time.Minute, func() {
					if kind == "joining" {
						r.join()
					}
				})
				if kind == "returning" {
					for _, p := range killed {
						r.Run(5 * time.Second)
						r.start(p)
					}
				}
				r.requireSettles()
				if kind == "departures" {
					require.Zero(t, r.copies, "standbys are replaced lazily")
				}
				r.Run(5 * time.Minute)
				require.Zero(t, r.unsettled(true))
				for _, a := range r.arcs {
					// The fakes have no pacemaker, which is what gives the role back to a voter that returns within its epoch.
					heir := slices.IndexFunc(a.Voters, func(m wire.Member) bool { return m.ID == a.Coordinator(a.term) })
					for _, nearer := range a.Voters[:heir] {
						require.True(t, kind == "returning" && slices.Contains(killed, r.byID[nearer.ID]), "a nearer voter lost the role though it never left")
					}
				}
				quiet := r.messages()
				r.Run(5 * time.Minute)
				require.Equal(t, quiet, r.messages())
			})
		}
	}
}

func TestPeerBackWithinGraceKeepsItsSeat(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	gone, brief := r.voter(r.arcs[0], 3), r.voter(r.arcs[0], 0)
	r.kill(gone)
	r.Run(35 * time.Second) // so that the other is away when the change falls due
	r.kill(brief)
	r.Run(29 * time.Second)
	r.start(brief)
	r.requireSettles()
	require.Equal(t, 1, r.epochs)
}

func TestFailoverDoesNotRestartTheClock(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	r.kill(r.voter(r.arcs[0], 5))
	r.Run(40 * time.Second)
	r.nextTerm(r.arcs[0])
	r.Run(15 * time.Second)
	require.Zero(t, r.unsettled(false))
}

func TestFailoverDoesNotDelayAJoin(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	r.start(r.joinNear(r.arcs[0], true))
	r.Run(40 * time.Second)
	r.nextTerm(r.arcs[0])
	r.Run(15 * time.Second)
	require.Zero(t, r.unsettled(false))
}

func TestArcWithoutASuperMajorityCopiesNothing(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	for _, m := range r.arcs[0].Members()[6:20] {
		r.kill(r.byID[m.ID])
	}
	r.Run(10 * time.Minute)
	require.Zero(t, r.copies+r.epochs)
}

func TestFourVotersDownAreReplacedAtOnce(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	for _, seat := range []int{2, 5, 8} {
		r.kill(r.voter(r.arcs[0], seat))
	}
	r.Run(10 * time.Second)
	require.Zero(t, r.epochs)
	r.kill(r.voter(r.arcs[0], 11))
	r.Run(detection + 3*time.Second)
	require.Zero(t, r.unsettled(false))
}

func TestRingGrowsFromFourAndReplacesThem(t *testing.T) {
	r := newRing(t, 1, 4, 0)
	for r.estimate = 4; r.estimate < 200; r.estimate++ {
		r.Run(300 * time.Millisecond)
		r.join()
	}
	r.requireSettles()
	require.Len(t, r.arcs, 16)
	for _, founder := range r.peers[:4] {
		founder.Leave()
	}
	r.Run(15 * time.Second)
	for _, founder := range r.peers[:4] {
		require.Empty(t, founder.holdings.Seats())
	}
	require.Zero(t, r.unsettled(false))
}

func TestAbsenceNeverShrinksACohortButRetirementDoes(t *testing.T) {
	r := newRing(t, 1, 7, 0)
	r.kill(r.voter(r.arcs[0], 3))
	r.Run(10 * time.Minute)
	require.Zero(t, r.epochs)
	r.voter(r.arcs[0], 0).Leave()
	r.Run(15 * time.Second)
	require.Len(t, r.arcs[0].Voters, 6)
}

func TestRevokedVoterIsReplaced(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	checkpoint := *r.trust.Charter()
	checkpoint.Serial, checkpoint.Revoked = 1, []wire.Key{r.arcs[0].Voters[4].ID}
	signed := r.signed(checkpoint)
	require.NoError(t, r.trust.Adopt(&signed))
	r.Run(15 * time.Second)
	require.False(t, r.arcs[0].Has(checkpoint.Revoked[0]))
	require.Len(t, r.arcs[0].Voters, 19)
}

func TestStalledCandidateBlocksNothing(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	stalled := r.joinNear(r.arcs[0], true)
	stalled.stalled = true
	r.start(stalled)
	r.start(r.joinNear(r.arcs[0], true))
	r.requireSettles()
	require.True(t, r.RunUntil(time.Hour, func() bool { return len(stalled.copies) == 0 }), "it stops copying once passed over")
	require.Zero(t, r.unsettled(true))
}

func TestASlowNewcomerStandsByUntilTheNextChurn(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	r.arcs[0].bytes = 600 * copyRate
	p := r.start(r.joinNear(r.arcs[0], true))
	r.Run(600 * time.Second)
	require.Zero(t, r.epochs)
	r.Run(time.Minute)
	require.Contains(t, r.arcs[0].Standbys, p.Member)

	quiet := r.messages()
	r.Run(20 * time.Minute)
	require.Equal(t, quiet, r.messages())
	require.Zero(t, r.mostChanges(0))

	r.kill(r.voter(r.arcs[0], 5))
	r.requireSettles()
}

func TestAQuickNewcomerIsSeatedInTimeThoughAnotherIsSlow(t *testing.T) {
	for copy := range uint64(8) {
		r := newRing(t, 1, 40, 0)
		r.arcs[0].bytes = (5 + 5*copy) * copyRate
		slow := r.joinNear(r.arcs[0], true)
		slow.stalled = true
		r.start(slow)
		r.start(r.joinNear(r.arcs[0], true))
		r.requireSettles()
	}
}

func TestPeerThatOnlyDialsOutIsSeated(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	p := r.start(r.joinNear(r.arcs[0], false))
	r.Run(time.Second)
	for _, near := range r.nearest(p.Position)[1:4] {
		if near.ID != r.arcs[0].Voters[0].ID {
			p.send(near.ID, &wire.Doubts{}) // the links that its overlay would keep
		}
	}
	r.requireSettles()
}

func TestAWideLossBringsNewVotersButNoNewStandbys(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	r.loss, r.estimate = 0.3, 60
	lose := func(count int) {
		for range count {
			r.kill(r.voter(r.arcs[0], 5))
			r.requireSettles()
		}
	}
	lose(7)
	r.Run(10 * time.Minute)
	require.Zero(t, r.copies)
	require.Len(t, r.arcs, 1, "nothing splits during a cut")
	lose(1)
	require.Equal(t, 1, r.copies)

	r.replaced = true
	r.Run(4 * time.Minute)
	require.Zero(t, r.unsettled(true))
}

func TestCopiesAreMadeOnlyBelowTheFloor(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	for lost := range 6 {
		r.kill(r.voter(r.arcs[0], 5))
		r.Run(2 * time.Minute)
		require.Equal(t, lost, r.copies, "an absent holder is awaited")
		r.Run(3 * time.Minute)
		require.Equal(t, lost+1, r.copies)
	}
	require.Len(t, r.arcs[0].Members(), Floor(standard))
}

func TestAStandbyThatComesBackLateWaitsForAPlace(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	p := r.byID[r.arcs[0].Standbys[3].ID]
	r.kill(p)
	r.Run(10 * time.Minute)
	p.keeps = true
	r.start(p)
	r.Run(time.Minute)
	require.False(t, r.arcs[0].Has(p.ID))
	require.Equal(t, 1, r.copies)
	r.kill(r.byID[r.arcs[0].Standbys[0].ID])
	r.Run(5 * time.Minute)
	require.True(t, r.arcs[0].Has(p.ID))
}

func TestCoordinatorAloneCannotCondemnAndStillMakesOtherChanges(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	for _, m := range a.Voters[5:10] {
		r.voter(a, 0).blindTo = append(r.voter(a, 0).blindTo, m.ID)
	}
	r.Run(time.Minute)
	require.Zero(t, r.epochs)
	r.kill(r.voter(a, 15))
	r.requireSettles()
}

func TestVotersDeposeACoordinatorThatKeepsAPeerOut(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	r.voter(r.arcs[0], 0).idle = true
	p := r.start(r.joinNear(r.arcs[0], true))
	r.Run(6 * time.Minute)
	require.GreaterOrEqual(t, r.arcs[0].Seat(p.ID), 0)
}

func TestRequestIDsSplitNoArc(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	r.arcs[0].bytes, r.arcs[0].lowerBytes, r.arcs[0].idBytes = 3<<30, 1<<30, 3<<29
	r.Run(time.Minute)
	require.Len(t, r.arcs, 1)
}

func TestLargeArcSplits(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	r.arcs[0].bytes = 3 << 30
	r.Run(time.Minute)
	require.Len(t, r.arcs, 1, "all of its bytes are in one half")
	r.arcs[0].lowerBytes = 1 << 30
	r.Run(30 * time.Second)
	require.Len(t, r.arcs, 2)
}

func TestRulesRiseOnlyWhenEveryVoterCanRunThem(t *testing.T) {
	r := newRing(t, 1, 7, 0)
	for _, p := range r.peers {
		require.EqualValues(t, lineage.Rules, r.arcs[0].Rules)
		upgraded := *p.contact
		upgraded.Rules = lineage.Rules + 1
		p.contact = p.sign(upgraded)
		r.Run(time.Minute)
	}
	require.EqualValues(t, lineage.Rules+1, r.arcs[0].Rules)
}

// BenchmarkDamping reports what each rule buys, over ten seeds of 400 peers and 32 arcs.
func BenchmarkDamping(b *testing.B) {
	rules := []struct {
		name string
		tune func(*Damping)
	}{
		{"default", func(*Damping) {}},
		{"no-wait", func(d *Damping) { d.MaxWait, d.Grace = 0, 0 }},
		{"no-calm", func(d *Damping) { d.Calm = 0 }},
		{"no-urgency", func(d *Damping) { d.UrgentShare = 0 }},
		{"no-standby-grace", func(d *Damping) { d.StandbyGrace = 0 }},
	}
	storms := []struct {
		peers int
		over  time.Duration
	}{{20, time.Minute}, {20, 10 * time.Second}, {20, 0}, {100, time.Minute}}
	for _, storm := range storms {
		for _, rule := range rules {
			b.Run(fmt.Sprintf("%d-in-%v/%s", storm.peers, storm.over, rule.name), func(b *testing.B) {
				totals := map[string]int{}
				for seed := range uint64(10) {
					r := newRing(b, seed, 400, 5, rule.tune)
					r.storm(storm.peers, storm.over, nil)
					stopped := r.Elapsed()
					r.Run(time.Minute)
					totals["changes"] += r.epochs
					totals["copies"] += r.copies
					totals["unsettled"] += r.unsettled(false)
					totals["most-after"] = max(totals["most-after"], r.mostChanges(stopped))
					for _, a := range r.arcs {
						totals["over-two"] += min(len(a.changes)/3, 1)
						if !r.serves(a) {
							totals["lost"]++
						}
					}
				}
				for unit, total := range totals {
					b.ReportMetric(float64(total), unit)
				}
			})
		}
	}
}
