package overlay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	saveEvery        = 30 * time.Second
	saveWhileJoining = 2 * time.Second
	saveLowEvery     = 5 * time.Minute
	saveSizeChange   = 0.02
)

var (
	offerKey = []byte("oo")
	sizeKey  = []byte("os")
	tableKey = []byte("ot")
)

func write(disk kv.Disk, key []byte, r wire.Record) {
	disk.Write([]kv.Change{{Key: key, Value: wire.Bytes(r)}})
}

// keep writes a record and has it synced: an idle peer may write nothing else for days.
func (o *Overlay) keep(key []byte, r wire.Record) {
	write(o.cfg.Disk, key, r)
	o.cfg.Disk.AfterSync(func() {})
}

// read gives the zero record for one that is absent or damaged: all of it can be learned again.
func read[R any, P interface {
	*R
	wire.Record
}](disk kv.Disk, key []byte) (record R) {
	if wire.Parse(disk.Get(key), P(&record)) != nil {
		return *new(R)
	}
	return record
}

// Seed stores a founder's first tables, offer and size estimate. It does nothing for a peer that
// is not a founder.
func Seed(disk kv.Disk, self wire.Key, founding *wire.Founding) {
	founders := founding.Founders
	n, me := len(founders), 0
	for me < n && founders[me].Card.Key != self {
		me++
	}
	if me == n {
		return
	}
	position := func(i int) ring.Position { return identity.Position(&founders[i].Card) }
	var chosen []int
	for i := 1; i <= min(neighboursPerSide, n/2); i++ {
		chosen = append(chosen, (me+i)%n, (me-i+n)%n)
	}
	if n > len(chosen)+1 {
		near := span{first: position(chosen[len(chosen)-1]), last: position(chosen[len(chosen)-2])}
		for s := range slots(position(me), founders[me].Addr != "", levelsAround(near)) {
			if near.contains(s.target) {
				continue
			}
			if i, ok := foundingFinger(founders, s); ok && i != me {
				chosen = append(chosen, i)
			}
		}
	}
	slices.Sort(chosen)
	var saved wire.SavedTable
	for _, i := range slices.Compact(chosen) {
		f := &founders[i]
		saved.Peers = append(saved.Peers, wire.Acquaintance{
			ID: f.Card.Key, Position: position(i), Addr: f.Addr, Reach: cmp.Or(f.Reach, 1), Rules: lineage.Rules,
		})
	}
	write(disk, tableKey, &saved)
	write(disk, offerKey, &wire.SavedOffer{Reach: cmp.Or(founders[me].Reach, 1)})
	write(disk, sizeKey, &wire.SavedSize{Peers: float64(n), Baseline: float64(n)})
}

// foundingFinger finds the public founder that best fills a slot.
func foundingFinger(founders []wire.Founder, s slot) (best int, ok bool) {
	n := len(founders)
	after, _ := slices.BinarySearchFunc(founders, s.target, func(f wire.Founder, p ring.Position) int {
		return cmp.Compare(identity.Position(&f.Card), p)
	})
	within := s.step / 2
	for _, side := range sides {
		for k := range min(n, neighboursPerSide) {
			i := (after + min(side, 0) + side*k + n) % n
			if founders[i].Addr == "" {
				continue
			}
			if distance := s.target.Distance(identity.Position(&founders[i].Card)); distance <= within {
				best, ok, within = i, true, distance
			}
			break
		}
	}
	return best, ok
}

// load takes the saved peers to be as they were, and has each one checked.
func (o *Overlay) load() {
	o.publish(read[wire.SavedOffer](o.cfg.Disk, offerKey))
	for _, saved := range read[wire.SavedTable](o.cfg.Disk, tableKey).Peers {
		e := o.entryFor(saved.ID)
		if e == o.self {
			continue
		}
		e.addr, e.public = saved.Addr, saved.Addr != ""
		e.reach, e.leaving, e.rules = saved.Reach, saved.Leaving, saved.Rules
		e.state, e.wasUp = up, true
		if saved.Down {
			e.state = down
		}
		o.place(e, saved.Position)
	}
	o.greetSaved()
	o.unsaved = false

	size := read[wire.SavedSize](o.cfg.Disk, sizeKey)
	o.size = sizer{baseline: size.Baseline, lowFor: time.Duration(size.LowForMillis) * time.Millisecond, saved: size}
	if size.Peers > 0 {
		o.size.restored = true
		o.size.estimate = Estimate{Peers: size.Peers, Confidence: doubtful, Known: true}
	}
}

// greetSaved calls the nearest first. Those with lower ids wait a little longer, so that two peers
// that start together seldom dial each other at the same moment.
func (o *Overlay) greetSaved() {
	saved := o.closest(o.self.position, len(o.ring), (*entry).dialable)
	turn := func(e *entry) uint64 {
		if o.self.public && o.yieldsTo(e) {
			return o.self.position.Distance(e.position)
		}
		return o.self.position.Distance(e.position) / 2
	}
	slices.SortStableFunc(saved, func(a, b *entry) int { return cmp.Compare(turn(a), turn(b)) })
	for _, e := range saved {
		o.greet(e)
		o.ration.startingUntil = o.now() + startingLasts
	}
}

func (o *Overlay) save(now time.Duration) {
	s := &o.size
	size := wire.SavedSize{Peers: s.estimate.Peers, Baseline: s.baseline, LowForMillis: s.lowFor.Milliseconds()}
	if math.Abs(size.Peers-s.saved.Peers) > saveSizeChange*s.saved.Peers ||
		(s.lowFor-time.Duration(s.saved.LowForMillis)*time.Millisecond).Abs() > saveLowEvery {
		s.saved = size
		o.keep(sizeKey, &s.saved)
	}
	if !o.unsaved || now < o.nextSave {
		return
	}
	o.unsaved, o.nextSave = false, now+saveEvery
	if !o.surveyor.settled {
		o.nextSave = now + saveWhileJoining
	}
	var saved wire.SavedTable
	for _, e := range o.ring[1:] {
		if e.ties != 0 && (e.wasUp || e.state == unheard) && e.public == e.dialable() && len(saved.Peers) < maxEntries {
			saved.Peers = append(saved.Peers, wire.Acquaintance{
				ID: e.id, Position: e.position, Addr: e.addr,
				Reach: e.reach, Leaving: e.leaving, Rules: e.rules, Down: e.state == down,
			})
		}
	}
	o.keep(tableKey, &saved)
}
