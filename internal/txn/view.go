package txn

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Resolution is one transaction of an admitted StepResolve entry.
type Resolution struct {
	Entry *wire.Entry
	Txn   *wire.Txn
}

// View answers queries from one committed state, and lets gets see past the intents that have been
// decided. The certified votes are the decision, and the resolving block only records it, so such
// a get returns exactly what it would after that block.
type View struct {
	State kv.Reader
	At    Context
	// Find gives an attempt's resolution, if one is known.
	Find func(body wire.Hash) (Resolution, bool)
	// Unnamed lets answers lack the hash of their query, for a caller that works it out anyway.
	Unnamed bool
	// Used has the attempts whose resolutions the answers rest on.
	Used []wire.Hash
	// Read counts the bytes that the answers have read from the store.
	Read int
	// InWay is the key whose intent stopped the last query, if that was a scan.
	InWay *wire.Name
	// Overdue has the keys that stopped queries because they must lapse first, by At.Clocks.
	Overdue Overdue
	// Lapsing is the one that stopped a listing. It may be set again for that listing's next try.
	Lapsing []byte
	// ahead is the state with those applied. It is never stored.
	ahead *block
	// counter and key are reused from one query to the next.
	counter readCounter
	key     []byte
}

// Answer runs a query. It is not ok while an intent is in the way, or if the query is malformed.
func (v *View) Answer(q *wire.Query) (wire.Answer, bool) {
	defer Blame(v.At.Arc)
	v.InWay = nil
	if answer, ok, refused := v.refusal(q); refused {
		return answer, ok
	}
	answer, ok := v.answerFrom(v.State, q)
	if ok || slices.ContainsFunc(q.Ops, waitsForBlock) || validateQuery(v.At.Arc, q) != nil || v.meetsInserts(q) {
		return answer, ok
	}
	if v.ahead == nil {
		v.ahead = &block{Context: v.At, layer: meter{Layer: kv.NewLayer(readCounter{v.State, &v.Read})}}
	}
	bodies, resolutions := v.resolutionsFor(q)
	// Resolutions that would not fit one block wait for their blocks.
	for i := 0; i < len(resolutions) && !v.ahead.overworked(); i++ {
		r := resolutions[i]
		p := v.ahead.partOf(r.Entry, r.Txn, nil, &wire.Result{Ticket: wire.Ticket{Body: bodies[i]}})
		if IsProvisional(r.Txn) && p.heard.yes && !p.heard.vouched { // this arc's own yes may yet be taken back
			break
		}
		p.step(nil)
		v.Used = append(v.Used, bodies[i])
	}
	return v.answerFrom(v.ahead.layer.Layer, q)
}

// waitsForBlock picks the ops whose answers rest on more than their own key. In ahead, a listing would
// depend on which gets had come before, and a mark would count deletions that others can yet overtake.
func waitsForBlock(op wire.Op) bool { return op.Kind != wire.OpGet || wantsMark(&op) }

// resolutionsFor has one for each intent in a query's way, or else none at all.
func (v *View) resolutionsFor(q *wire.Query) (bodies []wire.Hash, resolutions []Resolution) {
	end := v.Read + 2*replyBytes // more than any answer holds
	for i := range q.Ops {
		op := &q.Ops[i]
		c := cell{key: headKey(readPosition(q.App, op), q.App, op.Name)}
		if v.Read > end {
			return nil, nil
		}
		c.load(v.ahead.layer.Layer)
		for _, lock := range c.head.Locks {
			if !conflicts(wire.ModeRead, lock.Mode) || slices.Contains(bodies, lock.Body) {
				continue
			}
			r, known := v.Find(lock.Body)
			if !known {
				return nil, nil
			}
			bodies, resolutions = append(bodies, lock.Body), append(resolutions, r)
		}
	}
	return bodies, resolutions
}
