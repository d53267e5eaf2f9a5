package redis

import (
	"math"
	"slices"

	"github.com/lanternfield/ringcohort"
	core "github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/whole"
)

func rpush(d *draft, args []string) any {
	c := d.cell(args[0])
	if c.noList() {
		return wrongType
	}
	if !c.now.Found && !c.stored.ExpiresAt.IsZero() { // that may be an empty list's
		c.replace(ringcohort.Result{})
	}
	for _, value := range args[1:] {
		c.pushed = append(c.pushed, ringcohort.Item{Value: []byte(value)})
		c.now.Number++
	}
	c.now.Found, c.now.Kind = true, ringcohort.KindList
	return c.now.Number
}

func rpushBlind(args []string) (ops []ringcohort.Op) {
	for _, value := range args[1:] {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpAppend, Key: args[0], Value: []byte(value)})
	}
	ops[0] = core.EmptyIsAbsent(ops[0])
	return thenNumber(ops...)
}

func llen(d *draft, args []string) any {
	if d.cell(args[0]).noList() {
		return wrongType
	}
	return d.cell(args[0]).now.Number
}

// indexes reads the start and stop of a range, as a stretch of the list that may be empty.
func (c *cell) indexes(args []string) (start, end int64, refusal failure) {
	start, validStart := integer(args[1])
	stop, validStop := integer(args[2])
	switch {
	case !validStart || !validStop:
		return 0, 0, notAnInteger
	case c.noList():
		return 0, 0, wrongType
	}
	length := c.now.Number
	if start < 0 {
		start = max(0, start+length)
	}
	if stop < 0 {
		stop += length
	}
	if stop = min(stop, length-1); start > stop {
		return 0, 0, ""
	}
	return start, stop + 1, ""
}

func lrange(d *draft, args []string) any {
	c := d.cell(args[0])
	start, end, refusal := c.indexes(args)
	if refusal != "" {
		return refusal
	}
	items, err := d.stretch(c, start, end)
	if err != nil {
		return err
	}
	values := make([]any, len(items))
	for i, item := range items {
		if item.Unreadable == nil {
			values[i] = string(item.Value)
		}
	}
	return values
}

// wholeList is a tail that is read from its start, which a cap would drop before a reader from the end got there.
const wholeList = math.MaxInt

func tailOfRange(args []string) int {
	start, _ := integer(args[1])
	if start == 0 && args[len(args)-1] == "-1" {
		return wholeList
	}
	return int(-max(min(start, 0), -ringcohort.MaxPageItems))
}

func lindex(d *draft, args []string) any {
	switch c := d.cell(args[0]); {
	case !c.now.Found:
		return nil
	case c.noList():
		return wrongType
	}
	reply := lrange(d, []string{args[0], args[1], args[1]})
	values, read := reply.([]any)
	switch {
	case !read:
		return reply
	case len(values) == 0:
		return nil
	}
	return values[0]
}

func ltrim(d *draft, args []string) any {
	c := d.cell(args[0])
	start, end, refusal := c.indexes(args)
	switch {
	case refusal != "":
		return refusal
	case !c.now.Found:
		return ok
	case start == end:
		c.replace(ringcohort.Result{})
		return ok
	case min(c.now.Number-end, end-start) >= ringcohort.MaxTxnSteps:
		return failure("TOO_LARGE LTRIM may drop any number of the oldest items, but 512 or more of the newest only if it keeps fewer")
	case c.now.Number-end >= ringcohort.MaxTxnSteps: // too many to remove, so write what stays
		items, err := d.stretch(c, start, end)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(items, func(item ringcohort.Item) bool { return item.Unreadable != nil }) {
			return failure("DENIED this LTRIM would rewrite an item that cannot be unsealed")
		}
		kept := c.expiry
		c.replace(ringcohort.Result{Found: true, Kind: ringcohort.KindList, Number: end - start})
		c.pushed, c.expiry = items, kept
		return ok
	case end < c.now.Number:
		if _, err := d.items(c, math.MaxInt64); err != nil {
			return err
		}
		for end < c.now.Number {
			c.remove(int(c.now.Number - 1))
		}
	}
	stored := min(start, c.storedLeft())
	c.touched, c.dropped, c.pushed, c.now.Number = true, c.dropped+stored, c.pushed[start-stored:], end-start
	return ok
}

