package legacy

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The releases' own code ran this file to give the digests, so it is as frozen as the package.

// mix is a kind of random workload.
type mix struct {
	steps, valueBytes, ops, keys int
	// quota is for each of two apps. A third has none.
	quota uint64
	// Time jumps at one step in jumpEvery.
	jumpEvery int
}

// workload sends a few arcs random requests, resends and chores, in any order and with any evidence.
type workload struct {
	mix
	*rand.Rand
	rules uint32
	state *kv.Memory
	arcs  []*Context
	now   wire.Time
	ahead time.Duration
	// sent are the last few requests.
	sent []*request
	sum  hash.Hash
}

type request struct {
	signed wire.Signed
	votes  []wire.Receipt
}

func oneOf[T any](w *workload, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *workload) onceIn(n int) bool { return w.IntN(n) == 0 }

func newWorkload(rules uint32, m mix) *workload {
	w := &workload{mix: m, Rand: rand.New(rand.NewPCG(1, 2)), rules: rules, state: kv.NewMemory(), now: 1_800_000_000_000, sum: sha256.New()}
	for _, half := range (ring.Arc{}).Halves() {
		w.arcs = append(w.arcs, &Context{Arc: half, Rules: rules, Time: w.now, Began: w.now})
	}
	return w
}

func (w *workload) digest() string { return fmt.Sprintf("%.12x", w.sum.Sum(nil)) }

// block runs one, and adds all that it gives and changes to the digest.
func (w *workload) block(at *Context, entries ...wire.Entry) (evidence []wire.Receipt) {
	at.Height, at.Time = at.Height+1, max(w.now, Settled(w.state, *at))
	if w.onceIn(20) {
		at.Full = w.onceIn(6)
	}
	w.setClocks(at)
	_, err := Check(kv.NewLayer(w.state), *at, entries)
	layer := kv.NewLayer(w.state)
	effect := Execute(layer, *at, entries)
	changes, t := layer.Changes(), effect.Tally
	slices.SortFunc(changes, func(a, b kv.Change) int { return strings.Compare(string(a.Key), string(b.Key)) })
	fmt.Fprintln(w.sum, err != nil, t.Bytes, t.Debt, t.Resting, t.Upper, string(t.Sweep), string(t.Census))
	for _, change := range changes {
		w.sum.Write(change.Key)
		w.sum.Write(change.Value)
	}
	for _, result := range effect.Results {
		leaf := result.Hash()
		w.sum.Write(leaf[:])
		evidence = append(evidence, wire.Receipt{Results: []wire.Proven{{Result: result.Bare()}}})
	}
	w.state.Write(changes)
	at.Tally = t
	return evidence
}

func (w *workload) run() {
	w.wrongClocks()
	for step := range w.steps {
		if w.step(); w.onceIn(w.jumpEvery) {
			w.jump()
		}
		if (step+1)%(w.steps/4) == 0 {
			w.split(w.IntN(len(w.arcs)))
		}
	}
	w.overwork()
}

func (w *workload) step() {
	w.sent = append(w.sent[max(len(w.sent)-5, 0):], w.request())
	for range 1 + w.IntN(3) {
		w.sendSome(oneOf(w, w.arcs...))
	}
	w.finish(w.sent[0])
	if w.now = w.now.Add(oneOf(w, 0, 20*time.Millisecond, 200*time.Millisecond)); w.onceIn(10) {
		w.chores(oneOf(w, w.arcs...))
	}
}

// wrongClocks leaps ahead, leaves over 1 MiB of marks of late reads, and comes back.
func (w *workload) wrongClocks() {
	w.step()
	for _, leap := range []time.Duration{5 * time.Hour, 5 * time.Second, -5 * time.Hour} {
		w.now = w.now.Add(leap)
		for range w.steps / 20 {
			w.step()
		}
		gets := []wire.Op{{Kind: wire.OpGet, Name: w.nameIn(w.arcs[0])}, {Kind: wire.OpGet, Name: w.nameIn(w.arcs[1])}}
		w.flood(6000, wire.Txn{Deadline: w.now - 1, Ops: gets})
	}
}

// flood sends the first arc one block of like requests.
func (w *workload) flood(count int, t wire.Txn) {
	entry := wire.Entry{Step: wire.StepVote}
	for range count {
		binary.BigEndian.PutUint64(t.ID[:], w.Uint64())
		entry.Signed.Txns = append(entry.Signed.Txns, t)
	}
	w.arcs[0].Full = false
	w.block(w.arcs[0], entry)
}

