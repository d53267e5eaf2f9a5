package txn

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func wantsChanges(op *wire.Op) bool {
	return op.Kind == wire.OpList && (op.Amount == wire.WantChanges || op.Amount == wire.WantChangedNames)
}

// touchesChanges is Touches for a page of changes. Entries move only with their heads.
func touchesChanges(layer *kv.Layer, group []byte) bool {
	return layer.Changed(changeLogKey(group)) || len(layer.KeysIn(kv.Prefixed(spaceHead.inGroup(group)))) > 0
}

// floorOf is the least height from which a group's log is whole. It is 0 if the group has no log, and no key that belongs in one.
func (v *View) floorOf(state kv.Reader, group []byte) uint64 {
	var log wire.ChangeLog
	if decode(state.Get(changeLogKey(group)), &log); log.Floor != 0 || state.Get(v.At.groupSizeKey(group)) == nil {
		return log.Floor
	}
	state.Scan(kv.Prefixed(spaceHead.inGroup(group)), func(key, head []byte) bool {
		c := cell{name: nameOf(key)}
		if c.isLogged() && decodeHead(head).Kind != wire.KindAbsent {
			log.Floor = 1 // its keys have not changed since earlier rules
		}
		return log.Floor == 0 && !IsRecord(c.name)
	})
	return log.Floor
}

// endOfLog is the height from which a group's log has nothing yet.
func (v *View) endOfLog(state kv.Reader, group []byte) uint64 {
	end := v.floorOf(state, group)
	for _, s := range []space{spaceChange, spaceTombstone} {
		within := s.logBefore(group, firstDue)
		within.Backward = true
		state.Scan(within, func(key, _ []byte) bool {
			_, height := placeOf(key)
			end = max(end, height+1)
			return false
		})
	}
	return end
}

// changes answers a listing that asks for them. See wire.WantChanges.
func (v *View) changes(state kv.Reader, app wire.ID, op *wire.Op) (result wire.OpResult, ok bool) {
	from := headKey(readPosition(app, op), app, op.Name)
	if floor := v.floorOf(state, from); op.Item == 0 || floor == 0 || op.Item < floor {
		listing := *op
		if op.Item != 0 {
			listing.Name.Key = wire.ID{}
		}
		result, ok = v.listKeys(state, app, &listing)
		result.Item, result.Version = 0, v.endOfLog(state, from)
		return result, ok
	}
	page := changePage{View: v, state: state, op: op, room: pageBytes, end: v.Read + scanBytes}
	page.result.Item, page.result.After = op.Item, op.Name
	entries := logFrom(state, from, op.Item, pageLimit(op)+1)
	for i := 0; i < len(entries) && !page.result.More; i++ {
		head, height := placeOf(entries[i].Key)
		page.result.More = i == pageLimit(op) || i > 0 && (page.room <= 0 || v.Read > page.end) || !page.take(head, entries[i])
		if !page.result.More {
			page.result.Item, page.result.After.Key = height, idOf(head, 2)
		} else if i == 0 {
			return result, false
		}
	}
	if !page.result.More {
		if page.result.After.Key != (wire.ID{}) {
			page.result.Item, page.result.After.Key = page.result.Item+1, wire.ID{}
		}
		if page.result.More = !page.takeUnlogged(from); page.result.More && len(entries) == 0 {
			return result, false
		}
		page.meetExpiries(from)
	}
	return page.result, !page.overdue
}

// logFrom gives the first entries and tombstones that follow a key's place at a height.
func logFrom(state kv.Reader, head []byte, height uint64, limit int) (entries []kv.Change) {
	for _, s := range []space{spaceTombstone, spaceChange} {
		within := kv.Range{Start: append(s.logged(head, min(height, firstDue-1)), 0), End: s.logBefore(head, firstDue).End}
		scanSome(state, within, limit, func(key, value []byte) bool {
			entries = append(entries, kv.Change{Key: key, Value: value})
			return true
		})
	}
	// A key that one block deleted and locked again has both in one place, and the tombstone says more.
	slices.SortStableFunc(entries, func(a, b kv.Change) int { return bytes.Compare(a.Key[2:], b.Key[2:]) })
	entries = slices.CompactFunc(entries, func(a, b kv.Change) bool { return bytes.Equal(a.Key[2:], b.Key[2:]) })
	return entries[:min(limit, len(entries))]
}

// changePage is a page of changes, as it is filled.
type changePage struct {
	*View
	state     kv.Reader
	op        *wire.Op
	result    wire.OpResult
	room, end int
	// overdue stops the whole page, since voters' clocks would not agree where to end it.
	overdue bool
}

// settled loads a key, and reports whether it is free of writers' locks. A page ends before one that is not.
func (p *changePage) settled(key []byte) (cell, bool) {
	c := cell{key: key, name: nameOf(key)}
	if c.load(p.state); changing(&c.head) {
		p.InWay = &c.name
		return c, false
	}
	p.overdue = p.waitsToLapse(p.state, key, &c.head, 1) || p.overdue
	return c, true
}

func (p *changePage) take(key []byte, entry kv.Change) bool {
	c, ok := p.settled(key)
	switch {
	case !ok:
	case c.head.Kind != wire.KindAbsent:
		p.add(listedOf(p.state, c.key, &c.head, p.op))
	case space(entry.Key[1]) == spaceTombstone:
		p.add(wire.Listed{Name: c.name, Label: entry.Value[8:]})
	}
	return ok
}

// takeUnlogged adds the key that has the group's own name, unless it is at the reader's version.
func (p *changePage) takeUnlogged(group []byte) bool {
	c, ok := p.settled(append(spaceHead.inGroup(group), p.op.Name.Group[:]...))
	if ok && c.head.Version != p.op.Awaits {
		p.add(listedOf(p.state, c.key, &c.head, p.op))
	}
	return ok
}

// meetExpiries has a last page wait for overdue keys that it does not name. Past the first RunSteps it goes by the
// group's order of expiries, which rules 6 lack. It leaves the rest to the arc's own search.
func (p *changePage) meetExpiries(group []byte) {
	if p.At.Clocks == (wire.Clocks{}) {
		return
	}
	end := p.Read + scanBytes // the page may have used up its own
	rest := scanSome(p.state, kv.Prefixed(spaceExpiry.inGroup(group)), RunSteps, func(key, value []byte) bool {
		if head := spaceHead.twin(key); decodeExpiry(value).due(p.At.Clocks) {
			p.overdue = p.waitsToLapse(p.state, head, decodeHead(p.state.Get(head)), RunSteps) || p.overdue
		}
		return !p.overdue && p.Read <= end
	})
	if rest == nil || p.overdue {
		return
	}
	if _, past := p.state.(pinned); !past && p.At.lacksDue(p.state) { // only blocks add to that order, and the arc may be idle
		p.overdue = true
		p.Overdue.add(string(rest), 1)
		return
	}
	scanSome(p.state, dueBy(group, p.At.Clocks.Slow), MaxOps, func(key, _ []byte) bool {
		head, _ := placeOf(key)
		p.overdue = p.waitsToLapse(p.state, head, decodeHead(p.state.Get(head)), 1) || p.overdue
		return p.Read <= end
	})
}

func (p *changePage) add(key wire.Listed) {
	p.result.Keys, p.room = append(p.result.Keys, key), p.room-len(key.Label)-len(key.Value)
}
