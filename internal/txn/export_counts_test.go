package txn

import (
	"fmt"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Counts gives an arc's running counts by name, and the same worked out from its records. Both are nil during a recount.
func Counts(state kv.Reader, at Context) (running, worked map[string]int64) {
	b := &block{Context: at, layer: meter{Layer: kv.NewLayer(state)}}
	if decode(state.Get(recountKey(at.Arc)), &b.recount.Recount); !b.recount.over() {
		return nil, nil
	}
	running, worked = map[string]int64{}, map[string]int64{}
	each := func(s space, visit func(key, value []byte)) {
		state.Scan(s.in(at.Arc), func(key, value []byte) bool {
			visit(key, value)
			return true
		})
	}
	count := func(kind string, of []byte, has, adds int64) {
		name := fmt.Sprintf("%s %x", kind, of)
		running[name], worked[name] = has, worked[name]+adds
	}
	keys := func(app wire.ID, bytes int64) { count("keys", app[:], b.usageOf(app).keyBytes(), bytes) }
	reserved := func(app wire.ID, bytes int64) { count("reserved", app[:], b.usageOf(app).overhead.Reserved, bytes) }
	spent := func(near []byte, owed bill) {
		if owed.author != 0 {
			count("spent", spendingKey(near, owed.author), b.spendingOf(near, owed.author).Stored, owed.bytes)
		}
	}
	each(spaceUsage, func(key, _ []byte) { keys(idOf(key, 0), 0) })
	each(spaceOverhead, func(key, _ []byte) { reserved(idOf(key, 0), 0) })
	each(spaceGroup, func(key, value []byte) {
		switch id := idOf(key, 1); {
		case len(key) != prefixBytes+2*idBytes:
		case hasRecordMark(id):
			spent(key, bill{author: wire.ShortIDOf(id[8:])})
		default:
			count("group", key, decodeCount(value), 0)
		}
	})
	each(spaceHead, func(key, value []byte) {
		c := cell{name: nameOf(key), key: key, head: *decodeHead(value)}
		keys(idOf(key, 0), sizeOf(&c.head))
		if spent(key, billOfHead(&c.head)); !c.alone() {
			count("group", b.groupSizeKey(key), decodeCount(state.Get(b.groupSizeKey(key))), sizeOf(&c.head))
		}
	})
	each(spaceItem, func(key, value []byte) { spent(key, billOfItem(key, value)) })
	each(spaceMemo, func(key, value []byte) { keys(idOf(key, 0), rentOf(decodeMemo(value), storedBytes(key, value))) })
	each(spaceLoan, func(key, value []byte) {
		if app := idOf(key, 0); isLoanKey(key) {
			keys(app, sizeOf(decodeHead(value)))
			count("lent", app[:], b.loanCount(b.lentKey(app)), lentBy(decodeHead(value)))
		}
	})
	seen := map[wire.Hash]bool{}
	Intents(state, at.Arc, nil, func(body wire.Hash, request func() wire.Signed) bool {
		if entry := (wire.Entry{Step: wire.StepVote, Signed: request()}); !seen[body] {
			seen[body] = true
			p := b.partOf(&entry, &entry.Signed.Txns[0], nil, &wire.Result{Ticket: wire.Ticket{Body: body}})
			for j, op := range p.txn.Ops {
				if voted, _ := p.memos[0].vote(); voted.Yes() && p.opCells[j] >= 0 && op.Kind != wire.OpGet {
					reserved(p.txn.App, KeyFootprint(len(op.Label))+ItemFootprint(len(op.Value)))
				}
			}
			for i := 0; p.txn.Acting.ByMember() && i < len(p.memos); i++ {
				spent(p.memos[i].key, bill{p.txn.Acting.Member, p.memos[i].Charged})
			}
		}
		return true
	})
	return running, worked
}
