package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var standard = wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 16}

type testRing struct {
	*sim.World
	t       testing.TB
	steward identity.Signer
	trust   *identity.Trust
	damping Damping
	peers   []*testPeer
	byID    map[wire.Key]*testPeer
	sorted  map[ring.Position][]*testPeer
	arcs    []*testArc
	loss    float64
	// replaced means that as many peers have come as were lost.
	replaced bool
	// estimate is the size that peers believe in, or 0 for unknown.
	estimate int

	epochs, refused, copies int
}

func newRing(t testing.TB, seed uint64, founders int, depth uint8, tune ...func(*Damping)) *testRing {
	return newRingWith(t, standard, seed, founders, depth, tune...)
}

// newRingWith takes other settings, though unsettled and picks still go by the standard ones.
func newRingWith(t testing.TB, settings wire.Settings, seed uint64, founders int, depth uint8, tune ...func(*Damping)) *testRing {
	r := &testRing{World: sim.New(sim.Config{Seed: seed}), t: t, byID: map[wire.Key]*testPeer{}, damping: DefaultDamping()}
	for _, change := range tune {
		change(&r.damping)
	}
	r.steward = sim.Scheme.Signer(r.NewSeed())
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: r.steward.Key(), Admission: r.steward.Key()}}}
	var err error
	r.trust, err = identity.NewTrust(sim.Scheme, r.signed(wire.Charter{
		Ring: identity.RingID(&council), Council: council, Settings: settings, Anchors: []wire.Anchor{{}},
	}))
	require.NoError(t, err)
	var list []wire.Founder
	for range founders {
		c := r.add(true).contact
		list = append(list, wire.Founder{Card: c.Card, Addr: c.Addr})
	}
	slices.SortFunc(list, byPosition)
	cohorts, err := Found(settings, list, depth, 0)
	require.NoError(t, err)
	for _, cohort := range cohorts {
		r.arcs = append(r.arcs, &testArc{Proved: r.prove(cohort), bytes: 1 << 20})
	}
	for _, p := range r.peers {
		r.start(p)
	}
	r.failOver()
	r.Run(time.Minute)
	return r
}

func byPosition(a, b wire.Founder) int {
	return cmp.Compare(identity.Position(&a.Card), identity.Position(&b.Card))
}

func (r *testRing) signed(c wire.Charter) wire.SignedCharter {
	return wire.SignedCharter{Charter: c, Endorsements: []wire.Endorsement{identity.Endorse(r.steward, &c)}}
}

func (r *testRing) prove(record wire.Cohort) *lineage.Proved {
	cohort, err := lineage.NewCohort(record)
	require.NoError(r.t, err)
	return &lineage.Proved{Cohort: cohort}
}

func (r *testRing) add(public bool) *testPeer {
	p := &testPeer{ring: r, key: sim.Scheme.Signer(r.NewSeed()), copies: map[ring.Arc]time.Duration{}}
	c := wire.Contact{Reach: 1, Rules: lineage.Rules, Card: identity.Admit(r.trust.Ring, r.steward, wire.Card{Role: wire.RolePeer, Key: p.key.Key()})}
	if public {
		c.Addr = fmt.Sprintf("peer%d:1", len(r.peers))
	}
	p.contact, p.Member = p.sign(c), wire.Member{ID: c.Card.Key, Position: identity.Position(&c.Card), Public: public}
	p.machine = r.Add(sim.HostConfig{Grant: &wire.Grant{Card: c.Card}, Addr: c.Addr})
	r.peers, r.byID[p.ID], r.sorted = append(r.peers, p), p, map[ring.Position][]*testPeer{}
	return p
}

func (r *testRing) start(p *testPeer) *testPeer {
	p.switched = r.Elapsed()
	p.machine.Start(func(h host.Host, disk kv.Disk) host.Machine {
		p.Planner = New(Config{
			Host: h, Disk: disk, Trust: r.trust, Signer: p.key, Card: p.contact.Card,
			Overlay: p, Holdings: testHoldings{p}, Capacity: p.budget, Damping: &r.damping,
		})
		return p
	})
	return p
}

func (r *testRing) join() *testPeer { return r.start(r.add(true)) }

// joinNear admits a peer that is due a vote in an arc, without starting it.
func (r *testRing) joinNear(a *testArc, public bool) *testPeer {
	for {
		p := r.add(public)
		if a.Arc.Centre().Compare(p.Position, a.Voters[10].Position) < 0 {
			return p
		}
		r.peers = r.peers[:len(r.peers)-1]
		p.machine.Move("")
	}
}

func (r *testRing) kill(p *testPeer) {
	p.switched = r.Elapsed()
	p.machine.Kill()
	r.After(detection, func() {
		for _, a := range r.arcs {
			if a.Has(p.ID) {
				r.notify(a.Voters)
			}
		}
	})
}

func (r *testRing) voter(a *testArc, seat int) *testPeer { return r.byID[a.Voters[seat].ID] }

