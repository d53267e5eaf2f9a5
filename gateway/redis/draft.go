package redis

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort"
	core "github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

// draft is a transaction being worked out: what was read, and what is to be written.
type draft struct {
	ctx     context.Context
	client  whole.Doer
	scripts *scripts
	cells   map[string]*cell
	order   []*cell
	// now is the one time at which all its commands run.
	now time.Time
	// marks is whether load asks for a mark with each absent key.
	marks bool
	// brief is whether load leaves values and items out. It cannot ask for marks too.
	brief bool
	// alone is whether the draft is of one command, with nothing watched.
	alone bool
	// contended is whether an earlier draft of it lost to another write.
	contended bool
}

// cell is one key of a draft.
type cell struct {
	key    string
	read   bool
	stored ringcohort.Result
	// now is the key as the commands so far have left it. A list's Number is its length, and its
	// Items are those of the stored items that have been read and not removed.
	now ringcohort.Result
	// expiry is that of now, and retimed whether a command has changed it.
	expiry   expiry
	retimed  bool
	replaced bool // what is stored no longer counts
	// touched is set once something has been taken away, even if the draft itself had made it. A WATCH must see that too.
	touched bool
	removed []uint64
	pushed  []ringcohort.Item
	// emptiedBy has the ids of a list whose items were all removed, and which is deleted in place of that.
	emptiedBy []uint64
	// dropped is how many of now's oldest stored items have been trimmed, whether or not its Items have them.
	dropped int64
	// tail is the newest stored items, newest first. load reads wantsTail of them.
	tail      []ringcohort.Item
	wantsTail int
	// unedited, if set, is a list's Mark, and stands in for its version: appends do not matter.
	unedited uint64
	// probe, if set, stands in for the version of a key that is deleted: it fails unless the key is still of its kind.
	probe *ringcohort.Op
	// mayGo is whether the probe also holds for a key that has gone.
	mayGo bool
}

func (s *Server) newDraft(ctx context.Context) *draft {
	return &draft{ctx: ctx, client: s.client, scripts: s.scripts, cells: map[string]*cell{}, now: time.Now()}
}

func (d *draft) cell(key string) *cell {
	if d.cells[key] == nil {
		d.cells[key] = &cell{key: key}
		d.order = append(d.order, d.cells[key])
	}
	return d.cells[key]
}

// load reads keys at one instant, with only the first item of each list, and the tail that is wanted.
func (d *draft) load(keys []string) error {
	var txn ringcohort.Txn
	var tails []ringcohort.Op
	asked := map[string]bool{}
	for _, key := range keys {
		if c := d.cell(key); !c.read && !asked[key] {
			asked[key] = true
			op := peek(key)
			op.Mark = d.marks
			txn.Ops = append(txn.Ops, op)
			if c.wantsTail == wholeList {
				tails = append(tails, whole.Page(key, 0))
			} else if c.wantsTail > 0 {
				tails = append(tails, ringcohort.Op{Kind: ringcohort.OpGet, Key: key, Last: c.wantsTail})
			}
		}
	}
	if len(txn.Ops) == 0 {
		return nil
	}
	ops := slices.Concat(txn.Ops, tails)
	withTails := ringcohort.Txn{Ops: ops}
	if d.brief {
		withTails = core.Brief(withTails)
	}
	reply, err := d.client.Do(d.ctx, withTails)
	if len(tails) > 0 && errors.Is(err, ringcohort.ErrTooLarge) {
		reply, err = d.client.Do(d.ctx, txn)
	}
	d.now = time.Now()
	for i, result := range reply.Results {
		c := d.cell(ops[i].Key)
		if ops[i].Last > 0 {
			c.extendTail(result.Items)
			continue
		}
		c.read, c.stored = true, result
		if countsAsKey(result) == 1 {
			c.now, c.expiry = result, expiry{at: result.ExpiresAt}
		}
	}
	return err
}

