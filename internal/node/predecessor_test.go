package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// leaveAtOnce has every running peer leave as four newcomers start.
func (a *absence) leaveAtOnce(link sim.Link) {
	leavers := slices.DeleteFunc(slices.Clone(a.Peers), func(p *simring.Peer) bool { return !p.Up() })
	for range 4 {
		a.Join(simring.PeerConfig{Link: link})
	}
	for _, p := range leavers {
		p.Leave()
	}
	require.True(a.t, a.Await(time.Hour, func() bool { return !slices.ContainsFunc(leavers, (*simring.Peer).Up) }), "they leave")
}

func TestAnArcsPastOutlivesAHandoffThatReplacesEveryVoter(t *testing.T) {
	t.Parallel()
	newTerm := func(a *absence) { // or a copy's own block would vouch for the absent holder's
		a.Coordinator(0).Restart()
		a.put("other", "v")
		a.Run(time.Minute)
	}
	for name, c := range map[string]struct {
		before func(*absence)
		link   sim.Link
	}{
		"a young arc": {before: newTerm},
		"no answer is heard before it": {before: func(a *absence) {
			newTerm(a)
			founders := slices.Clone(a.Peers)
			a.Filter(func(_, _ *sim.Host, m wire.Message) bool {
				_, answers := m.(*wire.AncestryAnswer)
				return !answers || !slices.ContainsFunc(a.Voters(0), func(p *simring.Peer) bool { return p.Up() && slices.Contains(founders, p) })
			})
		}},
		"an old arc and slow lines": {func(a *absence) { a.age(1) }, sim.Link{DownBytesPerSecond: 1e6 / 8}},
	} {
		for restored, expect := range map[bool]func(*absence){true: (*absence).expectKept, false: (*absence).expectMovedOn} {
			t.Run(fmt.Sprint(name, ", restored ", restored), func(t *testing.T) {
				t.Parallel()
				a := newAbsence(t, 1, 4, restored, lastVoter)
				c.before(a)
				a.leaveAtOnce(c.link)
				a.Run(40 * time.Minute)
				expect(a)
				require.False(t, warns(a.absent, "stays out of arc"))
			})
		}
	}
}

// A newcomer asks about the ended epoch for ever.
func TestQuestionsCannotHoldALeavingPeer(t *testing.T) {
	t.Parallel()
	w, _ := newOldArc(t)
	leaver, cohort := w.Peers[0], w.Arc(0).Cohort
	liar := w.Join(simring.PeerConfig{})
	leaver.Leave()
	require.True(t, w.Await(time.Hour, func() bool { return w.Arc(0).Cohort != cohort }))
	ended := w.Elapsed()
	for leaver.Up() && w.Elapsed() < ended+10*time.Minute {
		liar.Process().Send(leaver.Addr(), &wire.AncestryAsk{Cohort: cohort, Asker: liar.ID(), Voter: leaver.ID(), To: 2000})
		w.Run(5 * time.Second)
	}
	require.Greater(t, w.Elapsed()-ended, 2*time.Minute, "set-up: it stays for them")
	require.Less(t, w.Elapsed()-ended, 4*time.Minute)
}

// An arc's first milestones have the shortest encoding, which a real link's guard against long arrays must let through.
func TestANewcomerGetsThePastThroughTheDecoder(t *testing.T) {
	t.Parallel()
	w, past := newOldArc(t)
	w.SetChaos(sim.Chaos{Recode: true})
	newcomer := w.Join(simring.PeerConfig{})
	w.Run(5 * time.Minute)
	expectRemembered(t, newcomer, past)
}
