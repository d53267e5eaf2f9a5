package steward

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// arcsAtOnce is how many arcs a visit asks at a time.
	arcsAtOnce = 64
	// directorySize is four times the arcs of a ring of 40,000 peers.
	directorySize = 1 << 14
	maxAddrs      = 4
	pollEvery     = 50 * time.Millisecond
	askAgainAfter = 500 * time.Millisecond
	// lastAnswerWait is how long a visit waits for more peers after enough have answered.
	lastAnswerWait = time.Second
)

// Access says how to reach a running ring. Its zero value is usable.
type Access struct {
	// Via replaces the addresses that the steward remembers.
	Via []string
	// Patience is how long each arc has to answer; 0 is ten seconds.
	Patience time.Duration
	Network  transport.Network
	// everyPeer adds all the peers that the steward remembers, present and former, whatever Via says.
	everyPeer bool
}

func (a Access) patience() time.Duration { return cmp.Or(a.Patience, 10*time.Second) }

// visit is a short connection to a running ring, as an app.
type visit struct {
	*courier.Courier
	loop  *transport.Loop
	dials *refusals
	trust *identity.Trust
	app   *client.App
	seeds []wire.Hint
	self  wire.Key
	// holders are the members that the last holder to answer named.
	holders []wire.Hint
	// addrs has where peers are said to listen. Some tellers may lie, so each has a few.
	addrs map[wire.Key][]string
	// heard is set once any peer has answered.
	heard atomic.Bool
	// takesBridges is set once nothing that the visit proves can become an anchor.
	takesBridges bool
	// left has the arcs that a survey under way has done with.
	left map[ring.Arc]bool
	// also, if set, shares the courier's links.
	also host.Machine
}

func newVisit(trust *identity.Trust, app *client.App, access Access) (*visit, error) {
	dials, network := watchRefusals(access.Network)
	loop, err := transport.New(transport.Config{Trust: trust, Seed: app.Signing, Grant: &app.Grant, Network: network})
	if err != nil {
		return nil, err
	}
	var seeds []wire.Hint
	for _, addr := range access.Via {
		seeds = append(seeds, wire.Hint{Addr: addr})
	}
	if len(access.Via) == 0 || access.everyPeer {
		seeds = append(seeds, app.Peers...)
	}
	v := &visit{loop: loop, dials: dials, trust: trust, app: app, seeds: seeds, self: app.Grant.Holder(), addrs: map[wire.Key][]string{}}
	loop.Start(func() host.Machine {
		v.forgetCohorts()
		return v
	})
	return v, nil
}

func (v *visit) unanswered() error { return fmt.Errorf("%w%s", ErrNoRing, v.loop.Excuse()) }

// forgetCohorts frees the lineages that the visit has verified. No errand may be under way.
func (v *visit) forgetCohorts() {
	v.Courier = courier.New(courier.Config{
		Host: v.loop, Trust: v.trust, Directory: lineage.NewDirectory(v.trust, directorySize),
		Seeds: func(ring.Position) []wire.Hint { return v.seeds },
	})
	if v.takesBridges {
		v.Directory().NeedsLineage = lineage.NeverHolds
	}
}

// takeBridges has the visit take short proofs from now on.
func (v *visit) takeBridges() {
	v.loop.Call(func() {
		v.takesBridges = true
		v.forgetCohorts()
	})
}

// leave frees an arc's lineages. Answers about it are then ignored, or a slower holder's would have one fetched again.
func (v *visit) leave(arc ring.Arc) {
	v.loop.Call(func() {
		v.left[arc] = true
		v.Directory().Forget(arc)
	})
}

func (v *visit) hasLeft(at ring.Position) bool {
	for depth := range uint8(ring.MaxDepth + 1) {
		if v.left[ring.ArcAt(at, depth)] {
			return true
		}
	}
	return false
}

// visit admits an app with no id, no room to store anything, and a key that is never saved. Its card
// is not checked here, since a steward may have to publish the checkpoint that ends her own key.
func (s *Steward) visit(access Access) (*visit, error) {
	trust, err := s.Trust()
	if err != nil {
		return nil, err
	}
	return s.visitWith(trust.Fork(), access)
}

