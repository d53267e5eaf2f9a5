package v7

import "github.com/lanternfield/ringcohort/internal/wire"

// These rules charge room by what Msgsize gave for the records of their day. That grows when a record
// gains a field, even one that is left out while empty, so the sizes are fixed here.

func resultSize(r *wire.Result) int {
	size := 184 + len(r.Detail) + opResultsSize(r.Ops)
	if r.Hot != nil {
		size += 8
	}
	return size
}

func opResultsSize(results []wire.OpResult) int {
	size := 5
	for _, r := range results {
		size += 125 + len(r.Value) + 106*len(r.Keys) + optionalSize(r.Expires != 0, r.Pending != 0) // a block lists only loans, which have no labels, values or expiries
		for _, item := range r.Items {
			size += 15 + len(item.Value)
		}
	}
	return size
}

func txnSize(t *wire.Txn) int {
	size := 108 + 87*len(t.Checks)
	if t.Acting != nil {
		size += 55
	}
	for _, op := range t.Ops {
		size += 113 + len(op.Label) + len(op.Value) + optionalSize(op.TTL != 0, op.Until != 0, op.Newest != 0, op.Awaits != 0)
		for _, bound := range []*int64{op.Min, op.Max} {
			if bound != nil {
				size += 8
			}
		}
	}
	return size
}

// headerSize is that of an entry without its transactions and evidence.
func headerSize(signed *wire.Signed) int {
	size := 483 + 69*len(signed.Bodies) + optionalSize(signed.Grant.Quota != 0)
	if device := signed.Grant.Device; device != nil {
		size += 217 + 37*len(device.Groups) + optionalSize(device.Member != 0)
	}
	return size
}

// optionalSize is that of a record's last numbers, up to the last one that is set.
func optionalSize(set ...bool) (size int) {
	for i := range set {
		if set[i] {
			size = 9 * (i + 1)
		}
	}
	return size
}
