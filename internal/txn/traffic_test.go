package txn_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// traffic sends a few arcs the random steps of three apps and their members, in any order and with any true evidence.
type traffic struct {
	*rand.Rand
	arcs []testArc
	// apps has one with members and no quota, one with members and a quota, and one with a small quota.
	apps    []wire.Grant
	members [][]*member
	groups  []wire.ID
	// open are the requests that may still have intents.
	open []*sending
	// draw gives each new request.
	draw func() *sending
	// commit makes one block of some admitted entries.
	commit func(testArc, []wire.Entry) []wire.Receipt
}

type sending struct {
	vote  wire.Entry
	heard []wire.Receipt
}

func (s *sending) txn() *wire.Txn { return &s.vote.Signed.Txns[0] }

func anyOf[T any](w *traffic, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *traffic) onceIn(n int) bool { return w.IntN(n) == 0 }

func newTraffic(t *testing.T, seed uint64, rules uint32, commit func(testArc, []wire.Entry) []wire.Receipt, moreGroups ...wire.ID) *traffic {
	a := newArc(t, ring.Arc{})
	a.Rules = rules
	w := &traffic{Rand: rand.New(rand.NewPCG(seed, 0)), arcs: []testArc{a}, commit: commit, groups: moreGroups}
	w.draw = w.request
	for n := range 7 {
		w.groups = append(w.groups, txntest.ID(1+n))
	}
	for n, quota := range []uint64{0, 1 << 20, 24_000} {
		a.Carry(wire.Card{Role: wire.RoleApp, Key: a.Signer.Key(), App: wire.ID{byte(1 + n)}, QuotaBytes: quota, WholeRing: true})
		w.apps, w.members = append(w.apps, a.Grant), append(w.members, nil)
		for id := wire.ShortID(1); n < 2 && id <= 3; id++ {
			m := a.member(id)
			ops := []wire.Op{m.grant(1 << 20), add(m.record(txn.RecordFunds), 20)}
			for _, group := range w.groups {
				ops = append(ops, w.grant(m, group))
			}
			a.do(ops...)
			w.members[n] = append(w.members[n], m)
		}
	}
	w.split()
	w.split()
	return w
}

func (w *traffic) run(steps int) {
	for step := range steps {
		w.open = append(w.open, w.draw())
		for range 1 + w.IntN(3) {
			w.sendSome(anyOf(w, w.arcs...))
		}
		if len(w.open) > 6 {
			w.finishOldest()
		}
		w.pass(anyOf(w, 0, 20*time.Millisecond, 300*time.Millisecond))
		if w.onceIn(10) {
			w.chores(anyOf(w, w.arcs...))
		}
		if w.onceIn(150) {
			w.pass(anyOf(w, 20*time.Second, 100*time.Minute))
		}
		if (step+1)%(steps/4) == 0 {
			w.split()
		}
	}
}

func (w *traffic) pass(span time.Duration) {
	for _, a := range w.arcs {
		a.Time = a.Time.Add(span)
	}
}

func (w *traffic) split() {
	if parent := w.arcs[0]; parent.Split() != nil {
		w.arcs = w.arcs[1:]
		for _, half := range parent.Split() {
			w.arcs = append(w.arcs, testArc{half, parent.requests})
		}
	}
}

func (w *traffic) grant(m *member, group wire.ID) wire.Op {
	rights := txn.Rights{
		Right: anyOf(w, txn.RightRead, txn.RightPost, txn.RightWrite, txn.RightWrite, txn.RightWrite),
		Pass:  m.Acting().Pass, Budget: anyOf[int64](w, 3000, 1<<20, 1<<20),
	}
	return put(txn.RecordName(group, txn.RecordGrant, m.Device.Member), string(rights.Encode()))
}

func (w *traffic) name() wire.Name {
	return wire.Name{Group: anyOf(w, w.groups...), Key: wire.ID{byte(w.IntN(4))}}
}

// op mostly suits its key.
func (w *traffic) op(author wire.ShortID) wire.Op {
	op := wire.Op{Kind: wire.OpGet, Name: w.name()}
	if w.onceIn(5) {
		op.Amount = w.Int64N(3)
		return op
	}
	kinds := [][]wire.OpKind{{wire.OpPut}, {wire.OpAdd}, {wire.OpAppend, wire.OpAppend, wire.OpTrim}, {wire.OpInsert, wire.OpInsert, wire.OpTrim}}
	if op.Kind = anyOf(w, kinds[op.Name.Key[0]]...); w.onceIn(4) {
		op.Kind = anyOf(w, wire.OpDelete, wire.OpDelete, wire.OpPut, wire.OpAdd, wire.OpRemove, wire.OpPersist)
	}
	byline := txn.Byline{Author: author}
	switch op.Kind {
	case wire.OpAdd:
		op.Amount, op.Min = w.Int64N(7)-3, anyOf(w, nil, new(int64))
	case wire.OpPut, wire.OpAppend, wire.OpInsert:
		op.Value = append(byline.Append(nil), make([]byte, w.IntN(900))...)
	default:
		op.Item = w.Uint64N(w.arcs[0].Height << 16)
		return op
	}
	op.Label, op.TTL = byline.Append(nil), anyOf[wire.Time](w, 0, 0, 0, 500, 60_000)
	return op
}

