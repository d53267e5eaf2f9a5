package redis

import (
	"math"
	"slices"

	"github.com/lanternfield/ringcohort"
)

func rpush(d *draft, args []string) any {
	c := d.cell(args[0])
	if c.isString() {
		return wrongType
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
	return thenNumber(ops...)
}

func llen(d *draft, args []string) any {
	if d.cell(args[0]).isString() {
		return wrongType
	}
	return d.cell(args[0]).now.Number
}

func lrange(d *draft, args []string) any {
	c := d.cell(args[0])
	start, validStart := integer(args[1])
	stop, validStop := integer(args[2])
	switch {
	case !validStart || !validStop:
		return notAnInteger
	case c.isString():
		return wrongType
	}
	length := c.now.Number
	if start < 0 {
		start = max(0, start+length)
	}
	if stop < 0 {
		stop += length
	}
	stop = min(stop, length-1)
	values := []any{}
	if start > stop {
		return values
	}
	items, err := d.items(c, stop+1)
	if err != nil {
		return err
	}
	for i, item := range items {
		if start <= int64(i) && int64(i) <= stop {
			values = append(values, string(item.Value))
		}
	}
	return values
}

func lrem(d *draft, args []string) any {
	c := d.cell(args[0])
	count, valid := integer(args[1])
	switch {
	case !valid:
		return notAnInteger
	case c.isString():
		return wrongType
	}
	items, err := d.items(c, math.MaxInt64)
	if err != nil {
		return err
	}
	var doomed []int
	for i, item := range items {
		if string(item.Value) == args[2] {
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
	c.touched = true
	if fresh := index - len(c.now.Items); fresh >= 0 {
		c.pushed = slices.Delete(c.pushed, fresh, fresh+1)
	} else {
		c.removed = append(c.removed, c.now.Items[index].ID)
		c.now.Items = slices.Delete(c.now.Items, index, index+1)
	}
	if c.now.Number--; c.now.Number == 0 { // Redis has no empty lists
		c.replace(ringcohort.Result{})
	}
}