func (r *testRing) nearest(at ring.Position) []*testPeer {
	if r.sorted[at] == nil {
		r.sorted[at] = slices.SortedFunc(slices.Values(r.peers), func(a, b *testPeer) int { return at.Compare(a.Position, b.Position) })
	}
	return r.sorted[at]
}

func (r *testRing) arcAt(p ring.Position) *testArc {
	return r.arcs[slices.IndexFunc(r.arcs, func(a *testArc) bool { return a.Arc.Contains(p) })]
}

func (r *testRing) notify(members []wire.Member) {
	for _, m := range members {
		if p := r.byID[m.ID]; p.machine.Up() && p.Planner != nil {
			p.Changed()
		}
	}
}

func (r *testRing) serves(a *testArc) bool {
	return len(slices.DeleteFunc(slices.Clone(a.Voters), func(m wire.Member) bool { return !r.byID[m.ID].machine.Up() })) >= a.Quorum()
}

func (r *testRing) nextTerm(a *testArc) {
	a.term, a.complaints = a.term+1, nil
	r.notify(a.Voters)
}

func (r *testRing) failOver() {
	for _, a := range r.arcs {
		if r.byID[a.Coordinator(a.term)].seemsDown() && r.serves(a) {
			r.nextTerm(a)
		}
	}
	r.After(time.Second/2, r.failOver)
}

func (r *testRing) decide(a *testArc, block *wire.Block) {
	next, i := block.Next, slices.Index(r.arcs, a)
	if i < 0 || !r.serves(a) {
		return
	}
	if CheckEnding(r.trust, a.Cohort, block) != nil {
		r.refused++
		r.nextTerm(a)
		return
	}
	r.epochs++
	r.arcs = slices.Delete(r.arcs, i, i+1)
	for _, cohort := range next {
		cohort.Epoch, cohort.Start.Time = a.Epoch+1, block.Time
		heir := &testArc{Proved: r.prove(cohort), bytes: a.bytes / uint64(len(next)), changes: slices.Clone(a.changes)}
		if !slices.Equal(nearestFirst(a.Arc.Arc, heir.Voters), a.Voters) {
			heir.changes = append(heir.changes, r.Elapsed())
		}
		for _, m := range heir.Members() {
			_, copied := r.byID[m.ID].copies[a.Arc.Arc]
			require.True(r.t, a.Has(m.ID) || copied, "a peer was seated that had not begun a copy")
			_, _, copying := testHoldings{r.byID[m.ID]}.Copying(a.Arc.Arc)
			require.False(r.t, copying && heir.Seat(m.ID) >= 0 && a.Seat(m.ID) < 0, "a peer got a vote without a copy")
			if !copying || heir.Seat(m.ID) < 0 && !a.Has(m.ID) {
				delete(r.byID[m.ID].copies, a.Arc.Arc)
			}
		}
		r.arcs = append(r.arcs, heir)
		r.notify(slices.Concat(a.Members(), heir.Members()))
	}
}

// unsettled counts the arcs whose voters are not the ideal ones, or if asked, that are below the floor.
func (r *testRing) unsettled(standbysToo bool) (count int) {
	for _, a := range r.arcs {
		var fit []wire.Member
		for _, p := range r.peers {
			if p.machine.Up() && !p.stalled && !p.contact.Leaving && Covers(p.Position, p.contact.Reach, a.Arc.Arc) && !r.trust.Revoked(p.ID) {
				fit = append(fit, p.Member)
			}
		}
		voters, _ := Ideal(standard, a.Arc.Arc, fit)
		holders := slices.DeleteFunc(a.Members(), func(m wire.Member) bool { return !has(fit, m.ID) })
		if !slices.Equal(voters, a.Voters) || standbysToo && len(holders) < min(len(fit), Floor(standard)) {
			count++
		}
	}
	return count
}

// mostChanges is the most times that any key's voters have changed since a moment.
func (r *testRing) mostChanges(since time.Duration) (most int) {
	for _, a := range r.arcs {
		from, _ := slices.BinarySearch(a.changes, since)
		most = max(most, len(a.changes)-from)
	}
	return most
}

// requireSettles checks the promise for the minute after churn stops.
func (r *testRing) requireSettles() {
	r.t.Helper()
	stopped := r.Elapsed()
	r.Run(time.Minute)
	require.Zero(r.t, r.unsettled(false), "arcs that are not ideal after 60 s")
	require.LessOrEqual(r.t, r.mostChanges(stopped), 2, "changes after churn stopped")
	require.Zero(r.t, r.refused, "honest proposals refused")
}

// storm kills some live peers at even intervals, and returns them.
func (r *testRing) storm(count int, over time.Duration, each func()) (killed []*testPeer) {
	for len(killed) < count {
		if p := r.peers[r.Rand().IntN(len(r.peers))]; p.machine.Up() {
			r.Run(over / time.Duration(count))
			r.kill(p)
			killed = append(killed, p)
			if each != nil {
				each()
			}
		}
	}
	return killed
}

func (r *testRing) messages() (total uint64) {
	for _, p := range r.peers {
		total += p.machine.Traffic().MessagesOut
	}
	return total
}
