package search

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The moves of liars that are a whole cohort, and so can certify and vouch for anything.

// quorumOf has every liar among a cohort's voters sign.
func (w *world) quorumOf(cohort *wire.Cohort, purpose string, statement wire.Record) (quorum wire.Quorum) {
	for seat, voter := range cohort.Voters {
		if p := w.Peer(voter.ID); w.lies(p) {
			quorum.Signers, quorum.Signatures = quorum.Signers|1<<seat, append(quorum.Signatures, w.sign(p, purpose, statement))
		}
	}
	return quorum
}

func (w *world) commitOwn(height uint64, commit wire.Commit) wire.Cert {
	own := w.capture.own
	vote := wire.Vote{Cohort: own.ID, Round: wire.Round{Step: height + 1}, Height: height + 1, Commit: &commit}
	return wire.Cert{Vote: vote, Quorum: w.quorumOf(&own.Cohort.Cohort, lineage.PurposeVote, &vote)}
}

// twist changes one field of a record, unless it would then not decode.
func twist[R any, P interface {
	*R
	wire.Record
}](w *world, d dice, record P) {
	changed := P(new(R))
	if wire.Parse(wire.Bytes(record), changed) != nil {
		return
	}
	f, how := anyOf(d, fieldsOf("", reflect.ValueOf(changed).Elem(), nil)), d.IntN(4)
	w.alter(f.value, how, 0)
	if wire.Parse(wire.Bytes(changed), P(new(R))) == nil {
		*record = *changed
		w.note("  %T%s is changed in way %d", record, f.name, how)
	}
}

// heir is a next cohort that has the other arc's holders in it. It is sound unless the dice say otherwise.
func (w *world) heir(d dice, height uint64) (next wire.Cohort, sound bool) {
	c := &w.capture
	next = c.own.Cohort.Cohort
	next.Epoch, next.Previous, next.First, next.Voters, next.Standbys = next.Epoch+1, c.own.ID, 0, nil, nil
	next.Start = wire.Start{Height: height, Time: wire.TimeOf(w.Now()), Bytes: c.base.Tally.Bytes}
	for _, p := range slices.Concat(w.liars, c.holders) {
		next.Standbys = append(next.Standbys, wire.Member{ID: p.ID(), Public: true})
	}
	voters := len(w.liars) + pick(d, "honest voters", 0, 1)
	next.Voters, next.Standbys = next.Standbys[:voters], next.Standbys[voters:]
	way := pick(d, "heir", "sound", "sound", "sound", "the other arc", "the whole ring", "a later generation", "vast", "empty", "twisted")
	w.note("the liars name an heir: %s", way)
	switch way {
	case "the other arc":
		next.Arc, next.Epoch = c.other.Arc, pick(d, "its epoch", next.Epoch, c.other.Epoch, 1000)
	case "the whole ring":
		next.Arc.Arc = ring.Arc{}
	case "a later generation":
		next.Generation = math.MaxUint32
	case "vast":
		next.Start.Bytes = 1e15
	case "empty":
		next.Start.Bytes, c.base.Tally.Bytes = 0, 0
	case "twisted":
		twist(w, d, &next)
	}
	return next, way == "sound" || way == "empty"
}

// succeed tells the holders and the app of a handoff, and goes on from there if the dice say so.
func (w *world) succeed(d dice, next wire.Cohort, sound bool, end wire.Cert) {
	c := &w.capture
	links := append(slices.Clone(c.own.Links), wire.Link{Cohort: c.own.Cohort.Cohort, End: end})
	if cohort, err := lineage.NewCohort(next); err == nil && (sound || d.IntN(4) == 0) {
		c.own = &lineage.Proved{Cohort: cohort, Links: links}
		c.base = wire.Base{Cohort: cohort.ID, Height: next.Start.Height, Block: cohort.ID, Time: next.Start.Time, Tally: c.base.Tally}
	}
	if c.falsify == nil {
		c.falsify = func(wire.Record) {}
	}
	located := w.located(&wire.Lineage{Links: links, Cohort: next})
	w.send(w.liars[0], located, c.holders...)
	c.app.Process().After(0, func() {
		c.app.Client.Receive(host.Sender{Addr: w.liars[0].Addr(), Grant: &wire.Grant{Card: w.liars[0].Card}}, located)
	})
}