// loadMarks reads each key's version, or its mark if it is absent. They need not be of one instant.
func (d *draft) loadMarks(keys []string) error {
	d.brief = true
	if err := d.load(keys); err != nil {
		return err
	}
	for _, c := range d.order {
		c.read = c.stored.Found
	}
	d.brief, d.marks = false, true
	return d.load(keys)
}

// loadWithKinds is load, with more keys that are only to be overwritten. Of those only the kinds matter.
func (d *draft) loadWithKinds(keys, overwritten []string) error {
	err := d.load(slices.Concat(keys, overwritten))
	if len(overwritten) > 0 && len(d.cells) <= ringcohort.MaxTxnKeys && errors.Is(err, ringcohort.ErrTooLarge) {
		err = d.load(keys)
		for i := 0; i < len(overwritten) && err == nil; i++ {
			err = d.load(overwritten[i : i+1])
		}
	}
	for _, key := range overwritten {
		c := d.cell(key)
		if kind, has := kindProbes[c.stored.Kind]; has && d.contended && !slices.Contains(keys, key) {
			c.probe, c.mayGo = &ringcohort.Op{Kind: kind, Key: key}, true
		}
	}
	return err
}

// kindProbes has an op that a key of each kind takes, and a collection does not.
var kindProbes = map[ringcohort.Kind]ringcohort.OpKind{
	"": ringcohort.OpPut, ringcohort.KindValue: ringcohort.OpPut, ringcohort.KindCounter: ringcohort.OpAdd, ringcohort.KindList: ringcohort.OpAppend,
}

func peek(key string) ringcohort.Op { return ringcohort.Op{Kind: ringcohort.OpGet, Key: key, Limit: 1} }

// items returns a list's first want items at least, or all of them.
func (d *draft) items(c *cell, want int64) ([]ringcohort.Item, error) {
	// Nothing is removed until all has been read, so while there is more, now differs only in its length.
	list := c.now
	list.Number = c.stored.Number
	steady, err := whole.Extend(d.ctx, d.client, c.key, &list, min(want, c.now.Number)+c.dropped)
	c.now.Items, c.now.More = list.Items, list.More
	switch {
	case err != nil:
		return nil, err
	case !steady || int64(len(list.Items)) < c.dropped+min(want, c.storedLeft()):
		return nil, errListChanged
	case c.now.More:
		return slices.Clip(c.now.Items[c.dropped:]), nil
	}
	return slices.Concat(c.now.Items[c.dropped:], c.pushed), nil
}

var errListChanged = txnjson.Errorf("check_failed", "the list kept changing while it was being read")

// commit writes the draft if all that it read still stands, and the other checks hold. With none,
// a draft that only read is done already: all of its keys were at those versions when load ran.
func (d *draft) commit(checks []ringcohort.Check) error {
	txn := ringcohort.Txn{Checks: slices.Clone(checks)}
	for _, c := range d.order {
		if c.probe != nil && c.replaced {
			if txn.Ops = append(txn.Ops, *c.probe); !c.mayGo {
				txn.Checks = append(txn.Checks, ringcohort.Check{Key: c.key, Exists: new(true)})
			}
		} else if c.read && c.unedited == 0 {
			txn.Checks = append(txn.Checks, ringcohort.Check{Key: c.key, Version: &c.stored.Version})
		}
		txn.Ops = append(txn.Ops, c.writes()...)
	}
	if len(txn.Ops) == 0 && len(checks) == 0 {
		return nil
	}
	if len(txn.Ops) == 0 {
		txn.Checks = checks
	}
	_, err := d.client.Do(d.ctx, txn)
	if errors.Is(err, ringcohort.ErrInvalid) && slices.ContainsFunc(d.order, func(c *cell) bool { return c.probe != nil }) {
		return txnjson.Errorf("check_failed", "a key has changed its type")
	}
	if errors.Is(err, ringcohort.ErrDenied) && d.keepEmptiedLists() {
		return d.commit(checks)
	}
	return err
}

