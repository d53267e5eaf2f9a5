package txn

import "github.com/lanternfield/ringcohort/internal/wire"

// A new arc counts its apps' overhead from 0. It will give back its parent's intents and pins when they end,
// so its first block charges them. Memos are forgiven: half the quota might not bear them, and then no loan could be taken.

// chargeBequest must come before the recount's first slice.
func (b *block) chargeBequest() {
	if len(b.recount.Cursor) > 0 || b.Arc.Depth == 0 {
		return
	}
	afresh := func(app wire.ID) bool { return b.usageOf(app).overhead.Depth != b.Arc.Depth } // not so after rules 4
	eachPins(b.layer.Layer, b.Arc, func(app wire.ID) {
		if all := b.pinsOf(app); afresh(app) {
			b.usageOf(app).overhead.Bytes += int64(all.stored) + all.keptBytes()
			b.usageOf(app).record.dirty = true
		}
	})
	seen, start := map[wire.Hash]bool{}, b.layer.work
	Intents(&b.layer, b.Arc, nil, func(body wire.Hash, request func() wire.Signed) bool {
		if entry := (wire.Entry{Step: wire.StepVote, Signed: request()}); !seen[body] && afresh(entry.Signed.Txns[0].App) {
			seen[body] = true
			b.partOf(&entry, &entry.Signed.Txns[0], nil, &wire.Result{Ticket: wire.Ticket{Body: body}}).inheritIntent()
		}
		return !b.cutShort(start)
	})
}

// inheritIntent charges the app what liftIntent will give back. Members' counts outlive a split.
func (p *part) inheritIntent() {
	u := p.usageOf(p.txn.App)
	for i := range p.memos {
		key := intentKey(p.memos[i].at, p.txn.Deadline, p.body)
		u.overhead.Bytes += int64(storedBytes(key, p.layer.Get(key)))
	}
	u.overhead.Bytes, u.record.dirty = u.overhead.Bytes+int64(len(p.cells)*lockBytes), true
	if voted, _ := p.memos[0].vote(); voted.Yes() {
		p.reserveRoom(+1)
	}
}
