package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A rekeyed file seals with the old secret until the old key is revoked, and must not do so afterwards.
// So until it has heard of that, each write first asks its arc's voters for their newest checkpoint.

const checkpointPollGap = 500 * time.Millisecond

// checkpointPoll asks one arc, for the writes that began before it did.
type checkpointPoll struct {
	client *Client
	at     ring.Position
	arc    ring.Arc
	heard  map[wire.Key]bool
	// number tells this round's answers from late ones.
	number uint32
	// next has the writes that came too late for this round.
	writes, next []*request
	again        *host.Alarm
	lookup       *courier.Errand
}

// start sends a request, once it is known which secret must seal it.
func (r *request) start() {
	c := r.client
	if !r.writes || c.keys.sealing == c.keys.newest {
		r.vet()
		return
	}
	at := r.ops[0].Name.Position(c.keys.app)
	r.timer = c.host.After(r.left(), func() {
		r.fail(Errorf(CodeUnavailable, "too few voters said whether the app's old key has been revoked, so nothing was sent"))
	})
	r.errand = c.courier.Locate(at, false, func(d courier.Delivery) {
		r.errand = nil
		if i := slices.IndexFunc(c.polls, func(p *checkpointPoll) bool { return p.arc == d.Cohort.Arc.Arc }); i >= 0 {
			c.polls[i].next = append(c.polls[i].next, r)
			return
		}
		p := &checkpointPoll{client: c, at: at, arc: d.Cohort.Arc.Arc, next: []*request{r}}
		p.again, c.polls = host.NewAlarm(c.host, p.retry), append(c.polls, p)
		p.begin()
	})
}

func (r *request) ended() bool { return r.done == nil }

func (p *checkpointPoll) begin() {
	p.again.Clear()
	if p.lookup != nil {
		p.lookup.Cancel()
	}
	p.writes, p.next, p.heard, p.lookup = slices.DeleteFunc(p.next, (*request).ended), nil, map[wire.Key]bool{}, nil
	if len(p.writes) > 0 {
		p.number = p.client.host.Rand().Uint32() | 1
		p.ask()
		return
	}
	p.again.Close()
	p.client.polls = slices.DeleteFunc(p.client.polls, func(other *checkpointPoll) bool { return other == p })
}

func (p *checkpointPoll) ask() {
	c := p.client
	p.again.Within(checkpointPollGap)
	if cohort := c.courier.Directory().At(p.at); cohort != nil {
		question := &wire.CheckpointSwap{Have: c.trust.Digests(), Fingerprint: p.number}
		for _, voter := range cohort.Coordinators() {
			if !p.heard[voter] {
				c.host.Send(c.courier.Addr(voter), question)
			}
		}
	}
}

// retry also looks the arc up, since its voters may have changed or moved.
func (p *checkpointPoll) retry() {
	if p.writes = slices.DeleteFunc(p.writes, (*request).ended); len(p.writes) == 0 {
		p.begin()
		return
	}
	if p.lookup == nil {
		p.lookup = p.client.courier.Locate(p.at, true, func(courier.Delivery) { p.lookup = nil })
	}
	p.ask()
}

// onSwap does not count a voter that has the revocation from a former council, which a client cannot adopt.
func (c *Client) onSwap(from wire.Key, m *wire.CheckpointSwap) {
	before := c.trust.Fingerprint()
	doubted, _ := c.trust.Sift(m.Chain) // one that the stewards did not sign changes nothing
	inDoubt := slices.ContainsFunc(c.keys.predecessors, func(old Predecessor) bool {
		return !c.trust.Revoked(old.Key) && slices.ContainsFunc(doubted, func(d wire.SignedCharter) bool { return slices.Contains(d.Charter.Revoked, old.Key) })
	})
	c.polled(from, m, m.Answer && !inDoubt && c.trust.Fingerprint() == before)
}

// polled takes a peer's answer. It counts only if it is whole: one that brought checkpoints may have more.
func (c *Client) polled(from wire.Key, m *wire.CheckpointSwap, whole bool) {
	c.keys.advance(c.trust.Revoked)
	for _, p := range slices.Clone(c.polls) {
		if whole && slices.Contains(m.Have, wire.Echo(p.number)) {
			p.heard[from] = true
		}
		if c.keys.sealing != c.keys.newest && !p.heardEnough() {
			continue
		}
		writes := p.writes
		p.begin()
		for _, r := range writes {
			if !r.ended() {
				r.timer.Stop()
				r.reseal()
				r.vet()
			}
		}
	}
}

// heardEnough wants more than f voters, since a liar can hide a checkpoint, or half of those that a client can reach.
func (p *checkpointPoll) heardEnough() bool {
	cohort := p.client.courier.Directory().At(p.at)
	return cohort != nil && identity.CountAmong(cohort.Voters, p.heard) >= min(cohort.Faults()+1, (len(cohort.Coordinators())+1)/2)
}

// reseal brings an unsent request to the secret that seals now.
func (r *request) reseal() {
	keys, random := r.client.keys, r.client.host.Rand()
	for i := range r.ops {
		op := &r.ops[i]
		op.Label, op.Value = keys.resealed(random, useLabel, op.Name, op.Label), keys.resealed(random, useOf(op.Kind), op.Name, op.Value)
	}
	r.mark(keys.markers[keys.sealing])
}

// resealed takes a blob that this keyring has sealed.
func (k *keyring) resealed(random *rand.Rand, u use, name wire.Name, sealed wire.Blob) wire.Blob {
	kind, _ := txn.RecordOf(name)
	switch by := txn.BylineOf(sealed); {
	case len(sealed) == 0 || sealed[0] == k.sealing:
	case sealed[0] != 0:
		plain, _ := k.open(u, name.Key, sealed)
		return k.seal(random, u, name.Key, plain)
	case by.Generation >= k.leastGeneration():
	case kind == 0:
		plain, _ := k.openAt(u, name, sealed)
		if u != useLabel || len(plain) > 0 {
			by.Generation = k.presentOf(name.Group)
		}
		return k.sealInGroup(by, 0, random, u, name, plain)
	case kind == txn.RecordHistory:
		if p := txn.ParsePayment(sealed); len(p.Note) > 0 {
			k.withholdNote(&p, len(p.Note))
			return p.Encode()
		}
	}
	return sealed
}
