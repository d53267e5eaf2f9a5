package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The last two voters of the old release leave just as their arc falls due to split.
func TestASplitRaisesNoRulesOverVotersThatCannotRunThem(t *testing.T) {
	for delay := time.Duration(0); delay < 8*time.Second; delay += 250 * time.Millisecond {
		r := newRingWith(t, wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 1000}, 1, 6, 0)
		old := r.arcs[0].Voters[2:]
		upgrade := func(p *testPeer) {
			upgraded := *p.contact
			upgraded.Rules = lineage.Rules + 1
			p.contact = p.sign(upgraded)
		}
		for _, p := range r.peers {
			if !has(old, p.ID) {
				upgrade(p)
			}
		}
		r.Run(time.Minute)
		r.arcs[0].bytes, r.arcs[0].lowerBytes = 3<<30, 3<<29
		r.Run(delay)
		for _, m := range old {
			r.byID[m.ID].Leave()
		}
		require.True(t, r.RunUntil(time.Minute, func() bool { return r.arcs[0].Epoch > 0 }), "set-up: the epoch ends")
		for _, half := range r.arcs {
			require.False(t, half.Rules > lineage.Rules && has(half.Voters, old[0].ID), "they left after %v", delay)
		}
		r.Run(2 * time.Minute)
		for _, half := range r.arcs {
			require.EqualValues(t, lineage.Rules+1, half.Rules)
		}
	}
}

func TestAStandbyThatLacksTheNewRulesLosesItsPlaceBeforeTheyRise(t *testing.T) {
	for _, fate := range []string{"runs on", "has died", "is upgraded too"} {
		t.Run(fate, func(t *testing.T) {
			r := newRingWith(t, wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 1000}, 1, 8, 0)
			r.Run(time.Minute)
			before := r.arcs[0].Cohort.Cohort
			old, upgraded := r.byID[before.Standbys[0].ID], before.Standbys[1]
			upgrade := func(p *testPeer) {
				contact := *p.contact
				contact.Rules = lineage.Rules + 1
				p.contact = p.sign(contact)
			}
			for _, m := range append(slices.Clone(before.Voters), upgraded) {
				upgrade(r.byID[m.ID])
			}
			standbys := []wire.Member{upgraded}
			switch fate {
			case "has died":
				old.machine.Kill()
			case "is upgraded too":
				upgrade(old)
				standbys = before.Standbys
			}
			require.True(t, r.RunUntil(time.Minute, func() bool { return r.arcs[0].Rules > lineage.Rules }))
			require.Equal(t, standbys, r.arcs[0].Standbys, "and no old stranger has taken its place")
			require.Equal(t, before.Voters, r.arcs[0].Voters)
		})
	}
}

// Both standbys die just before the upgrade, which in so small a ring is much of it.
func TestRulesRiseSoonAfterTheVotersHaveThemThoughTheStandbysAreDead(t *testing.T) {
	if openbug.Fails(t, "FO3", "the rules have not risen") {
		return
	}
	r := newRingWith(t, wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 64}, 1, 6, 0)
	r.Run(time.Minute)
	before := r.arcs[0].Cohort.Cohort
	for _, m := range before.Standbys {
		r.kill(r.byID[m.ID])
		r.byID[m.ID].forgotten = true
	}
	r.loss = 2.0 / 6
	for _, m := range before.Voters {
		p := r.byID[m.ID]
		contact := *p.contact
		contact.Rules = lineage.Rules + 1
		p.contact = p.sign(contact)
		r.Run(5 * time.Second)
	}
	require.True(t, r.RunUntil(2*time.Minute, func() bool { return r.arcs[0].Rules > lineage.Rules }), "the rules have not risen")
}
