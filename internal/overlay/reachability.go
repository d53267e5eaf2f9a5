package overlay

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
)

// A peer claims an address, by its owner's word or its router's, and publishes it only once another peer has
// connected there. Taking an address back costs the ring a public voter, so that needs far more than giving it out.
//
// Invariants:
//   - Silence changes nothing, and the verdict outlasts a restart. So a cut or a whole ring's restart costs no public peer.
//   - A denial counts only from a peer that this one has just dialled. So leastDenials stay public for each that ceases to be.
//   - Being reached is seen at first hand, and one such helper outweighs the rest of a public peer's panel.

const (
	panelSize    = 5
	leastDenials = 3
	// recheckEvery is how often one helper is asked about an address that works.
	recheckEvery = 10 * time.Minute
)

// privateKey is on the disk while the peer's contact has no address. Founders with an address, and homes of 0.3 and before, lack it.
var privateKey = []byte("op")

// Reachability says whether others can dial this peer.
type Reachability struct {
	// Claimed is the address that its owner or its router gave, and Public whether others have been told to dial it.
	Claimed string
	Public  bool
	// Last stands for the latest check that any helper answered.
	Last host.DialBack
}

// prover decides whether the claimed address goes into this peer's contact.
type prover struct {
	*loop
	table    *table
	contacts *contacts
	Reachability

	// doubted means that one more panel's denial takes the address back, and refuted that it has been.
	doubted, refuted bool
	// unchecked means that it claims the address that it started with, which is neither public nor denied.
	unchecked bool
	// routine is whether one helper will do for the next check.
	routine   bool
	panel     *panel
	due, wait time.Duration
}

// panel is the helpers that were asked together.
type panel struct {
	asked, awaited int
	answers        []host.DialBack
}

func (p *panel) count(outcomes ...host.DialOutcome) (n int) {
	for _, answer := range p.answers {
		if slices.Contains(outcomes, answer.Outcome) {
			n++
		}
	}
	return n
}

// commonest is the answer that most helpers gave.
func (p *panel) commonest() host.DialBack {
	return slices.MaxFunc(p.answers, func(a, b host.DialBack) int { return p.count(a.Outcome) - p.count(b.Outcome) })
}

func markPrivate(disk kv.Disk, private bool) {
	change := kv.Change{Key: privateKey}
	if private {
		change.Value = []byte{1}
	}
	if private != (disk.Get(privateKey) != nil) {
		disk.Write([]kv.Change{change})
	}
}

// load takes the peer to be as it was. It comes before the first contact is signed.
func (v *prover) load() {
	wasPublic := v.cfg.Disk.Get(offerKey) != nil && v.cfg.Disk.Get(privateKey) == nil
	v.Claimed = v.cfg.Addr
	v.note(v.Claimed != "" && (wasPublic || v.cfg.DialBacks == nil))
	v.unchecked = !v.Public && v.Claimed != ""
	if v.doubted = !v.Public; v.Public {
		v.routine, v.due = true, v.now()+startingLasts
	}
}

func (v *prover) note(public bool) {
	v.Public, v.unchecked, v.contacts.addr = public, false, ""
	if public {
		v.refuted, v.contacts.addr = false, v.Claimed
	}
	markPrivate(v.cfg.Disk, !public)
	if v.cfg.DialBacks != nil {
		v.cfg.DialBacks.SetPublic(public)
	}
}

// decide tells the others, if this changes the peer's contact.
func (v *prover) decide(public bool) {
	v.note(public)
	if v.contacts.addr != v.table.self.addr {
		v.contacts.republish()
		v.table.stale = true
	}
}

// claim follows a new address. A public peer stays so until it has been checked there.
func (v *prover) claim(addr string) {
	if addr == v.Claimed {
		return
	}
	v.Claimed, v.Last, v.panel = addr, host.DialBack{}, nil
	v.doubted, v.refuted, v.routine, v.due, v.wait = true, false, false, 0, 0
	v.decide(v.Public && addr != "")
	v.unchecked = !v.Public && addr != "" && addr == v.cfg.Addr
	v.check(v.now())
}

