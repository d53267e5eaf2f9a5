package txn

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// checkRoom checks what run did against the limits on growth. Pending intents are not counted,
// so they may carry a group or an app somewhat past its limit.
func (p *part) checkRoom() failure {
	var total int64
	for i := range p.cells {
		c := &p.cells[i]
		if total += c.growth(); c.growth() > 0 && p.groupAfter(c) > MaxGroupBytes {
			return failure{wire.VerdictTooLarge, "a group or list holds at most 256 MiB: trim it, or spread its keys over several groups"}
		}
	}
	return p.roomFor(total)
}

// roomFor checks that the arc, and the app's quota in it, can take so many more bytes.
func (p *part) roomFor(growth int64) failure {
	switch quota := p.entry.Signed.Grant.Card.QuotaBytes; {
	case growth <= 0:
	case p.Full:
		return failure{wire.VerdictFull, "the arc's holders have no room: delete something, or add capacity"}
	case quota > 0 && uint64(max(0, p.usageOf(p.txn.App).total()+growth)) > quota:
		return failure{wire.VerdictFull, "the app has used its quota in this arc: delete something, or ask the stewards for more"}
	}
	return failure{}
}

// alone reports whether a key is a group of its own, which needs no separate count.
func (c *cell) alone() bool { return c.name.Key == c.name.Group || c.name.Key == wire.ID{} }

func (p *part) groupKey(c *cell) []byte { return spaceGroup.key(c.at, p.txn.App, c.name.Group) }

func decodeCount(value []byte) int64 {
	count, _ := binary.Varint(value) // an absent count is 0
	return count
}

// groupAfter is the size that a key's group would have once the transaction is applied.
func (p *part) groupAfter(c *cell) int64 {
	if c.alone() {
		return sizeOf(&c.head)
	}
	bytes := decodeCount(p.layer.Get(p.groupKey(c)))
	for i := range p.cells {
		if p.cells[i].name.Group == c.name.Group {
			bytes += p.cells[i].growth()
		}
	}
	return bytes
}

// charge counts what run did against the groups and the app.
func (p *part) charge() {
	for i := range p.cells {
		c := &p.cells[i]
		growth := c.growth()
		if growth == 0 {
			continue
		}
		p.chargeApp(p.txn.App, c.at, growth)
		if c.alone() {
			continue
		}
		key := p.groupKey(c)
		old := p.layer.Get(key)
		var value []byte
		if bytes := decodeCount(old) + growth; bytes != 0 {
			value = binary.AppendVarint(nil, bytes)
		}
		p.set(key, storedBytes(key, old), value)
	}
}

func (b *block) chargeApp(app wire.ID, at ring.Position, growth int64) {
	u := b.usageOf(app)
	u.bytes[halfOf(b.Arc, at)] += growth
	u.dirty = true
}

// usage is an app's bytes in each half of the arc, so that a split leaves each half its count.
// That count is then shared evenly between the new halves, which makes it an estimate after a
// second split.
type usage struct {
	keys   [2][]byte
	stored [2]int
	bytes  [2]int64
	dirty  bool
}

func (u *usage) total() int64 { return u.bytes[0] + u.bytes[1] }

func (b *block) usageOf(app wire.ID) *usage {
	if u := b.usageByApp[app]; u != nil {
		return u
	}
	u := &usage{}
	for i, half := range b.Arc.Halves() {
		u.keys[i] = spaceUsage.key(half.Start, app)
		value := b.layer.Get(u.keys[i])
		var stored wire.Usage
		decode(value, &stored)
		u.stored[i] = storedBytes(u.keys[i], value)
		if i == 0 && stored.Depth < half.Depth {
			u.bytes[1] = stored.Bytes / 2
			stored.Bytes -= u.bytes[1]
		}
		u.bytes[i] += stored.Bytes
	}
	if b.usageByApp == nil {
		b.usageByApp = map[wire.ID]*usage{}
	}
	b.usageByApp[app], b.usages = u, append(b.usages, u)
	return u
}

func (b *block) saveUsages() {
	for _, u := range b.usages {
		for i := 0; u.dirty && i < 2; i++ {
			var value []byte
			if u.bytes[i] != 0 {
				value = b.encode(&wire.Usage{Depth: b.Arc.Depth + 1, Bytes: u.bytes[i]})
			}
			b.set(u.keys[i], u.stored[i], value)
		}
	}
}