func (w *traffic) request() *sending {
	a, app := w.arcs[0], w.IntN(len(w.apps))
	a.Grant = w.apps[app]
	var by *member
	var author wire.ShortID
	if members := w.members[app]; members != nil && w.onceIn(2) {
		by = anyOf(w, members...)
		author = by.Device.Member
	}
	t, reads := a.request(), w.onceIn(6)
	for range 1 + w.IntN(4) {
		op := w.op(author)
		if reads {
			op = get(op.Name)
		}
		if t.Ops = append(t.Ops, op); w.onceIn(6) {
			t.Checks = append(t.Checks, wire.Check{Kind: anyOf(w, wire.CheckVersion, wire.CheckExists), Name: w.name()})
		}
	}
	t.Attempt = 1<<32 - 1 // it suits every era
	switch {
	case len(w.open) > 0 && w.onceIn(8):
		earlier := anyOf(w, w.open...).txn()
		if t.ID = earlier.ID; !w.onceIn(4) {
			t.Checks, t.Ops = earlier.Checks, earlier.Ops
		}
	case by != nil && w.onceIn(4):
		return &sending{vote: a.signedBy(by, a.payment(by, anyOf(w, w.members[app]...), 1+w.Int64N(9)))}
	case by == nil && w.members[app] != nil && w.onceIn(8):
		grant := w.grant(anyOf(w, w.members[app]...), anyOf(w, w.groups...))
		t.Ops = append(t.Ops, anyOf(w, grant, grant, wire.Op{Kind: wire.OpDelete, Name: grant.Name}))
	case by == nil && w.onceIn(12):
		t.Checks, t.Ops = nil, txn.Lend(anyOf(w, w.groups...), anyOf(w, w.groups...), 1+w.Int64N(1<<15))
	}
	if by == nil {
		return &sending{vote: a.Vote(t)}
	}
	t.ID, t.Acting = txn.OwnID(&by.Grant, t.ID), by.Acting()
	return &sending{vote: a.signedBy(by, t)}
}

// step is one of a request's, with some of what has been heard of it, in any order.
func (w *traffic) step(s *sending, step wire.Step, shown int) wire.Entry {
	entry := s.vote
	if step != wire.StepVote {
		entry = txn.Unsigned(step, *s.txn())
	}
	w.Shuffle(len(s.heard), func(i, j int) { s.heard[i], s.heard[j] = s.heard[j], s.heard[i] })
	entry.Evidence = slices.Clone(s.heard[:shown])
	return entry
}

// send makes a block of those entries that the arc admits.
func (w *traffic) send(a testArc, entries ...wire.Entry) (evidence []wire.Receipt) {
	if entries = slices.DeleteFunc(entries, func(e wire.Entry) bool { return a.Admit(e) != nil }); len(entries) == 0 {
		return nil
	}
	if w.onceIn(40) {
		a.Full = w.onceIn(8)
	}
	for _, receipt := range w.commit(a, entries) {
		evidence = append(evidence, txn.Evidence(&receipt))
		for _, s := range w.open {
			if s.vote.Signed.Bodies[0] == resultOf(receipt).Ticket.Body {
				s.heard = append(s.heard, txn.Evidence(&receipt))
			}
		}
	}
	return evidence
}

func (w *traffic) sendSome(a testArc) {
	var entries []wire.Entry
	step := anyOf(w, wire.StepVote, wire.StepVote, wire.StepResolve)
	for _, s := range w.open {
		switch {
		case w.onceIn(4):
		case w.onceIn(10):
			entries = append(entries, w.step(s, wire.StepProbe, w.IntN(len(s.heard)+1)))
		case step == wire.StepVote:
			entries = append(entries, w.step(s, step, anyOf(w, 0, 0, 0, len(s.heard))))
		default:
			entries = append(entries, w.step(s, step, len(s.heard)))
		}
	}
	w.send(a, entries...)
}

// finishOldest leaves a request no intent. If the arcs' own votes do not decide it, one of them says no.
func (w *traffic) finishOldest() {
	s := w.open[0]
	for _, a := range w.arcs {
		w.send(a, w.step(s, wire.StepVote, anyOf(w, 0, len(s.heard))))
	}
	for _, a := range w.arcs {
		voted := func(r wire.Receipt) bool {
			return resultOf(r).Arc.Overlaps(a.Context.Arc) && (resultOf(r).Verdict.Yes() || resultOf(r).Verdict.No())
		}
		if slices.ContainsFunc(txn.Positions(s.txn()), a.Context.Arc.Contains) && !slices.ContainsFunc(s.heard, voted) {
			s.heard = append(s.heard, a.Forge(wire.Result{Ticket: txn.Tickets(&s.vote)[0], Verdict: wire.VerdictRetry}))
		}
	}
	for _, a := range w.arcs {
		w.send(a, w.step(s, wire.StepResolve, len(s.heard)))
	}
	w.open = w.open[1:]
}

// chores has an arc forget some votes, and delete some keys that have expired.
func (w *traffic) chores(a testArc) {
	var horizons []wire.Receipt
	for _, other := range w.arcs {
		horizons = append(horizons, w.send(other, txn.Unsigned(wire.StepHorizon, wire.Txn{}))...)
	}
	var chore wire.Txn
	for _, within := range txn.Ranges(a.Context.Arc) {
		a.State.Scan(within, func(key, _ []byte) bool {
			named := key[1] == 'r' || key[1] == 'l'
			if named && w.onceIn(2) {
				chore.Ops = append(chore.Ops, wire.Op{Kind: wire.OpForget, Label: key, Limit: 3})
			}
			return named && len(chore.Ops) < 100
		})
	}
	w.send(a, txn.Unsigned(wire.StepForget, chore, horizons...))
}
