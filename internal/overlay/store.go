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

// store keeps the table and the size estimate across restarts.
type store struct {
	*loop
	table    *table
	searcher *searcher
	upkeep   *upkeep
	size     *sizer
	nextSave time.Duration
	saved    wire.SavedSize
	// savedPeers are those of the table on the disk.
	savedPeers []*entry
}

func isWayBack(e *entry) bool { return e.livePublic() && !e.leaving }

// wouldBeLost reports whether a restart would need a peer that is not saved yet.
func (st *store) wouldBeLost() bool {
	return !slices.ContainsFunc(st.savedPeers, isWayBack) && slices.ContainsFunc(st.table.ring[1:], isWayBack)
}

func write(disk kv.Disk, key []byte, r wire.Record) {
	disk.Write([]kv.Change{{Key: key, Value: wire.Bytes(r)}})
}

// keep writes a record and has it synced: an idle peer may write nothing else for days.
func keep(disk kv.Disk, key []byte, r wire.Record) {
	write(disk, key, r)
	disk.AfterSync(func() {})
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
	markPrivate(disk, founders[me].Addr == "")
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
func (st *store) load() {
	for _, saved := range read[wire.SavedTable](st.cfg.Disk, tableKey).Peers {
		e := st.table.entryFor(saved.ID)
		if e == st.table.self {
			continue
		}
		e.addr, e.public = saved.Addr, saved.Addr != ""
		e.reach, e.leaving, e.rules = saved.Reach, saved.Leaving, saved.Rules
		e.state, e.wasUp = up, true
		if saved.Down {
			e.state = down
		}
		st.table.place(e, saved.Position)
	}
	st.greetSaved()
	st.table.unsaved = false

	size := read[wire.SavedSize](st.cfg.Disk, sizeKey)
	st.size.baseline, st.size.lowFor, st.saved = size.Baseline, time.Duration(size.LowForMillis)*time.Millisecond, size
	if size.Peers > 0 {
		st.size.restored = true
		st.size.estimate = Estimate{Peers: size.Peers, Confidence: doubtful, Known: true}
	}
}

// greetSaved calls the nearest first. Those with lower ids wait a little longer, so that two peers
// that start together seldom dial each other at the same moment.
func (st *store) greetSaved() {
	saved := st.table.closest(st.table.self.position, len(st.table.ring), (*entry).dialable)
	turn := func(e *entry) uint64 {
		if st.table.self.public && st.upkeep.yieldsTo(e) {
			return st.table.self.position.Distance(e.position)
		}
		return st.table.self.position.Distance(e.position) / 2
	}
	slices.SortStableFunc(saved, func(a, b *entry) int { return cmp.Compare(turn(a), turn(b)) })
	for _, e := range saved {
		st.upkeep.greet(e)
		st.upkeep.ration.startingUntil = st.now() + startingLasts
	}
}

func (st *store) save(now time.Duration) {
	s := st.size
	size := wire.SavedSize{Peers: s.estimate.Peers, Baseline: s.baseline, LowForMillis: s.lowFor.Milliseconds()}
	if math.Abs(size.Peers-st.saved.Peers) > saveSizeChange*st.saved.Peers ||
		(s.lowFor-time.Duration(st.saved.LowForMillis)*time.Millisecond).Abs() > saveLowEvery {
		st.saved = size
		keep(st.cfg.Disk, sizeKey, &st.saved)
	}
	if !st.table.unsaved || now < st.nextSave && !st.wouldBeLost() {
		return
	}
	st.table.unsaved, st.nextSave, st.savedPeers = false, now+saveEvery, st.savedPeers[:0]
	if !st.searcher.neighbours.settled {
		st.nextSave = now + saveWhileJoining
	}
	var saved wire.SavedTable
	for _, e := range st.table.ring[1:] {
		if e.ties != 0 && (e.wasUp || e.state == unheard) && e.public == (e.provenAddr() != "") && len(saved.Peers) < maxEntries {
			saved.Peers = append(saved.Peers, wire.Acquaintance{
				ID: e.id, Position: e.position, Addr: e.provenAddr(),
				Reach: e.reach, Leaving: e.leaving, Rules: e.rules, Down: e.state == down,
			})
			st.savedPeers = append(st.savedPeers, e)
		}
	}
	keep(st.cfg.Disk, tableKey, &saved)
}
