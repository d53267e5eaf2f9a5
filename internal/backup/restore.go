package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/whole"
)

func (m Import) restore(ctx context.Context, key string, want ringcohort.Result, onlyExisting bool) (fate, error) {
	first := whole.Page(key, 0)
	first.Mark = true
	have, err := whole.One(ctx, m.Client, first)
	if err == nil {
		_, err = whole.Extend(ctx, m.Client, key, &have, have.Number)
	}
	version, unreadable := client.UnreadableVersion(cmp.Or(err, client.UnreadableItem(have)))
	if unreadable {
		have = ringcohort.Result{Found: true, Version: version}
	} else if err != nil {
		return kept, err
	}
	fate, steps := m.plan(key, want, have, onlyExisting)
	checks := []ringcohort.Check{asRead(key, have)}
	for i, ops := range steps {
		// A get would do for the version, but holders would remember what it read, at the quota's expense.
		reply, err := m.Client.Do(ctx, ringcohort.Txn{Checks: checks, Ops: ops})
		if i > 0 && !want.ExpiresAt.IsZero() && errors.Is(err, ringcohort.ErrCheckFailed) {
			if version, err := m.versionOf(ctx, first); err == nil && version == 0 {
				return expired, nil
			}
		}
		if err != nil {
			return kept, err
		}
		checks = []ringcohort.Check{{Key: key, Version: &reply.Results[len(ops)-1].Version}}
	}
	return fate, nil
}

// plan gives the transactions that are left to turn what a key has into what is wanted. An unreadable key has no Kind.
func (m Import) plan(key string, want, have ringcohort.Result, onlyExisting bool) (fate, [][]ringcohort.Op) {
	steps := stepsOf(key, want)
	steps[0][0].ExpiresAt = want.ExpiresAt
	done := m.stepsDone(steps, have, want)
	switch differs := done == 0 && have.Found; {
	case done == len(steps):
		return unchanged, nil
	case onlyExisting && !differs:
		return absent, nil
	case differs && !m.Overwrite && !m.Replace:
		return kept, nil
	case differs:
		steps[0] = slices.Insert(steps[0], 0, ringcohort.Op{Kind: ringcohort.OpDelete, Key: key})
	}
	return written, steps[done:]
}

// stepsOf is the transactions that write a key.
func stepsOf(key string, want ringcohort.Result) (steps [][]ringcohort.Op) {
	switch want.Kind {
	case ringcohort.KindValue:
		return [][]ringcohort.Op{{client.WrittenBy(want.Author, ringcohort.Op{Kind: ringcohort.OpPut, Key: key, Value: want.Value})}}
	case ringcohort.KindCounter:
		return [][]ringcohort.Op{{{Kind: ringcohort.OpAdd, Key: key, Amount: want.Number}}}
	}
	add := ringcohort.OpAppend
	if want.Kind == ringcohort.KindCollection {
		add = ringcohort.OpInsert
	}
	if len(want.Items) == 0 { // only an item creates the key
		return [][]ringcohort.Op{{{Kind: add, Key: key}, {Kind: ringcohort.OpTrim, Key: key, Item: math.MaxUint64}}}
	}
	size := 0
	for _, item := range want.Items {
		if size += len(item.Value); len(steps) == 0 || size > batchBytes || len(steps[len(steps)-1]) == batchItems {
			steps, size = append(steps, nil), len(item.Value)
		}
		steps[len(steps)-1] = append(steps[len(steps)-1], client.WrittenBy(item.Author, ringcohort.Op{Kind: add, Key: key, Value: item.Value}))
	}
	for i := range steps[1:] {
		steps[i] = append(steps[i], slices.Repeat([]ringcohort.Op{{Kind: ringcohort.OpTrim, Key: key, Item: 1}}, unfinishedMark)...)
	}
	return steps
}

// stepsDone is how many steps would have left exactly what the ring has, or 0.
func (m Import) stepsDone(steps [][]ringcohort.Op, have, want ringcohort.Result) int {
	if have.Kind != want.Kind || !have.ExpiresAt.Equal(want.ExpiresAt) || m.owner != nil && !sameAuthors(have, want) {
		return 0
	}
	if !want.Kind.HasItems() {
		if bytes.Equal(have.Value, want.Value) && (want.Kind == ringcohort.KindValue || have.Number == want.Number) {
			return 1
		}
		return 0
	}
	hasFirst := func(count int) bool {
		return slices.EqualFunc(have.Items, want.Items[:count], func(a, b ringcohort.Item) bool { return bytes.Equal(a.Value, b.Value) })
	}
	if hasFirst(len(want.Items)) {
		return len(steps)
	}
	count := 0
	for i, step := range steps[:len(steps)-1] {
		items := len(step) - unfinishedMark
		if count += items; hasFirst(count) && endsWithStep(have, items) {
			return i + 1
		}
	}
	return 0
}

// endsWithStep reports whether a list's last write had the form of a step of so many items. A transaction's ops have consecutive ids.
func endsWithStep(list ringcohort.Result, items int) bool {
	step := list.Items[len(list.Items)-items:]
	return list.Version == step[items-1].ID+unfinishedMark && list.Version == step[0].ID+uint64(items+unfinishedMark-1)
}
