package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The last voter of an arc missed one proposal, an empty one, and got its certificate. Then the other
// voters were lost. It has every saved write, and a recovery that accepts loss must bring the arc back.
func TestASurvivorThatMissedTheLastProposalCanBeRecovered(t *testing.T) {
	t.Parallel()
	for standbys, name := range []string{"alone", "with a standby that lags"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{
				World: sim.Config{Seed: 1}, Peers: simring.Servers(19 + standbys), Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000},
			})
			w.put("old", "kept")
			w.Run(5 * time.Second)
			survivor := w.voters("old")[9]
			lost := slices.DeleteFunc(w.voters("old"), func(p *simring.Peer) bool { return p == survivor })
			laggards := w.Standbys(0)
			syncDisks(w, laggards)
			killAll(laggards)
			w.pass = func(_, to *sim.Host, m wire.Message) bool {
				proposal, ok := m.(*wire.Proposal)
				return !ok || to != survivor.Host || len(proposal.Block.Entries) > 0
			}
			before := survivor.Holding(0).Height
			w.put("new", "saved")
			require.True(t, w.RunUntil(time.Second, func() bool { return survivor.Holding(0).Height > before+1 }), "set-up: the survivor commits the write")
			killAll(lost)
			w.pass = nil
			w.Run(time.Minute)

			// The owner starts every holder that is left. The standby's blocks come once the order has gone round.
			restartAll(laggards)
			catchUpFrom := w.Elapsed() + 3*time.Second
			w.pass = func(_, _ *sim.Host, m wire.Message) bool {
				_, isChain := m.(*wire.Chain)
				return !isChain || w.Elapsed() > catchUpFrom
			}
			s := w.newSteward("old")
			statements := s.halt(w.Genesis.Root, time.Hour)
			plan, err := revival.NewPlan(s.trust, s.lost.Cohort, statements)
			require.NoError(t, err)
			t.Logf("the plan starts from height %d, with %d voters; the survivor has applied %d", plan.Tip.Base.Height, plan.Survivors, survivor.Holding(0).Height)
			s.publish(plan.Revived)
			w.Run(10 * time.Minute)
			for _, p := range w.Peers {
				if arc := p.Holding(0); arc != nil {
					t.Logf("%v: generation %d, height %d", p, arc.Generation, arc.Height)
				}
			}
			w.expect("old", "kept")
		})
	}
}

// The voters are lost, but perhaps for one that had stopped earlier. The standbys have every saved write.
func TestStandbysThatHaveRestartedCanBeRecovered(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                 string
		restarted, earlyStop bool
	}{
		{"left running", false, false},
		{"left running, beside a voter that is behind", false, true},
		{"restarted", true, false},
		{"restarted, beside a voter that is behind", true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, simring.Config{
				World: sim.Config{Seed: 1}, Peers: simring.Servers(26), Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000},
			})
			w.put("k", "old")
			w.Run(time.Second)
			voters, standbys := w.voters("k"), w.Standbys(0)
			require.Len(t, standbys, 7)
			voters[9].Kill()
			w.put("k", "saved")
			w.Run(10 * time.Second)
			killAll(voters)
			syncDisks(w, standbys)
			if c.restarted {
				restartAll(standbys)
			}
			if c.earlyStop {
				voters[9].Restart()
			}
			w.Run(time.Minute)

			s := w.newSteward("k")
			s.publish(s.plan().Revived)
			w.Run(time.Minute)
			w.expect("k", "saved")
		})
	}
}

// syncDisks lets the peers' writes reach their disks, as they do in time on a real machine.
func syncDisks(w *world, peers []*simring.Peer) {
	for _, p := range peers {
		p.Disk().AfterSync(func() {})
	}
	w.Run(time.Second)
}

// The survivors' disks go back to before they halted, after the new generation has saved a write. One of
// them has kept all that the steward sent, and plays it to the others before they hear of the checkpoint.
func TestOldCuesDoNotClearALossOfWrites(t *testing.T) {
	t.Parallel()
	for name, backedUpLate := range map[string]bool{"backed up before the halt": false, "backed up after the statement": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
			w.put("k", "old")
			w.Run(time.Second)
			voters := w.voters("k")
			survivors := voters[:4]
			killAll(voters[4:])
			backups := map[*simring.Peer][]kv.Change{}
			backUp := func() {
				syncDisks(w, survivors)
				for _, p := range survivors {
					backups[p] = []kv.Change{{Key: kv.LostWritesKey, Value: []byte{1}}}
					p.Disk().Scan(wholeStore, func(key, value []byte) bool {
						backups[p] = append(backups[p], kv.Change{Key: slices.Clone(key), Value: slices.Clone(value)})
						return true
					})
				}
			}
			backUp()
			var sent []wire.Message
			w.pass = func(_, to *sim.Host, m wire.Message) bool {
				_, isCue := m.(*wire.Cue)
				if _, isAsk := m.(*wire.FinalAsk); to == survivors[0].Host && (isCue || isAsk) {
					sent = append(sent, m)
				}
				return true
			}
			s := w.newSteward("k")
			plan := s.plan()
			w.pass = nil
			if backedUpLate {
				backUp()
			}
			s.publish(plan.Revived)
			w.put("k", "saved")

			for _, p := range survivors {
				p.Kill()
				p.Disk().Write(nil, wholeStore)
				p.Disk().Write(backups[p])
				p.Restart()
			}
			for _, m := range sent {
				for _, p := range survivors[1:] {
					survivors[0].Process().Send(p.Addr(), m)
				}
				w.Run(20 * time.Millisecond)
			}
			s.tellAll(&wire.Located{Position: s.at, Lineage: &wire.Lineage{Checkpoints: s.trust.Since(0), Cohort: plan.Revived.Cohort}})
			w.Run(time.Minute)
			require.EqualValues(t, 1, survivors[1].Holding(s.at).Generation)
			w.expectRefused(w.NewApp("shop"), "k")
		})
	}
}

var wholeStore = kv.Range{Start: []byte{0}, End: []byte{255}}