func (w *world) located(proof *wire.Lineage) *wire.Located {
	m := &wire.Located{Position: proof.Cohort.Arc.Start, Lineage: proof, Holds: true}
	for _, p := range w.liars {
		m.Hints = append(m.Hints, wire.Hint{ID: p.ID(), Addr: p.Addr().Dial})
	}
	return m
}

// enlist hands over with no block, so that the holders must copy the arc.
func enlist(w *world, d dice) {
	c := &w.capture
	c.base.Tally.Bytes = pick(d, "size", c.data.Bytes(), c.data.Bytes(), 0, 1e15)
	next, sound := w.heir(d, c.base.Height+1000)
	w.succeed(d, next, sound, w.commitOwn(next.Start.Height, wire.Commit{Next: []wire.Hash{next.Hash()}}))
	w.Run(5 * time.Second)
}

// spoil changes the state that the next copy has.
func spoil(w *world, d dice) {
	c := &w.capture
	way, source := pick(d, "spoil", "a byte", "the value", "the key", "the other arc's record"), kv.Reader(c.data)
	arc := c.own.Arc.Arc
	if way == "the other arc's record" {
		source, arc = c.holders[0].Disk(), c.other.Arc.Arc // any past holder has it
	}
	var records []kv.Change
	for _, within := range txn.Ranges(arc) {
		source.Scan(within, func(key, value []byte) bool {
			records = append(records, kv.Change{Key: slices.Clone(key), Value: slices.Clone(value)})
			return true
		})
	}
	record := anyOf(d, records)
	if record.Key == nil {
		return
	}
	w.note("the liars spoil %s, of %q", way, record.Key[:2])
	switch way {
	case "a byte":
		record.Value[d.IntN(len(record.Value))] = anyOf(d, []byte{0, 1, 0x7f, 0x90, 0xc0, 0xff})
	case "the value":
		record.Value = anyOf(d, records).Value
	case "the key":
		record.Key = record.Key[:min(len(record.Key), 10+d.IntN(40))]
		record.Key[1] = anyOf(d, []byte("degikoqrtux"))
	default:
		c.smuggled = &kv.Change{Key: record.Key, Value: wire.Bytes(&wire.Head{Kind: wire.KindCounter, Version: 1, Number: 1e6})}
		return
	}
	c.write(record)
}

// certifyBlock commits entries that no voter has admitted.
func certifyBlock(w *world, d dice) {
	c := &w.capture
	b := c.nextBlock(w)
	w.note("the liars commit a block")
	for range 1 + d.IntN(3) {
		entry := anyOf(d, c.entries)
		entry.Signed.Txns = slices.Clone(entry.Signed.Txns)
		t := &entry.Signed.Txns[0]
		t.ID, t.Born, t.Deadline = wire.ID{byte(d.Uint32())}, b.Time, b.Time.Add(time.Second)
		if d.rarely("wide") {
			for i := range txn.MaxOps {
				t.Ops = append(slices.Clip(t.Ops), wire.Op{Kind: wire.OpGet, Name: wire.Name{Group: wire.ID{byte(i), byte(i >> 8)}}})
			}
		}
		if d.rarely("step") {
			entry.Step = wire.Step(d.IntN(8))
		}
		for range d.IntN(3) {
			twist(w, d, &entry)
		}
		b.Entries = append(b.Entries, entry)
	}
	w.commitEntries(b)
}

// stuff adds junk to the liars' state, in blocks or behind the holders' backs.
func stuff(w *world, d dice) {
	c, inBlocks := &w.capture, pick(d, "junk in blocks", true, true, false)
	w.note("the liars add junk; in blocks: %v", inBlocks)
	for range pick(d, "values of junk", 4, 40, 80) {
		if c.junk++; c.junk*junkBytes > 3*holderBudget {
			return
		}
		name, b := wire.Name{Group: wire.ID{byte(c.junk)}}, c.nextBlock(w)
		for tries := 0; tries < 1000 && !c.own.Arc.Contains(name.Position(wire.ID{})); tries++ {
			name.Group[1], name.Group[2] = byte(tries), byte(tries>>8)
		}
		b.Entries = []wire.Entry{txn.Unsigned(wire.StepVote, wire.Txn{
			ID: name.Group, Born: b.Time, Deadline: b.Time.Add(time.Second), Ops: []wire.Op{{Kind: wire.OpPut, Name: name, Value: zeros[:junkBytes]}},
		})}
		if inBlocks {
			w.commitEntries(b)
		} else {
			c.execute(&b)
		}
	}
}

