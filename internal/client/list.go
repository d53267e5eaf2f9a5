package client

import "fmt"

// ReadOn adds pages to a list until it has want items, or all that it had when its first page was
// read. It reports whether they are all of that instant, as they are if the list has only been appended to.
func ReadOn(list *Result, want int64, next func(after uint64) (Result, error)) (steady bool, err error) {
	steady = true
	for list.More && len(list.Items) > 0 && int64(len(list.Items)) < want {
		page, err := next(list.lastID())
		if err != nil {
			return false, err
		}
		steady = list.extend(page) && steady
	}
	return steady, nil
}

// AllPages gets a whole list at one instant. It cuts the pages by an earlier reading, which need not have been of one.
func AllPages(key string, earlier Result) Txn {
	const pageBytes = 1 << 20 // half of what one may hold, since items may have grown
	get := Op{Kind: OpGet, Key: key, Limit: MaxPageItems}
	ops, items, bytes := []Op{get}, 0, 0
	for i, item := range earlier.Items {
		if items, bytes = items+1, bytes+len(item.Value); items == MaxPageItems || bytes >= pageBytes || i == len(earlier.Items)-1 {
			ops[len(ops)-1].Limit, get.Item = items, item.ID
			ops, items, bytes = append(ops, get), 0, 0
		}
	}
	return Txn{Ops: ops}
}

// JoinPages makes one result of the reply to AllPages, and reports whether that has every item.
func JoinPages(reply Reply) (list Result, whole bool) {
	if len(reply.Results) == 0 {
		return list, false
	}
	list = reply.Results[0]
	for _, page := range reply.Results[1:] {
		for _, item := range page.Items {
			if item.ID > list.lastID() {
				list.Items = append(list.Items, item)
			}
		}
	}
	list.More = false
	return list, !list.Kind.HasItems() || int64(len(list.Items)) == list.Number
}

// extend adds those of a later page's items that the list had, and reports whether it has only grown since.
func (r *Result) extend(page Result) (steady bool) {
	lacking := r.Number - int64(len(r.Items))
	r.Items = append(r.Items, page.Items[:max(0, min(lacking, int64(len(page.Items))))]...)
	r.More = page.More && len(page.Items) > 0 && int64(len(r.Items)) < r.Number
	return OnlyGrew(*r, page)
}

// lastID is 0 if there is no result, or it has no items.
func (r *Result) lastID() uint64 {
	if r == nil || len(r.Items) == 0 {
		return 0
	}
	return r.Items[len(r.Items)-1].ID
}

// OnlyGrew reports whether a list has only been appended to between two gets, and capped no further than the later one's cursor.
func OnlyGrew(first, later Result) bool {
	return later.Version == first.Version || later.Found && first.Mark != 0 && later.Mark == first.Mark
}

// tailProblem ends a sentence about the op, or is empty.
func (op *Op) tailProblem() string {
	tail := op.Last != 0 || op.Before != 0
	switch {
	case tail && op.Kind != OpGet:
		return "takes no last or before"
	case tail && (op.Last < 1 || op.Last > MaxPageItems):
		return "needs a last from 1 to 1,000"
	case tail && (op.Item != 0 || op.Limit != 0):
		return "reads from the end, with last, or from the start, with after and limit, but not both"
	case op.Keep != 0 && op.Kind != OpAppend && op.Kind != OpTrim:
		return "takes no keep"
	case op.Keep < 0:
		return "must keep at least 1 item"
	case op.Keep != 0 && op.Item != 0:
		return "takes an item's id or keep, but not both"
	}
	return ""
}

// UnreadableItem is why the first such item of a result cannot be unsealed, or nil.
func UnreadableItem(r Result) error {
	for _, item := range r.Items {
		if item.Unreadable != nil {
			return unreadableAt{fmt.Errorf("item %d: %w", item.ID, item.Unreadable), r.Version}
		}
	}
	return nil
}