func (s *Steward) visitWith(trust *identity.Trust, access Access) (*visit, error) {
	issuer, err := s.signer(admissionFile)
	if err != nil || s.trust.Revoked(s.public.Admission) {
		if root, rootErr := s.signer(rootFile); rootErr == nil {
			issuer, err = root, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return s.visitAs(trust, access, issuer, identity.VisitQuota)
}

func (s *Steward) visitAs(trust *identity.Trust, access Access, issuer identity.Signer, quotaBytes uint64) (*visit, error) {
	app := &client.App{Signing: identity.NewSeed(), Peers: s.known.Peers}
	if access.everyPeer {
		former, err := s.formerPeers()
		if err != nil {
			return nil, err
		}
		app.Peers = slices.Concat(app.Peers, former)
	}
	card := wire.Card{Role: wire.RoleApp, Key: identity.Ed25519.Signer(app.Signing).Key(), QuotaBytes: quotaBytes, Serial: trust.Charter().Serial}
	app.Grant.Card = identity.Admit(trust.Ring, issuer, card)
	return newVisit(trust, app, access)
}

func (v *visit) Receive(from host.Sender, m wire.Message) {
	v.heard.Store(true)
	if located, ok := m.(*wire.Located); ok && located.Holds {
		v.holders = located.Hints
		for _, hint := range located.Hints {
			if addrs := v.addrs[hint.ID]; len(addrs) < maxAddrs && !slices.Contains(addrs, hint.Addr) {
				v.addrs[hint.ID] = append(addrs, hint.Addr)
			}
		}
	}
	if located, ok := m.(*wire.Located); !ok || !v.hasLeft(located.Position) {
		v.Courier.Receive(from, m)
	}
	if v.also != nil {
		v.also.Receive(from, m)
	}
	if swap, ok := m.(*wire.CheckpointSwap); ok { // the courier may have asked
		_ = v.trust.AdoptAll(swap.Chain) // one that the stewards did not sign changes nothing
	}
}

func (v *visit) LinkDown(id wire.Key) {
	v.Courier.LinkDown(id)
	if v.also != nil {
		v.also.LinkDown(id)
	}
}

// await starts an errand on the loop, and waits for its end.
func (v *visit) await(ctx context.Context, start func(done func(courier.Delivery)) *courier.Errand) (courier.Delivery, error) {
	delivered := make(chan courier.Delivery, 1)
	var errand *courier.Errand
	v.loop.Post(func() { errand = start(func(d courier.Delivery) { delivered <- d }) })
	select {
	case d := <-delivered:
		return d, nil
	case <-ctx.Done():
		v.loop.Post(func() { errand.Cancel() })
		return courier.Delivery{}, ctx.Err()
	}
}

// until runs done on the loop, again and again, until it is true or the time is up.
func (v *visit) until(ctx context.Context, patience time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for finished := false; !finished && ctx.Err() == nil; {
		time.Sleep(pollEvery)
		v.loop.Call(func() { finished = done() })
	}
}

func probeOf(arc ring.Arc) wire.Query {
	return wire.Query{Ops: []wire.Op{{Kind: wire.OpScan, Item: uint64(arc.Start), Limit: 1}}}
}

// read gives the cohort that answered a read of an arc with proof.
func (v *visit) read(ctx context.Context, arc ring.Arc) (*lineage.Proved, error) {
	d, err := v.await(ctx, func(done func(courier.Delivery)) *courier.Errand { return v.Read(arc.Start, probeOf(arc), done) })
	if err == nil && d.Answer == nil {
		err = fmt.Errorf("arc %s refused a read", arc)
	}
	return d.Cohort, err
}

// cohortsIn lists, in order, the cohorts that hold an anchor's arc now that it may have split.
func (v *visit) cohortsIn(ctx context.Context, arc ring.Arc) ([]*lineage.Proved, error) {
	var cohorts []*lineage.Proved
	for at := arc.Start; ; {
		d, err := v.await(ctx, func(done func(courier.Delivery)) *courier.Errand { return v.Locate(at, true, done) })
		if err != nil {
			return nil, fmt.Errorf("no holder of arc %s answered: %w", arc, err)
		}
		found := d.Cohort.Arc.Arc
		if found.Start != at || !arc.Covers(found) {
			return nil, fmt.Errorf("the holders of arc %s disagree on whether it has split", arc)
		}
		if cohorts = append(cohorts, d.Cohort); found.Last() == arc.Last() {
			return cohorts, nil
		}
		at = found.Last() + 1
	}
}
