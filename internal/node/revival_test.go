package node_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// steward does what the recover command does, from a host of its own.
type steward struct {
	*world
	host    *sim.Host
	trust   *identity.Trust
	at      ring.Position
	lost    *lineage.Proved
	canvass *revival.Canvass
}

func (w *world) newSteward(key string) *steward { return w.newStewardWithClock(key, 0) }

func (w *world) newStewardWithClock(key string, offset time.Duration) *steward {
	trust, err := identity.NewTrust(w.Genesis.Scheme, w.Genesis.Founding.Charter)
	require.NoError(w.t, err)
	s := &steward{world: w, trust: trust, at: w.app.Position(key)}
	s.host = w.World.Add(sim.HostConfig{Name: "steward", Grant: &w.Genesis.App("steward").Grant, ClockOffset: offset})
	s.host.Start(func(host.Host, kv.Disk) host.Machine { return s })
	return s
}

func (s *steward) Receive(from host.Sender, m wire.Message) {
	if s.canvass != nil {
		s.canvass.Receive(from, m)
	} else if located, ok := m.(*wire.Located); ok && located.Holds {
		s.lost, _ = lineage.NewDirectory(s.trust, 1).Learn(located.Lineage)
	}
}

func (*steward) LinkDown(wire.Key) {}

func (s *steward) tellAll(m wire.Message) (hints []wire.Hint) {
	for _, p := range s.Peers {
		if addr := p.Addr(); addr.Dial != "" && p.Up() {
			s.host.Process().Send(addr, m)
			hints = append(hints, wire.Hint{ID: addr.ID, Addr: addr.Dial})
		}
	}
	s.Run(time.Second)
	return hints
}

func (s *steward) begin(root identity.Signer, life time.Duration, seeds []wire.Hint) {
	halt := wire.Halt{Arc: s.lost.Arc, Generation: s.lost.Generation, Expires: wire.TimeOf(s.Now().Add(life))}
	order := &wire.SignedHalt{Halt: halt, Endorsements: []wire.Endorsement{{Root: s.Genesis.Root.Key(), Signature: root.Sign(s.trust.HaltDigest(&halt))}}}
	s.canvass = revival.NewCanvass(s.host.Process(), s.trust, s.host.Addr().ID, root, s.lost.Cohort, seeds)
	s.canvass.Halt(order)
}

func (s *steward) halt(root identity.Signer, life time.Duration) []wire.Final {
	s.settle(root, life, 10*time.Second)
	s.canvass.Stop()
	return s.canvass.Statements()
}

func (s *steward) settle(root identity.Signer, life, catchUp time.Duration) {
	s.canvass = nil
	hints := s.tellAll(&wire.Locate{Position: s.at})
	s.begin(root, life, hints[:1])
	for _, hint := range hints {
		s.canvass.Receive(host.Sender{}, &wire.Located{Hints: []wire.Hint{hint}})
	}
	s.Run(catchUp)
	s.canvass.Settle()
	s.Run(revival.SettleTime)
}

func (s *steward) plan() *revival.Plan {
	s.settle(s.Genesis.Root, time.Hour, 9*time.Second)
	defer s.canvass.Stop()
	plan, err := s.canvass.Plan()
	require.NoError(s.t, err)
	s.canvass.Nominate(plan.Revived)
	s.Run(time.Second)
	return plan
}

// publish issues a checkpoint that names a cohort.
func (s *steward) publish(cohort *lineage.Cohort) {
	next := *s.trust.Charter()
	next.Serial, next.Anchors = next.Serial+1, slices.Clone(next.Anchors)
	next.Anchors[slices.Index(next.Anchors, s.trust.AnchorAt(s.at))] = cohort.Anchor()
	signed := s.Genesis.Sign(next)
	require.NoError(s.t, s.trust.Adopt(&signed))
	s.tellAll(&wire.Located{Position: s.at, Lineage: &wire.Lineage{Checkpoints: s.trust.Since(0), Cohort: cohort.Cohort}})
}

func warns(p *simring.Peer, text string) bool {
	return strings.Contains(strings.Join(p.Node.Status().Warnings, "\n"), text)
}

func killAll(peers []*simring.Peer) {
	for _, p := range peers {
		p.Kill()
	}
}

func restartAll(peers []*simring.Peer) {
	for _, p := range peers {
		p.Restart()
	}
}

// sevenOf picks seven voters of a key's arc, its coordinator first, that other arcs can do without.
func (w *world) sevenOf(key string) []*simring.Peer {
	for range 10_000 {
		voters := slices.DeleteFunc(w.voters(key), func(p *simring.Peer) bool { return p == w.coordinator(key) })
		w.Rand().Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		seven := append(voters[:6:6], w.coordinator(key))
		if !slices.ContainsFunc(w.Genesis.Founding.Cohorts, func(c wire.Cohort) bool {
			left := slices.DeleteFunc(w.Voters(c.Arc.Start), func(p *simring.Peer) bool { return slices.Contains(seven, p) })
			return len(left) < 13 && !c.Arc.Contains(w.app.Position(key))
		}) {
			return seven
		}
	}
	w.t.Fatal("every seven voters take another arc with them")
	return nil
}

func TestRecoveryKeepsEverySavedWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		w := newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: mixed(40), Arcs: 4})
		key := account(0)
		w.fill(40)
		once := client.Txn{RequestID: "once", Ops: []client.Op{{Kind: client.OpAdd, Key: "{" + key + "}once", Amount: 5}}}
		bank := w.openBank(20 * time.Millisecond)
		_, err := w.app.Go(once).Wait()
		require.NoError(t, err)
		before, err := w.app.Get(key)
		require.NoError(t, err)
		w.Run(2 * time.Second)
		dead := w.sevenOf(key)
		killAll(dead)
		w.Run(time.Second)
		bank.stopped = true
		w.Run(20 * time.Second)
		w.expectRefused(w.app, key)

		s := w.newSteward(key)
		plan := s.plan()
		require.Equal(t, 12, plan.Survivors, "those that only dial out count")
		require.Equal(t, 5, plan.Bears)
		s.publish(plan.Revived)
		t.Log("a second after the checkpoint, a write took", w.put("{"+key+"}first", "v"))
		bank.audit()
		w.expectFilled(40)
		_, err = w.app.Go(once).Wait()
		require.NoError(t, err)
		counter, err := w.app.Get(once.Ops[0].Key)
		require.NoError(t, err)
		require.EqualValues(t, 5, counter.Number)
		after, err := w.NewApp("shop").Do(client.Op{Kind: client.OpAdd, Key: key, Amount: 1})
		require.NoError(t, err)
		require.Greater(t, after.Results[0].Version, before.Version+1<<47)

		restartAll(dead)
		require.True(t, w.Await(5*time.Minute, func() bool {
			return len(w.Arc(s.at).Voters) == 19 && !slices.ContainsFunc(dead, func(p *simring.Peer) bool {
				arc := p.Holding(s.at)
				return arc == nil || arc.Generation == 0 || !arc.Current
			})
		}), "the lost voters come back into the new generation")
		w.expectFilled(40)
	}
}

func TestOnlyTheStewardsOrderHaltsAndItLasts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "old")
	s, voters := w.newSteward("k"), w.voters("k")
	require.Empty(t, s.halt(w.Genesis.Admission, time.Hour), "a false signature")
	require.Empty(t, s.halt(w.Genesis.Root, -time.Minute), "an expired order")
	w.put("k", "v")

	// Seven survivors are enough, and the other twelve cannot serve when they come back.
	lost, survivors := voters[:12], voters[12:]
	killAll(lost)
	w.Run(time.Minute)
	require.True(t, warns(survivors[0], "ringcohort recover '*'"), survivors[0].Node.Status().Warnings)
	plan := s.plan()
	require.Zero(t, plan.Bears)
	for _, p := range survivors {
		p.PowerOff()
	}
	restartAll(voters)
	w.Run(time.Minute)
	require.True(t, warns(survivors[0], "halted"))
	w.expectRefused(w.app, "k")

	s.publish(plan.Revived)
	w.Run(5 * time.Second)
	w.expect("k", "v")
	w.put("k", "new")
}

func TestRecoveryWithLossStartsFromWhatTheSurvivorsSaid(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 2}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "kept")
	w.Run(time.Second)
	voters := w.voters("k")
	lost, survivors := voters[:15], voters[15:]
	killAll(survivors)
	w.put("k", "lost")
	version, err := w.app.Get("k")
	require.NoError(t, err)
	killAll(lost)
	restartAll(survivors)
	s := w.newSteward("k")
	plan := s.plan()
	require.Equal(t, -3, plan.Bears)

	// Later blocks turn up while the checkpoint is going round the stewards.
	restartAll(lost[:3])
	w.Run(2 * time.Minute)
	s.publish(plan.Revived)
	w.Run(5 * time.Second)
	w.expect("k", "kept")
	w.put("k", "new")
	again, err := w.app.Get("k")
	require.NoError(t, err)
	require.Greater(t, again.Version, version.Version)
}

func TestWipedVotersAreNotSurvivors(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 3}, Peers: simring.Servers(19), Arcs: 1})
	w.fill(20)
	for _, p := range w.voters("k")[:7] {
		p.Wipe()
		p.Restart()
	}
	w.Run(2 * time.Minute)
	w.expectRefused(w.app, "k")
	s := w.newSteward("k")
	plan := s.plan()
	require.Equal(t, 12, plan.Survivors)
	s.publish(plan.Revived)
	w.Run(5 * time.Second)
	w.expectFilled(20)
}

func TestRecoveryKeepsAWriteThatNoSurvivorKnewWasCommitted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 4}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "old")
	voters, saved := w.voters("k"), false
	w.Run(time.Second)
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		_, isReceipt := m.(*wire.Receipt)
		saved = saved || isReceipt
		return isReceipt || !saved || from != voters[0].Host
	}
	w.put("k", "new")
	killAll(voters[:7])
	s := w.newSteward("k")
	plan := s.plan()
	require.Less(t, w.arc("k").Height, plan.Tip.Base.Height)
	s.publish(plan.Revived)
	w.Run(5 * time.Second)
	w.expect("k", "new")
}