// split ends the epoch with two halves, and gives either of them all the bytes. The liars go on with one.
func split(w *world, d dice) {
	c, b := &w.capture, w.capture.nextBlock(w)
	next, sound := w.heir(d, b.Height)
	if !sound || !next.Arc.Halves()[0].Valid() {
		return
	}
	b.Next = []wire.Cohort{next, next}
	for i, half := range next.Arc.Halves() {
		b.Next[i].Arc.Arc = half
	}
	b.Next[d.IntN(2)].Start.Bytes = 0
	end, kept := w.sendBlock(b, wire.Commit{Next: []wire.Hash{b.Next[0].Hash(), b.Next[1].Hash()}}), anyOf(d, b.Next)
	w.note("the arc splits, and the liars go on with %v", kept.Arc.Arc)
	c.base.Tally = wire.Tally{Bytes: kept.Start.Bytes}
	w.succeed(d, kept, true, end)
	w.Run(2 * beat)
}

func (w *world) commitEntries(b wire.Block) {
	c := &w.capture
	effect := c.execute(&b)
	var leaves []wire.Hash
	for i := range effect.Results {
		leaves = append(leaves, effect.Results[i].Hash())
	}
	c.base.Tally = effect.Tally
	w.sendBlock(b, wire.Commit{Results: merkle.New(leaves).Root(), ResultCount: uint32(len(leaves))})
}

// execute changes nothing if the block cannot be run.
func (c *capture) execute(b *wire.Block) (effect txn.Effect) {
	defer func() {
		if cause := recover(); cause != nil {
			effect.Tally = c.base.Tally
		}
	}()
	layer := kv.NewLayer(c.data)
	effect = txn.Execute(layer, txn.Context{
		Arc: c.own.Arc.Arc, Height: b.Height, Time: b.Time, Began: c.own.Start.Time, Tally: c.base.Tally,
	}, b.Entries)
	c.write(layer.Changes()...)
	return effect
}

func (c *capture) nextBlock(w *world) wire.Block {
	return wire.Block{Round: wire.Round{Step: c.base.Height + 1}, Height: c.base.Height + 1, Parent: c.base.Block, Time: wire.TimeOf(w.Now())}
}

func (w *world) sendBlock(b wire.Block, commit wire.Commit) wire.Cert {
	c := &w.capture
	commit.Block, commit.Time, commit.Bytes = safety.HashBlock(&b).Hash(), b.Time, c.base.Tally.Bytes
	cert := w.commitOwn(b.Height, commit)
	w.send(w.liars[0], &wire.Chain{Cohort: c.own.ID, Blocks: []wire.Block{b}, Commit: &cert}, c.holders...)
	c.base.Round, c.base.Height, c.base.Block, c.base.Time = b.Round, b.Height, commit.Block, b.Time
	w.Run(2 * beat)
	return cert
}

// handOver ends the epoch with a block.
func handOver(w *world, d dice) {
	b := w.capture.nextBlock(w)
	next, sound := w.heir(d, b.Height)
	b.Next = []wire.Cohort{next}
	w.succeed(d, next, sound, w.sendBlock(b, wire.Commit{Next: []wire.Hash{next.Hash()}}))
	w.Run(2 * beat)
}

// answerFalsely has the app use the liars' arc, which proves answers that have a field changed.
func answerFalsely(w *world, d dice) {
	c, seed := &w.capture, d.Uint64()
	if c.falsify != nil {
		c.falsify = func(record wire.Record) {
			switch record := record.(type) {
			case *wire.Result:
				twist(w, newDice(w.seed, seed), record)
			case *wire.Answer:
				twist(w, newDice(w.seed, seed), record)
			case *wire.Commit:
				twist(w, newDice(w.seed, seed), record)
			}
		}
	}
	request := pick(d, "request", "get", "add", "transfer", "scan")
	w.note("the app tries a %s", request)
	switch request { // any outcome will do
	case "get":
		_, _ = c.app.Get(c.near)
	case "add":
		_, _ = c.app.Do(client.Op{Kind: client.OpAdd, Key: c.near, Amount: 1})
	case "transfer":
		_, _ = c.app.Do(c.transfer()...)
	default:
		c.scan(w)
	}
}