func (w *workload) nameIn(at *Context) wire.Name {
	name := wire.Name{Group: wire.ID{255}}
	for !at.Arc.Contains(name.Position(wire.ID{})) {
		name.Group[1]++
	}
	return name
}

func (w *workload) name() wire.Name {
	n := byte(1 + w.IntN(w.keys))
	return wire.Name{Group: wire.ID{n - n%3}, Key: wire.ID{n}}
}

// sealed is a blob of one of three secrets, with or without a note in its nonce.
func (w *workload) sealed(size int) wire.Blob {
	blob := make(wire.Blob, 25+size)
	if blob[0] = byte(1 + w.IntN(3)); w.onceIn(2) {
		copy(blob[17:], []byte{0xc5, 0xa7, 0xe1, byte(w.IntN(4)), byte(w.IntN(2))})
	}
	return blob
}

// op mostly suits its key.
func (w *workload) op(app wire.ID) wire.Op {
	op := wire.Op{Kind: wire.OpGet, Name: w.name()}
	if w.onceIn(3) {
		op.Amount, op.Limit = w.Int64N(int64(w.rules)-2), w.Uint32N(3)
		return op
	}
	kinds := [][]wire.OpKind{{wire.OpPut}, {wire.OpAdd}, {wire.OpAdd}, {wire.OpAppend, wire.OpAppend, wire.OpAppend, wire.OpTrim, wire.OpRemove, wire.OpReplace}}
	op.Kind, op.Label = oneOf(w, kinds[op.Name.Key[0]%4]...), w.sealed(0)
	if w.onceIn(6) {
		op.Kind = oneOf(w, wire.OpDelete, wire.OpDelete, wire.OpDelete, oneOf(w, oneOf(w, kinds...)...))
	}
	switch op.Kind {
	case wire.OpAdd:
		op.Amount = oneOf(w, -3, -1, 0, 1, 2, 3, w.Int64N(20)/19<<62)
		op.Min, op.Max = oneOf(w, nil, new(int64(0))), oneOf(w, nil, nil, new(int64(9)))
	case wire.OpPut, wire.OpAppend, wire.OpReplace:
		op.Value = w.sealed(w.IntN(w.valueBytes))
	}
	if op.Kind >= wire.OpRemove {
		w.stored('i', func(key []byte) {
			if string(key[10:58]) == string(app[:])+string(op.Name.Group[:])+string(op.Name.Key[:]) && (op.Item == 0 || w.onceIn(2)) {
				op.Item = binary.BigEndian.Uint64(key[58:])
			}
		})
	}
	if op.Kind == wire.OpRemove && w.rules > 3 {
		op.Amount = oneOf(w, 0, int64(op.Item))
	}
	return op
}

func (w *workload) stored(space byte, visit func(key []byte)) {
	w.state.Scan(kv.Prefixed([]byte{'d', space}), func(key, _ []byte) bool {
		visit(key)
		return true
	})
}

func (w *workload) loan() []wire.Op {
	a, b, parts := w.name().Group, w.name().Group, w.Int64N(1<<17)
	there, back := wire.Op{Kind: wire.OpLend, Name: wire.Name{Group: a, Key: b}, Item: w.Uint64N(2)}, wire.Op{Kind: wire.OpLend, Name: wire.Name{Group: b, Key: a}}
	switch w.IntN(5) {
	case 0:
		there.Name.Key = oneOf(w, wire.ID{}, b)
		return []wire.Op{there}
	case 1:
		there.Max, back.Min = new(parts), new(-parts)
	default:
		there.Amount, back.Amount = parts, -parts
	}
	return []wire.Op{there, back}
}

