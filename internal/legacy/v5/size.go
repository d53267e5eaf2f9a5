package v5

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
		size += 125 + len(r.Value) + 106*len(r.Keys) // a block lists only loans, which have no labels or values
		for _, item := range r.Items {
			size += 15 + len(item.Value)
		}
	}
	return size
}

func txnSize(t *wire.Txn) int {
	size := 108 + 87*len(t.Checks)
	for _, op := range t.Ops {
		size += 113 + len(op.Label) + len(op.Value)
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
	size := 483 + 69*len(signed.Bodies)
	if device := signed.Grant.Device; device != nil {
		size += 217 + 37*len(device.Groups)
	}
	return size
}