// keepEmptiedLists is for a member who may remove its own items, but not delete their list.
func (d *draft) keepEmptiedLists() (changed bool) {
	for _, c := range d.order {
		if len(c.emptiedBy) > 0 && (!c.now.Found || c.stored.ExpiresAt.IsZero()) {
			c.replaced, c.removed, c.emptiedBy, changed = false, c.emptiedBy, nil, true
		}
	}
	return changed
}

// probeOf is an op that holds for as long as Redis would count a stored key, or nil if there is none.
func probeOf(key string, stored ringcohort.Result) *ringcohort.Op {
	switch {
	case stored.Kind == ringcohort.KindValue:
		return &ringcohort.Op{Kind: ringcohort.OpPut, Key: key}
	case stored.Kind == ringcohort.KindCounter:
		return &ringcohort.Op{Kind: ringcohort.OpAdd, Key: key}
	case stored.Kind == ringcohort.KindCollection:
		return &ringcohort.Op{Kind: ringcohort.OpInsert, Key: key}
	case stored.Mark != 0 && len(stored.Items) > 0:
		return &ringcohort.Op{Kind: ringcohort.OpRemove, Key: key, Item: stored.Items[0].ID, Unedited: stored.Mark}
	}
	return nil
}

func (c *cell) replace(with ringcohort.Result) {
	c.touched, c.emptiedBy = c.touched || c.now.Found, nil
	c.now, c.replaced, c.removed, c.pushed, c.dropped, c.expiry = with, true, nil, nil, 0, expiry{}
}

func (c *cell) writes() (ops []ringcohort.Op) {
	switch {
	case !c.touched:
	case !c.stored.Found && !c.now.Found:
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpDelete, Key: c.key}, ringcohort.Op{Kind: ringcohort.OpPut, Key: c.key})
	case !c.replaced && len(c.removed)+len(c.pushed) == 0 && c.dropped == 0:
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpTrim, Key: c.key, Item: 1}) // below every item's id
	}
	if c.replaced {
		// Redis lets a write change a key's type; the ring asks for a delete first.
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpDelete, Key: c.key})
		switch c.now.Kind {
		case ringcohort.KindValue:
			ops = append(ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: c.key, Value: c.now.Value})
		case ringcohort.KindCounter:
			ops = append(ops, ringcohort.Op{Kind: ringcohort.OpAdd, Key: c.key, Amount: c.now.Number})
		}
	}
	for _, id := range c.removed {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpRemove, Key: c.key, Item: id, Unedited: c.unedited})
	}
	switch {
	case c.dropped == 0:
	case c.storedLeft() == 0:
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpTrim, Key: c.key, Item: c.stored.Version})
	default:
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpTrim, Key: c.key, Keep: int(c.storedLeft())})
	}
	for _, item := range c.pushed {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpAppend, Key: c.key, Value: item.Value})
	}
	return c.withExpiry(ops)
}

// withExpiry gives a new key its expiry in the op that creates it, which saves a step.
func (c *cell) withExpiry(ops []ringcohort.Op) []ringcohort.Op {
	switch {
	case !c.now.Found:
	case c.replaced:
		ops[1].TTL, ops[1].ExpiresAt = c.expiry.ttl, c.expiry.at // after the delete
	case c.retimed:
		ops = append(ops, c.expiry.op(c.key))
	}
	return ops
}

// noList and noString report whether the key is of another type. A collection is neither.
func (c *cell) noList() bool   { return c.now.Found && c.now.Kind != ringcohort.KindList }
func (c *cell) noString() bool { return c.now.Kind.HasItems() }

// isCollection is for a SET, which replaces any type that Redis has, but must not erase a history.
func (c *cell) isCollection() bool { return c.now.Kind == ringcohort.KindCollection }

// text is the key as a Redis string, or nil if it is not one.
func (c *cell) text() any {
	switch c.now.Kind {
	case ringcohort.KindValue:
		return string(c.now.Value)
	case ringcohort.KindCounter:
		return strconv.FormatInt(c.now.Number, 10)
	}
	return nil
}