func (w *workload) txn() wire.Txn {
	t := wire.Txn{App: wire.ID{byte(w.IntN(3))}}
	binary.BigEndian.PutUint64(t.ID[8:], w.Uint64())
	reads := w.onceIn(4)
	for range 1 + w.IntN(w.ops) {
		op := w.op(t.App)
		if reads {
			op = wire.Op{Kind: wire.OpGet, Name: op.Name}
		}
		if t.Ops = append(t.Ops, op); w.onceIn(8 * w.ops) {
			kind := wire.CheckKind(1 + w.IntN(min(int(w.rules)-1, 3)))
			t.Checks = append(t.Checks, wire.Check{Kind: kind, Name: oneOf(w, op.Name, w.name()), Version: oneOf(w, 0, w.Uint64N(30)<<7|1)})
		}
	}
	switch {
	case w.rules >= 5 && w.onceIn(12):
		t.Checks, t.Ops = nil, w.loan()
	case w.rules >= 5 && w.onceIn(6):
		t.Checks, t.Ops = nil, []wire.Op{{Kind: wire.OpPin, Name: w.name(), Item: w.Uint64N(6), Limit: oneOf[uint32](w, 0, 1, 1, 1, 3), Amount: 500}}
		if len(w.sent) > 0 {
			if last := w.sent[len(w.sent)/2].signed.Txns[0]; last.Ops[0].Kind == wire.OpPin {
				t.App, t.Ops[0] = last.App, last.Ops[0]
				t.Ops[0].Limit = 2
			}
		}
	case len(w.sent) > 0 && w.onceIn(6):
		earlier := oneOf(w, w.sent...).signed.Txns[0]
		if t.App, t.ID = earlier.App, earlier.ID; !w.onceIn(4) {
			t.Checks, t.Ops = earlier.Checks, slices.Clone(earlier.Ops)
		}
	}
	if op := &t.Ops[0]; len(op.Value) > 0 && w.rules > 3 && w.onceIn(3) {
		op.Amount, op.Value = w.Int64N(3), w.sealed(9)
	}
	if w.rules >= 6 {
		w.modernise(&t)
	}
	return t
}

func (w *workload) request() *request {
	t := w.txn()
	t.Attempt = oneOf(w, 1, 1, 6, uint32(w.now/1000), 1<<32-1, 1<<32-1)
	t.Born, t.Deadline = w.now-wire.Time(w.IntN(900)), w.now.Add(10*time.Second)
	if w.onceIn(10) {
		t.Born = t.Born.Add(oneOf(w, 0, 3*time.Hour))
		t.Deadline = w.now.Add(oneOf(w, -2*time.Hour, -time.Second, time.Minute, 2*time.Minute))
	}
	if w.rules >= 6 && t.ID[15]%4 == 0 {
		t.Born += wire.LastingID
	}
	return &request{signed: w.sign(t)}
}

func (w *workload) sign(t wire.Txn) wire.Signed {
	grant := wire.Grant{Card: wire.Card{Role: wire.RoleApp, App: t.App, QuotaBytes: uint64(min(t.App[0], 1)) * w.quota}}
	grant.Card.WholeRing = t.App[0] == 2 && w.rules > 3
	if w.onceIn(8) {
		grant.Device = &wire.Device{Groups: []wire.ID{t.Ops[0].Name.Group}}
	}
	if w.rules >= 6 {
		w.moderniseGrant(&grant, &t)
	}
	return wire.Signed{Grant: grant, Bodies: wire.Hashes{t.Hash()}, Txns: []wire.Txn{t}}
}

func unsigned(step wire.Step, t wire.Txn, evidence ...wire.Receipt) wire.Entry {
	return wire.Entry{Step: step, Signed: wire.Signed{Txns: []wire.Txn{t}}, Evidence: evidence}
}

func (r *request) touches(at *Context) bool {
	t := &r.signed.Txns[0]
	here := func(name wire.Name) bool { return at.Arc.Contains(name.Position(t.App)) }
	return slices.ContainsFunc(t.Ops, func(op wire.Op) bool { return here(op.Name) }) ||
		slices.ContainsFunc(t.Checks, func(c wire.Check) bool { return here(c.Name) })
}

// sendSome puts a step of several requests in one block.
func (w *workload) sendSome(at *Context) {
	var asked []*request
	var entries []wire.Entry
	for _, r := range w.sent {
		if !r.touches(at) || w.onceIn(2) {
			continue
		}
		t := r.signed.Txns[0]
		entry := wire.Entry{Step: wire.StepVote, Signed: r.signed, Evidence: oneOf(w, nil, r.votes)}
		if w.onceIn(5) {
			entry = unsigned(oneOf(w, wire.StepProbe, wire.StepResolve), t, entry.Evidence...)
		} else if w.onceIn(10) {
			recall := wire.Op{Kind: wire.OpGet, Name: t.Ops[0].Name, Label: oneOf(w, nil, r.signed.Bodies[0][:])}
			entry = unsigned(wire.StepProbe, wire.Txn{App: t.App, ID: t.ID, Ops: []wire.Op{recall}})
		}
		asked, entries = append(asked, r), append(entries, entry)
	}
	for i, vote := range w.clocked(at, entries...) {
		asked[i].votes = append(asked[i].votes, vote)
	}
}