func ltrimBlind(args []string) []ringcohort.Op {
	if start, valid := integer(args[1]); valid && start < 0 && args[2] == "-1" {
		return []ringcohort.Op{{Kind: ringcohort.OpTrim, Key: args[0], Keep: int(-max(start, -math.MaxInt32))}}
	}
	return nil
}

// storedLeft is how many of a list's items come before those that the draft has pushed.
func (c *cell) storedLeft() int64 { return c.now.Number - int64(len(c.pushed)) }

// stretch reads a list's items from one index up to another, beginning at whichever end is nearer.
func (d *draft) stretch(c *cell, start, end int64) ([]ringcohort.Item, error) {
	stored := c.storedLeft()
	switch {
	case start == end:
		return nil, nil
	case !c.now.More || start == 0 && int64(len(c.tail)) < stored || c.dropped+end <= stored-start-int64(len(c.tail)):
		items, err := d.items(c, end)
		if err != nil {
			return nil, err
		}
		return items[start:end], nil
	}
	for int64(len(c.tail)) < stored-start {
		older := ringcohort.Op{Kind: ringcohort.OpGet, Key: c.key, Before: c.stored.Version + 1}
		if older.Last = int(min(stored-start-int64(len(c.tail)), ringcohort.MaxPageItems)); len(c.tail) > 0 {
			older.Before = c.tail[len(c.tail)-1].ID
		}
		page, err := whole.One(d.ctx, d.client, older)
		if err != nil {
			return nil, err
		}
		if len(page.Items) == 0 || !whole.OnlyGrew(c.stored, page) {
			return nil, errListChanged
		}
		c.extendTail(page.Items)
	}
	items := slices.Clone(c.tail[stored-min(end, stored) : stored-min(start, stored)])
	slices.Reverse(items)
	return append(items, c.pushed[max(start-stored, 0):max(end-stored, 0)]...), nil
}

func (c *cell) extendTail(older []ringcohort.Item) {
	for _, item := range slices.Backward(older) {
		c.tail = append(c.tail, item)
	}
}

func lrem(d *draft, args []string) any {
	c := d.cell(args[0])
	count, valid := integer(args[1])
	switch {
	case !valid:
		return notAnInteger
	case c.noList():
		return wrongType
	}
	items, err := d.items(c, math.MaxInt64)
	if err != nil {
		return err
	}
	var doomed []int
	for i, item := range items {
		if item.Unreadable == nil && string(item.Value) == args[2] {
			doomed = append(doomed, i)
		}
	}
	if found := int64(len(doomed)); count > 0 {
		doomed = doomed[:min(count, found)]
	} else if count < 0 {
		doomed = doomed[max(0, found+count):]
	}
	for _, i := range slices.Backward(doomed) {
		c.remove(i)
	}
	if d.alone && count > 0 && int64(len(doomed)) == count && !c.replaced {
		c.unedited = c.stored.Mark // no later item would have been chosen
	}
	return int64(len(doomed))
}

// remove drops the item at an index of a list that has been read whole.
func (c *cell) remove(index int) {
	c.touched, index = true, index+int(c.dropped)
	if fresh := index - len(c.now.Items); fresh >= 0 {
		c.pushed = slices.Delete(c.pushed, fresh, fresh+1)
	} else {
		c.removed = append(c.removed, c.now.Items[index].ID)
		c.now.Items = slices.Delete(c.now.Items, index, index+1)
	}
	if c.now.Number--; c.now.Number == 0 { // Redis has no empty lists
		removed := c.removed
		if c.replace(ringcohort.Result{}); int64(len(removed)) == c.stored.Number {
			c.emptiedBy = removed
		}
	}
}
