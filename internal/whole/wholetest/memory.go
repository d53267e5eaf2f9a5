// Package wholetest gives the fronts' tests something to run on: a real ring, or a map for those that
// must control what happens between two transactions.
package wholetest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// PageItems is small, so that short lists take several pages.
const PageItems = 150

// Memory runs transactions on a map. Its zero value is empty. It stores expiries, but nothing lapses.
type Memory struct {
	// Line may delay or fail each Do. Calls of it overlap, as requests do.
	Line func(ringcohort.Txn) error
	// Before runs next, and may fail the Do too. It and BeforeScan run one at a time, so they can share plain variables, and must not wait.
	Before     func(ringcohort.Txn) error
	BeforeScan func()

	hooks    sync.Mutex
	mu       sync.Mutex
	keys     map[string]ringcohort.Result
	serial   uint64
	deleted  map[string]uint64 // serials
	erasures ringcohort.Erasures
}

// Do runs Line, Before and Apply.
func (m *Memory) Do(_ context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	if m.Line != nil {
		if err := m.Line(txn); err != nil {
			return ringcohort.Reply{}, err
		}
	}
	if err := m.before(txn); err != nil {
		return ringcohort.Reply{}, err
	}
	return m.Apply(txn)
}

func (m *Memory) before(txn ringcohort.Txn) error {
	m.hooks.Lock()
	defer m.hooks.Unlock()
	if m.Before == nil {
		return nil
	}
	return m.Before(txn)
}

// Apply runs a transaction in full or not at all. It has no bounds.
func (m *Memory) Apply(txn ringcohort.Txn) (reply ringcohort.Reply, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	failed := txnjson.Errorf("check_failed", "a check failed")
	for _, c := range txn.Checks {
		if r := m.keys[c.Key]; c.Version != nil && *c.Version != r.Version || c.Exists != nil && *c.Exists != r.Found ||
			c.AbsentSince != nil && (r.Found || m.deleted[c.Key] > *c.AbsentSince) {
			return reply, failed
		}
	}
	touched := map[string]ringcohort.Result{}
	for _, op := range txn.Ops {
		r, seen := touched[op.Key]
		if !seen {
			r = m.keys[op.Key]
		}
		if op.Unedited != 0 && op.Unedited != m.keys[op.Key].Mark || op.Kind != ringcohort.OpGet && !m.write(&r, op) {
			return ringcohort.Reply{}, failed
		}
		touched[op.Key] = r
		if op.Mark && !r.Found {
			r.Mark = m.serial
		}
		reply.Results = append(reply.Results, page(r, op))
	}
	if len(touched) > 128 {
		return ringcohort.Reply{}, txnjson.Errorf("too_large", "too many keys")
	}
	if m.keys == nil {
		m.keys, m.deleted = map[string]ringcohort.Result{}, map[string]uint64{}
	}
	for key, r := range touched {
		if m.keys[key].Found && !r.Found {
			m.deleted[key] = m.serial
		}
	}
	maps.Copy(m.keys, touched)
	return reply, nil
}

func (m *Memory) write(r *ringcohort.Result, op ringcohort.Op) bool {
	m.serial = max(m.serial, 1) + 1 // as on a ring, no item has the id 1
	before := *r
	retimes := op.Kind == ringcohort.OpExpire || op.Kind == ringcohort.OpPersist
	if (retimes || op.Kind == ringcohort.OpTrim) && !r.Found {
		return true
	}
	if !op.KeepTTL && (retimes || !r.Found || op.Kind == ringcohort.OpPut) {
		if r.ExpiresAt = op.ExpiresAt; op.TTL != 0 {
			r.ExpiresAt = time.Now().Add(op.TTL)
		}
	}
	r.Found, r.Version = true, m.serial
	switch op.Kind {
	case ringcohort.OpDelete:
		*r = ringcohort.Result{}
		m.erasures.Keys++
		return true
	case ringcohort.OpPut:
		r.Kind, r.Value = ringcohort.KindValue, op.Value
	case ringcohort.OpAdd:
		r.Kind, r.Number = ringcohort.KindCounter, r.Number+op.Amount
		if (r.Number < before.Number) != (op.Amount < 0) {
			return false
		}
	case ringcohort.OpAppend:
		r.Kind, r.Number, r.Items = ringcohort.KindList, r.Number+1, append(slices.Clip(r.Items), ringcohort.Item{ID: m.serial, Value: op.Value})
	case ringcohort.OpRemove:
		m.erasures.Items++
		r.Number, r.Items = r.Number-1, slices.DeleteFunc(slices.Clone(r.Items), func(i ringcohort.Item) bool { return i.ID == op.Item })
	case ringcohort.OpReplace:
		m.erasures.Items++
		at := slices.IndexFunc(r.Items, func(i ringcohort.Item) bool { return i.ID == op.Item })
		if at < 0 {
			return false
		}
		r.Items = slices.Clone(r.Items)
		r.Items[at].Value = op.Value
	case ringcohort.OpTrim:
		if r.Kind != ringcohort.KindList {
			return false
		}
		m.erasures.Items++
		r.Items = after(r.Items, op.Item)
		if op.Keep > 0 {
			r.Items = r.Items[max(0, len(r.Items)-op.Keep):]
		}
		r.Number = int64(len(r.Items))
	}
	if r.Kind == ringcohort.KindList && (op.Kind != ringcohort.OpAppend || !before.Found) {
		r.Mark = m.serial
	}
	return !before.Found || before.Kind == r.Kind
}

func after(items []ringcohort.Item, id uint64) []ringcohort.Item {
	return slices.DeleteFunc(slices.Clone(items), func(i ringcohort.Item) bool { return i.ID <= id })
}

func page(r ringcohort.Result, op ringcohort.Op) ringcohort.Result {
	rest := after(r.Items, op.Item)
	r.Items = rest[:min(len(rest), op.Limit, PageItems)]
	if op.Last > 0 {
		rest = rest[:len(rest)-len(after(rest, op.Before-1))]
		r.Items = rest[len(rest)-min(len(rest), op.Last, PageItems):]
	}
	r.More = len(r.Items) < len(rest)
	return r
}

// Scan runs BeforeScan, and names all the keys in one page. Each needs a get, as a list does on a ring, so Before runs between any two.
func (m *Memory) Scan(context.Context, string, int) (ringcohort.Page, error) {
	m.hooks.Lock()
	if m.BeforeScan != nil {
		m.BeforeScan()
	}
	m.hooks.Unlock()
	var page ringcohort.Page
	for key, r := range m.Keys() {
		r.More = true
		page.Entries = append(page.Entries, ringcohort.Entry{Key: key, Result: r})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	page.Erasures = m.erasures
	page.Erasures.Counted = true
	return page, nil
}

// Names is Scan, whatever the group.
func (m *Memory) Names(ctx context.Context, _, cursor string, limit int) (ringcohort.Page, error) {
	return m.Scan(ctx, cursor, limit)
}

// Keys gives the keys that exist.
func (m *Memory) Keys() map[string]ringcohort.Result {
	m.mu.Lock()
	defer m.mu.Unlock()
	keys := maps.Clone(m.keys)
	maps.DeleteFunc(keys, func(_ string, r ringcohort.Result) bool { return !r.Found })
	return keys
}
