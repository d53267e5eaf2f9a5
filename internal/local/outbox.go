package local

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

const (
	// A key that a queued write changes shows a provisional version, which has this bit, the write's id and the op's place in it.
	provisional = 1 << 63
	placeBits   = 12
	// assumed is set too if the write has no check of that key. The version then stands for what the copy showed only if the write's flight was strict.
	assumed = 1 << 62
	// maxRecent is how many saved writes' provisional versions still count. An older one fails its check.
	maxRecent = 1024
)

// outbox is the writes that a copy has been given, and what has become of them.
type outbox struct {
	// marker is the id in the name of the copy's marker.
	marker string
	// turn is the number of the last record that began or ended a flight, or named a marker. What a sender has
	// learnt of the marker holds only within one turn.
	turn uint64
	last uint64
	// writes are in the order of their ids. The first saved of them have been applied, and wait for the table to show it.
	writes  []write
	saved   int
	clashes []write
	flight  *flight
	recent  []savedAt
}

// savedAt has the version that a write's first op gave.
type savedAt struct {
	id, version uint64
	strict      bool
}

type write struct {
	id  uint64
	txn client.Txn
	// assumes has the versions that the copy showed of the keys that txn changes whatever they hold, as an add does.
	assumes []client.Check
	queued  time.Time
	// refusal is set in a clash.
	refusal refusal
}

type refusal struct {
	Code    client.Code
	Message string
}

func (r *refusal) code(c *codec) {
	c.text((*string)(&r.Code))
	c.text(&r.Message)
}

func (w *write) code(c *codec) {
	c.uint(&w.id)
	codeTxn(&w.txn, c)
	list(c, &w.assumes, codeCheck)
	c.time(&w.queued)
	w.refusal.code(c)
}

// flight is the first waiting writes, which may have been sent. They go as one transaction, which checks and changes the marker.
type flight struct {
	id string
	// through is the id of its last write, and version the marker's that it checks.
	through, version uint64
	sendings         int
	// strict says that its one write's assumptions are checked too, since a later write rests on them.
	strict bool
}

func (f *flight) code(c *codec) {
	c.text(&f.id)
	c.uint(&f.through)
	c.uint(&f.version)
	integer(c, &f.sendings)
	c.bool(&f.strict)
}

// landing ends any flight, and settles the waiting writes up to an id. Unless it is a refusal, they were applied.
type landing struct {
	through uint64
	// version is the one that they left the marker at.
	version uint64
	refusal refusal
}

func (l *landing) code(c *codec) {
	c.uint(&l.through)
	c.uint(&l.version)
	l.refusal.code(c)
}

func (o *outbox) waiting() []write { return o.writes[o.saved:] }

func upTo(writes []write, id uint64) []write {
	n, _ := slices.BinarySearchFunc(writes, id+1, func(w write, id uint64) int { return cmp.Compare(w.id, id) })
	return writes[:n]
}

func (o *outbox) land(l *landing) {
	landed, strict := upTo(o.waiting(), l.through), o.flight != nil && o.flight.strict
	if o.flight, o.last = nil, max(o.last, l.through); l.refusal.Code != "" {
		for _, w := range landed {
			w.refusal = l.refusal
			o.clashes = append(o.clashes, w)
		}
		o.writes = slices.Delete(o.writes, o.saved, o.saved+len(landed))
		return
	}
	version := l.version // the marker's op was the last
	for _, w := range slices.Backward(landed) {
		for i := range w.txn.Ops {
			version -= client.VersionsTaken(&w.txn.Ops[i])
		}
		o.recent = append(o.recent, savedAt{w.id, version, strict})
	}
	news := o.recent[len(o.recent)-len(landed):]
	o.saved += len(landed)
	for i := range o.waiting() {
		o.waiting()[i].resolve(news)
	}
	o.recent = o.recent[max(0, len(o.recent)-maxRecent):]
}

// versionAfter is the provisional version of the key of one of its ops.
func (w *write) versionAfter(op int) uint64 {
	version := provisional | w.id<<placeBits
	if checksKey(w.assumes, w.txn.Ops[op].Key) {
		version |= assumed
	}
	for i := range op {
		version += client.VersionsTaken(&w.txn.Ops[i])
	}
	return version
}

// resolve gives a write the real versions in place of the provisional ones of some saved writes. Any other stays, and fails.
func (w *write) resolve(saved []savedAt) {
	for _, checks := range [][]client.Check{w.txn.Checks, w.assumes} {
		for i, check := range checks {
			if check.Version == nil || *check.Version&provisional == 0 {
				continue
			}
			id, place := *check.Version&^(provisional|assumed)>>placeBits, *check.Version&(1<<placeBits-1)
			if j := slices.IndexFunc(saved, func(s savedAt) bool { return s.id == id }); j >= 0 && (saved[j].strict || *check.Version&assumed == 0) {
				checks[i].Version = new(saved[j].version + place)
			}
		}
	}
}

func checksKey(checks []client.Check, key string) bool {
	return slices.ContainsFunc(checks, func(check client.Check) bool { return check.Key == key })
}

// retire forgets the saved writes up to an id.
func (o *outbox) retire(id uint64) {
	n := len(upTo(o.writes[:o.saved], id))
	o.writes, o.saved = slices.Delete(o.writes, 0, n), o.saved-n
}

// lastSaved is 0 if none waits to be retired.
func (o *outbox) lastSaved() uint64 {
	if o.saved == 0 {
		return 0
	}
	return o.writes[o.saved-1].id
}
