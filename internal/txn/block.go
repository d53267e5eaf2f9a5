package txn

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// stampBits is the room in a version for its place in a block. The height fills the rest.
	stampBits = 16
	// blockResultBytes is the size of results after which a block's other entries must wait.
	blockResultBytes = 4 << 20
)

// block is the execution of one block.
type block struct {
	Context
	layer       meter
	upkeep      upkeep
	timeline    timeline
	closed      closedReads
	reserved    reservations
	recount     recount
	indexBuild  recount
	results     []wire.Result
	changes     []Change
	resultBytes int
	stamps      uint64
	usages      []*usage
	usageByApp  byApp[usage]
	pinsByApp   byApp[pins]
	logs        []*changeLog
	logByKey    map[string]*changeLog
	horizon     *wire.Time
	// spendings are those of spendingByKey that have changed.
	spendings     []*spending
	spendingByKey map[string]*spending
	// reading is what the block's StepClock gives, or 0.
	reading wire.Time
	// counted is whether the block has had its slice of the census, swept of dead items, and rebuilt of the rebuild.
	counted, swept, rebuilt bool
	// listingDue is whether expiries that earlier rules stored had yet to be listed when it began.
	listingDue bool
	// proposed is whether the block has no certificate yet.
	proposed bool
	// dated is whether anything has needed the Clocks.
	dated bool
	// These are reused from one transaction to the next.
	result  wire.Result
	part    part
	scratch []byte
}

// byApp has a block's working copies of one kind of record. A step asks several times, and mostly for the last step's app.
type byApp[T any] struct {
	all     map[wire.ID]*T
	lastApp wire.ID
	last    *T
}

func (m *byApp[T]) get(app wire.ID) *T {
	if app != m.lastApp || m.last == nil {
		m.lastApp, m.last = app, m.all[app]
	}
	return m.last
}

func (m *byApp[T]) add(app wire.ID, record *T) *T {
	if m.all == nil {
		m.all = map[wire.ID]*T{}
	}
	m.all[app] = record
	return record
}

// Digests is the hashes that admitting a block works out, and running it needs again.
type Digests struct {
	Bodies []wire.Hash
	// places, if set, has those of each transaction in turn, but for chores.
	places []ring.Position
}

// Execute runs admitted entries, which may come in any order and any number of times.
func Execute(layer *kv.Layer, at Context, entries []wire.Entry) Effect {
	defer Blame(at.Arc)
	bodies := Bodies(entries)
	effect, _ := begin(layer, at, len(bodies), false).run(entries, Digests{Bodies: bodies}) // only a proposed block fails
	return effect
}

// Check is Execute for a block that has no certificate yet. It stops with
// ErrTooMuchWork where Fill would have ended the block, and the layer is then of no use.
func Check(layer *kv.Layer, at Context, entries []wire.Entry, digests Digests) (Effect, error) {
	defer Blame(at.Arc)
	return begin(layer, at, len(digests.Bodies), true).run(entries, digests)
}

func begin(layer *kv.Layer, at Context, count int, proposed bool) *block {
	b := &block{Context: at, layer: meter{Layer: layer}, results: make([]wire.Result, 0, count), proposed: proposed}
	layer.Expect(2 * count) // a key and a request id for each
	b.openUpkeep()
	b.openTimeline()
	b.openClosedReads()
	b.openReservations()
	b.openRebuild()
	b.sweep() // first, because scanning a layer costs less while it is empty
	b.layer.work = 0
	return b
}

func (b *block) run(entries []wire.Entry, d Digests) (Effect, error) {
	for i := range entries {
		entry := &entries[i]
		for j := range entry.Signed.Txns {
			if b.proposed && b.overfull() {
				return Effect{}, ErrTooMuchWork
			}
			t, places := &entry.Signed.Txns[j], []ring.Position(nil)
			if names := len(t.Checks) + len(t.Ops); d.places != nil && entry.Step <= wire.StepProbe {
				places, d.places = d.places[:names], d.places[names:]
			}
			if !b.step(entry, t, d.Bodies[len(b.results)], places, nil) {
				return Effect{}, ErrWithheld
			}
		}
	}
	if b.proposed && b.dated && b.Clocks == (wire.Clocks{}) {
		return Effect{}, ErrClocks
	}
	return b.end(), nil
}

func (b *block) end() Effect {
	b.saveChangeLogs()
	b.saveReservations()
	b.saveUsages()
	b.saveSpendings()
	b.saveUpkeep()
	b.saveTimeline()
	b.saveClosedReads()
	return Effect{Results: b.results, Tally: b.Tally, Dated: b.dated, Changes: b.changes}
}

func (b *block) overworked() bool { return b.layer.work >= blockWork }

// overfull reports whether a proposed block may have no more. A coordinator could otherwise answer
// any entry with a wait, by putting it last.
func (b *block) overfull() bool { return b.overworked() || b.exhausted() }

func (b *block) exhausted() bool {
	return b.resultBytes >= blockResultBytes || b.stamps+MaxOps >= 1<<stampBits
}

// step runs one transaction of an entry. Given a queue, it instead leaves a vote that meets a
// conflict undone, changes nothing, and reports false. A proposed block does so with one that lacks its values.
func (b *block) step(entry *wire.Entry, t *wire.Txn, body wire.Hash, places []ring.Position, patient *queue) bool {
	b.result = wire.Result{
		Ticket: wire.Ticket{Body: body, Step: entry.Step},
		App:    t.App, ID: t.ID, Attempt: t.Attempt, Arc: wire.Arc{Arc: b.Arc}, Verdict: wire.VerdictDone,
	}
	result := &b.result
	switch {
	case b.exhausted():
		result.Verdict = wire.VerdictWait
	case isRecall(entry, t):
		b.recall(t)
	case entry.Step <= wire.StepProbe:
		if !b.partOf(entry, t, places, result).step(patient) {
			return false
		}
		b.part.tellInherited()
	case entry.Step == wire.StepHorizon:
		result.Floor = b.findHorizon()
	case entry.Step == wire.StepCensus:
		b.takeCensus()
	case entry.Step == wire.StepClock:
		b.reading = t.Born
	case entry.Step == wire.StepForget:
		b.forget(t, entry.Evidence)
		b.lapseRuns(t)
		b.rebuild()
	}
	b.results = append(b.results, *result)
	b.resultBytes += result.Msgsize()
	return true
}

// nextStamp is a version that no key has had. Those after it are free too, until they are taken.
func (b *block) nextStamp() uint64 { return b.Height<<stampBits + b.stamps + 1 }

// set writes a key, or deletes it if value is nil. stored is what the key counted for before.
func (b *block) set(key []byte, stored int, value []byte) {
	b.keepForPins(key)
	b.layer.Set(key, value)
	b.count(key, storedBytes(key, value)-stored)
	if space(key[1]) == spaceHead && (stored > 0) != (value != nil) {
		b.index(key, value != nil)
	}
}

// encode allocates no more than the record needs, since layers and stores keep it.
func (b *block) encode(r wire.Record) []byte {
	b.scratch = wire.Append(b.scratch[:0], r)
	return append([]byte(nil), b.scratch...)
}
