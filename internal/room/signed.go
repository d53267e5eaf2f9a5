package room

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Blocks whose entries apps have signed may pass an arc's room, since an honest arc goes on until more than
// f voters lack room, and may need this one. But a captured arc that has an app's key can forge its quota.
// So they too have an end, far enough on that an honest arc has replaced the peer by then, or is full.

const (
	// leastLeeway is as much as can be uncommitted, so that no one burst uses up a small budget's.
	leastLeeway = 32 << 20
	// An arc is weighed again once blocks have written a leeway's worth, and a rewriteShare-th of its size.
	rewriteShare = 4
)

// passedKey keeps the leeway that has been used, or each restart would give more.
var passedKey = []byte("p/passed")

func (m *Meter) setPassed(bytes uint64) {
	if bytes != m.passed {
		m.passed = bytes
		m.Disk.Write([]kv.Change{{Key: passedKey, Value: binary.AppendUvarint(nil, bytes)}})
	}
}

func (m *Meter) leeway() uint64 { return max(m.Budget()/graceShare, leastLeeway) }

// Bears reports whether the peer may keep a block that it has run. One that says that the arc is full has a
// further leeway, for the records of deletes. One that adds nothing always passes.
func (m *Meter) Bears(arc ring.Arc, full bool, block *kv.Layer) bool {
	if m == nil || m.passed == 0 || block.Len() == 0 {
		return true
	}
	leeway := m.leeway()
	if full {
		leeway += max(leeway, 2*leastLeeway)
	}
	return m.passed <= leeway || !m.Dispensable() || !m.outsize(arc) || block.Growth() <= 0
}

// outsize reports whether an arc is past its room, and its share by width too. Another's excess can leave it no room.
func (m *Meter) outsize(arc ring.Arc) bool {
	sizes, width := m.sizes(), 0.0
	for _, s := range sizes {
		width += s.Arc.Share()
	}
	return m.excess(arc, 0) > 0 && float64(sumWithin(sizes, arc))*width > float64(m.Budget())*arc.Share()
}

// Commits counts a block that is about to be applied. Finding what a block adds takes a read for each change, so
// that is done only past the room. Until then the cohort's word stands, and is checked as more is written.
func (m *Meter) Commits(arc ring.Arc, block *kv.Layer) {
	if m == nil || arc.Depth == 0 || block.Len() == 0 {
		return
	}
	a := m.accountOf(arc)
	if m.excess(arc, 0) > 0 {
		m.setPassed(uint64(max(int64(m.passed)+int64(block.Growth()), 0)))
	}
	enough := max(m.leeway(), a.Bytes/rewriteShare)
	if !a.weighed {
		enough = m.leeway() * graceShare / doubtShare
	}
	if a.written += uint64(block.Bytes()); a.written > enough {
		a.due = true
		m.Review()
	}
}