// dialledBy takes a link that another peer opened as proof enough, while no helper has answered. The last public peer of a ring
// has nobody to ask when it has lost its disk, nor has the first to be given an address.
func (v *prover) dialledBy(from host.Sender) {
	if v.unchecked && from.Dial == "" && from.ID != v.table.self.id {
		v.decide(true)
	}
}

func (v *prover) check(now time.Duration) {
	if v.Claimed == "" || v.cfg.DialBacks == nil || v.panel != nil || now < v.due {
		return
	}
	helpers := v.helpers(now)
	if len(helpers) == 0 {
		v.routine, v.due = false, now+minRetry
		return
	}
	p := &panel{asked: len(helpers), awaited: len(helpers)}
	v.panel = p
	for _, helper := range helpers {
		v.cfg.DialBacks.DialBack(helper, v.Claimed, func(answer host.DialBack) {
			v.later(func() { v.hear(p, answer) })
		})
	}
}

// helpers are drawn at random, so that no fixed set of liars decides. A public peer's panel is drawn from the lately lost too:
// those who are left on its side of a cut do not speak for the ring.
func (v *prover) helpers(now time.Duration) (pool []host.Addr) {
	for _, e := range v.table.all {
		lost := v.Public && !v.routine && e.missed && now-e.since < lossLasts
		if e.ties != 0 && e.dialable() && (e.state == up || lost) {
			pool = append(pool, e.to())
		}
	}
	if len(pool) == 0 || !v.Public && len(pool) < panelSize {
		for _, addr := range v.cfg.Join {
			if !slices.ContainsFunc(pool, func(known host.Addr) bool { return known.Dial == addr }) {
				pool = append(pool, host.Addr{Dial: addr})
			}
		}
	}
	v.host.Rand().Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	if v.routine {
		return pool[:min(len(pool), 1)]
	}
	return pool[:min(len(pool), panelSize)]
}

func (v *prover) hear(p *panel, answer host.DialBack) {
	if p != v.panel {
		return
	}
	p.awaited--
	repeated := slices.ContainsFunc(p.answers, func(other host.DialBack) bool { return other.Helper.ID == answer.Helper.ID })
	if answer.Outcome != host.Unanswered && !repeated {
		p.answers = append(p.answers, answer)
	}
	reached := p.count(host.Reached)
	switch {
	// A peer that only a few can reach, such as those in its own home, must not come and go by the luck of the draw.
	case reached > 0 && (!v.refuted || reached > p.count(host.Blocked, host.Elsewhere)+p.awaited):
		v.confirm(host.DialBack{Outcome: host.Reached})
	case p.awaited == 0:
		v.judge(p)
	}
}

func (v *prover) confirm(last host.DialBack) {
	v.Last, v.panel, v.doubted, v.routine, v.wait = last, nil, false, true, 0
	v.due = v.now() + recheckEvery - time.Duration(v.host.Rand().Int64N(int64(recheckEvery/2)))
	v.decide(true)
}

// judge ends a check that did not show the peer to be reached.
func (v *prover) judge(p *panel) {
	denials := p.count(host.Blocked, host.Elsewhere)
	if denials == 0 && 2*p.count(host.Untestable) > p.asked {
		v.confirm(p.commonest())
		return
	}
	if denials > 0 && !v.routine {
		v.Last, v.unchecked = p.commonest(), false
	}
	v.wait = min(max(2*v.wait, minRetry), recheckEvery)
	if denials >= leastDenials && 3*denials > 2*p.asked {
		if v.doubted {
			v.refuted = true
			v.decide(false)
		} else {
			v.doubted, v.wait = true, neighbourSilence
		}
	}
	v.panel, v.routine, v.due = nil, false, v.now()+v.wait
}