// captor is a peer that, if it lies, stops running its own node once the liars have taken over.
type captor struct {
	host.Machine
	w      *world
	peer   *simring.Peer
	host   host.Host
	copier *handoff.Copier
}

func (s *captor) Receive(from host.Sender, m wire.Message) {
	w, c := s.w, &s.w.capture
	if c.falsify == nil || !w.lies(s.peer) {
		s.Machine.Receive(from, m)
		return
	}
	if s.copier == nil {
		disk := handoff.NewHashes(spoiltDisk{Memory: c.data, capture: c})
		c.hashes = append(c.hashes, disk)
		s.copier = handoff.New(handoff.Config{
			Host: s.host, Disk: disk, Hashes: disk, Trust: s.peer.Trust, Signer: s.peer.Signer, Peers: s,
			Source: func(wire.Hash) handoff.Source { return s }, Busy: func() bool { return false },
		})
	}
	switch m := m.(type) {
	case *wire.Read:
		for i := range m.Queries {
			s.answer(from.Addr, &m.Queries[i])
		}
	case *wire.Submit:
		for i := range m.Entries {
			s.confirm(from.Addr, &m.Entries[i])
		}
	case *wire.Locate:
		s.host.Send(from.Addr, w.located(&wire.Lineage{Links: c.own.Links, Cohort: c.own.Cohort.Cohort}))
	default:
		s.copier.Receive(from, m)
	}
}

func (s *captor) answer(to host.Addr, q *wire.Query) {
	own := s.w.capture.own
	answer := wire.Answer{Query: q.Hash(), Ops: make([]wire.OpResult, len(q.Ops)), Erasures: &wire.Erasures{}}
	answer.Ops[0].More = q.Ops[0].Kind == wire.OpScan
	s.w.capture.falsify(&answer)
	vote := wire.ReadVote{Cohort: own.ID, Answers: merkle.New([]wire.Hash{answer.Hash()}).Root(), Count: 1}
	s.host.Send(to, &wire.Answers{
		Vote: vote, Quorum: s.w.quorumOf(&own.Cohort.Cohort, lineage.PurposeRead, &vote), Answers: []wire.ProvenAnswer{{Answer: answer}},
	})
}

func (s *captor) confirm(to host.Addr, entry *wire.Entry) {
	c, t := &s.w.capture, &entry.Signed.Txns[0]
	result := wire.Result{
		Ticket: wire.Ticket{Body: t.Hash(), Step: entry.Step}, App: t.App, ID: t.ID, Attempt: t.Attempt,
		Arc: c.own.Arc, Verdict: wire.VerdictCommitted, Ops: make([]wire.OpResult, 1),
	}
	c.falsify(&result)
	commit := wire.Commit{Time: wire.TimeOf(s.host.Now())}
	c.falsify(&commit)
	commit.Results, commit.ResultCount = merkle.New([]wire.Hash{result.Hash()}).Root(), 1
	s.host.Send(to, &wire.Receipt{Cert: s.w.commitOwn(c.base.Height, commit), Results: []wire.Proven{{Result: result}}})
}

// A captor is its copier's handoff.Source and handoff.Peers.

func (s *captor) Cohort() *lineage.Cohort    { return s.w.capture.own.Cohort }
func (s *captor) Base() wire.Base            { return s.w.capture.base }
func (s *captor) Admits(wire.Key) bool       { return true }
func (s *captor) Addr(id wire.Key) host.Addr { return s.w.Peer(id).Addr() }
func (s *captor) Down(wire.Key) bool         { return false }
func (s *captor) DriveTo(uint64)             {}

// spoiltDisk is the liars' state. The copier only reads it.
type spoiltDisk struct {
	*kv.Memory
	unwritable
	capture *capture
}

type unwritable struct{ kv.Disk }

func (spoiltDisk) AfterSync(done func())   { done() }
func (d spoiltDisk) Snapshot() kv.Snapshot { return spoiltDisk{Memory: d.Clone(), capture: d.capture} }

func (d spoiltDisk) Scan(within kv.Range, visit func(key, value []byte) bool) {
	record, first := d.capture.smuggled, txn.Ranges(d.capture.own.Arc.Arc)[0].Start
	if record == nil || !bytes.Equal(within.Start, first) || visit(record.Key, record.Value) {
		d.Memory.Scan(within, visit)
	}
}