// impersonate has a member that is shown the order ask the others as the stewards do, many times
// a second, play them the stewards' first cue again, and forge one of the given kind.
func (w *world) impersonate(liar *simring.Peer, kind wire.CueKind, pass func(m wire.Message) bool) {
	var ask *wire.FinalAsk
	var cue *wire.Cue
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.FinalAsk:
			ask = &wire.FinalAsk{Order: m.Order, Cohort: m.Cohort}
		case *wire.Cue:
			cue = cmp.Or(cue, m)
		}
		return pass(m)
	}
	var repeat func()
	repeat = func() {
		for _, p := range w.Peers {
			if p != liar && ask != nil {
				liar.Process().Send(p.Addr(), ask)
			}
			if p != liar && cue != nil {
				forged := *cue
				forged.Kind, forged.Turns = kind, nil
				if kind == wire.CueCatchUp {
					forged.Turns = []wire.Turn{{Member: p.ID(), Number: 1}}
				}
				liar.Process().Send(p.Addr(), cue)
				liar.Process().Send(p.Addr(), &forged)
			}
		}
		w.After(50*time.Millisecond, repeat)
	}
	repeat()
}

func TestALiarWithTheOrderCannotKeepSurvivorsApart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 5}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "old")
	voters := w.voters("k")
	lost, liar, lagging := voters[:10], voters[10], voters[14:]
	killAll(lagging)
	w.put("k", "new")
	w.Run(time.Second)
	killAll(lost)
	catchUpFrom := w.Elapsed() + 3*time.Second // once the order has gone round
	w.impersonate(liar, wire.CueSettle, func(m wire.Message) bool {
		_, isChain := m.(*wire.Chain)
		return !isChain || w.Elapsed() > catchUpFrom
	})
	restartAll(lagging)
	s := w.newSteward("k")
	plan := s.plan()
	require.GreaterOrEqual(t, plan.Survivors, 8)
	s.publish(plan.Revived)
	w.Run(5 * time.Second)
	w.expect("k", "new")
}

func TestALiarWithTheOrderCannotMoveSurvivorsOffTheirStatements(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 2}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "kept")
	w.Run(time.Second)
	voters := w.voters("k")
	lost, survivors := voters[:15], voters[15:]
	killAll(survivors)
	w.put("k", "lost")
	killAll(lost)
	restartAll(survivors)
	w.impersonate(survivors[0], wire.CueCatchUp, func(wire.Message) bool { return true })
	s := w.newSteward("k")
	plan := s.plan()

	restartAll(survivors[1:])
	restartAll(lost[:3])
	w.Run(20 * time.Second)
	s.publish(plan.Revived)
	w.Run(5 * time.Second)
	w.expect("k", "kept")
}

// The liar names the highest certificate and serves no blocks. Only one honest survivor has them.
func TestALiarThatWithholdsItsBlockKeepsNoSurvivorBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 6}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "old")
	w.Run(time.Second)
	voters := w.voters("k")
	liar, lagging, lost := voters[0], voters[1:7], voters[7:18]
	killAll(lagging)
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		_, isChain := m.(*wire.Chain)
		_, isStanding := m.(*wire.Standing)
		return !isChain && !isStanding
	}
	w.put("k", "new")
	killAll(lost)
	restartAll(lagging)
	catchUpFrom := w.Elapsed() + 4*time.Second
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		_, isChain := m.(*wire.Chain)
		return !isChain || from != liar.Host && w.Elapsed() > catchUpFrom
	}
	s := w.newSteward("k")
	plan := s.plan()
	require.Equal(t, 8, plan.Survivors)
}

func TestFalseAddressesKeepNoSurvivorFromTheStewards(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 7}, Peers: simring.Servers(19), Arcs: 1})
	w.put("k", "v")
	voters := w.voters("k")
	killAll(voters[:7])
	s, liar := w.newSteward("k"), voters[7]
	lies := &wire.Located{}
	for _, p := range voters[8:] {
		lies.Hints = append(lies.Hints, wire.Hint{ID: p.ID(), Addr: liar.Addr().Dial})
	}
	s.tellAll(&wire.Locate{Position: s.at})
	s.host.Restart() // without the links that it has made
	s.begin(s.Genesis.Root, time.Hour, []wire.Hint{{ID: voters[8].ID(), Addr: voters[8].Addr().Dial}})
	for range 1000 {
		s.canvass.Receive(host.Sender{Addr: liar.Addr()}, lies)
		w.Run(10 * time.Millisecond)
	}
	require.Len(t, s.canvass.Statements(), 12)
	for _, hint := range s.canvass.Hints() {
		require.Equal(t, w.Peer(hint.ID).Addr().Dial, hint.Addr)
	}
}