// clocked is a block that may begin with a reading of the clock.
func (w *workload) clocked(at *Context, entries ...wire.Entry) []wire.Receipt {
	if w.rules < 5 || !w.onceIn(3) {
		return w.block(at, entries...)
	}
	return w.block(at, append([]wire.Entry{unsigned(wire.StepClock, wire.Txn{Born: w.now.Add(-w.ahead)})}, entries...)...)[1:]
}

// finish collects a request's votes and resolves it. A no from a stranger then ends any intent that is left.
func (w *workload) finish(r *request) {
	t := r.signed.Txns[0]
	arcs := slices.DeleteFunc(slices.Clone(w.arcs), func(at *Context) bool { return !r.touches(at) })
	for _, at := range arcs {
		r.votes = append(r.votes, w.block(at, wire.Entry{Step: wire.StepVote, Signed: r.signed, Evidence: oneOf(w, nil, r.votes)})...)
	}
	no := wire.Result{Ticket: wire.Ticket{Body: r.signed.Bodies[0], Step: oneOf(w, wire.StepVote, wire.StepProbe)}, Verdict: wire.VerdictRetry}
	no.Arc.Arc = ring.ArcAt(0, 20)
	for _, at := range arcs {
		w.block(at, unsigned(wire.StepResolve, t, r.votes...), unsigned(wire.StepResolve, t, wire.Receipt{Results: []wire.Proven{{Result: no}}}))
	}
}

// jump lets two hours go by in small steps, or one pause, or has the clocks leap or come back.
func (w *workload) jump() {
	if w.onceIn(2) {
		for range 120 {
			w.now = w.now.Add(time.Minute)
			for _, at := range w.arcs {
				w.block(at)
			}
		}
		return
	}
	was := w.ahead
	w.ahead = oneOf(w, 0, 0, 0, 20*time.Minute, 5*time.Hour)
	w.now = w.now.Add(w.ahead - was + oneOf(w, 0, 20*time.Second, 100*time.Minute))
}

func (w *workload) chores(at *Context) {
	var horizons []wire.Receipt
	for _, other := range w.arcs[w.IntN(2):] {
		horizons = append(horizons, w.block(other, unsigned(wire.StepHorizon, wire.Txn{}), unsigned(wire.StepHorizon, wire.Txn{}))...)
	}
	var named wire.Txn
	w.stored('r', func(key []byte) {
		if w.onceIn(2) && len(named.Ops) < 512 {
			named.Ops = append(named.Ops, wire.Op{Kind: wire.OpForget, Label: key})
		}
	})
	w.nameExpiries(&named)
	w.clocked(at, unsigned(wire.StepForget, named, horizons...), unsigned(oneOf(w, wire.StepForget, wire.StepCensus), wire.Txn{}))
}

func (w *workload) split(i int) {
	parent := w.arcs[i]
	w.arcs = slices.Delete(w.arcs, i, i+1)
	for _, half := range parent.Arc.Halves() {
		w.arcs = append(w.arcs, &Context{Arc: half, Rules: w.rules, Height: parent.Height, Time: parent.Time, Began: parent.Time, Tally: wire.Tally{Bytes: parent.Tally.Bytes}})
	}
}

// overwork passes each bound on a block's work and results, which chance would not.
func (w *workload) overwork() {
	name, now := w.nameIn(w.arcs[0]), max(w.now, Settled(w.state, *w.arcs[0]))
	send := func(count int, ops ...wire.Op) {
		w.flood(count, wire.Txn{Attempt: 1<<32 - 1, Born: now, Deadline: now.Add(time.Second), Ops: ops})
	}
	large, trim := w.sealed(1<<20), wire.Op{Kind: wire.OpTrim, Name: name, Item: 1 << 62}
	send(1, wire.Op{Kind: wire.OpDelete, Name: name})
	send(34, wire.Op{Kind: wire.OpAppend, Name: name, Value: large})
	send(6, wire.Op{Kind: wire.OpGet, Name: name})
	send(1, trim, trim)
	send(1, wire.Op{Kind: wire.OpDelete, Name: name}, wire.Op{Kind: wire.OpPut, Name: name, Value: large})
	send(1, slices.Repeat([]wire.Op{{Kind: wire.OpGet, Name: name}}, 5)...)
	send(1, wire.Op{Kind: wire.OpPut, Name: name, Value: large[:9]})
	send(15_000, wire.Op{Kind: wire.OpGet, Name: name})
	send(1, wire.Op{Kind: wire.OpDelete, Name: name}, wire.Op{Kind: wire.OpGet, Name: name, Amount: int64(min(w.rules-3, 1))})
}
