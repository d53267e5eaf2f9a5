package handoff

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	minPatience = 2 * time.Second
	maxPatience = time.Minute
	// slowLinkRate is the bytes a second below which an untried holder is taken to be stalling.
	slowLinkRate = 256 << 10
	// lieStrikes is what a false piece costs when no digest can have collided.
	lieStrikes = 8
)

// reputation is how a voter has served this copy.
type reputation struct {
	// fetches are those under way.
	fetches int
	// growth is how far its window is above the least.
	growth       score
	strikes      int
	shunnedUntil time.Duration
	// latency is how long its last good piece took, and lastPiece when that came.
	latency, lastPiece time.Duration
	gone               bool
	// trickles is as in its last good piece. It then has one fetch at a time, which waits behind its other receivers'.
	trickles bool
	// reported is when it last answered a question.
	reported time.Duration
}

// strike shuns a holder for a time that doubles. None is shunned for good, since bit rot, a slow
// link or a collision of digests can make an honest one look bad.
func (r *reputation) strike(now time.Duration, strikes int) {
	r.strikes = min(r.strikes+strikes, lieStrikes)
	r.shunnedUntil, r.growth = now+time.Second<<r.strikes, 0
}

func (r *reputation) credit(latency time.Duration) {
	r.strikes, r.shunnedUntil, r.latency = max(r.strikes-1, 0), 0, latency
}

func (r *reputation) patience(bytes uint64) time.Duration {
	if r.trickles {
		return maxPatience
	}
	return min(max(minPatience+timeFor(bytes, slowLinkRate), 3*r.latency), maxPatience)
}

func (r *reputation) windowIsFull() bool {
	return r.fetches >= minHolderFetches+int(r.growth) || r.trickles && r.fetches > 0
}

func (v *voter) serves() bool { return !v.gone && v.says(wire.HoldingNow) }

func (k *Copy) offers(v *voter, f *fetch) bool {
	return v.serves() && (f.bucket != nil || v.vouchesFor(k.vouch))
}

// pickHolder returns the seat best placed to take a fetch, or -1.
func (k *Copy) pickHolder(f *fetch) int {
	best, now, first := -1, k.host.Elapsed(), k.host.Rand().IntN(len(k.voters))
	// Relayed bytes cross two uplinks, so they are taken only while no holder with a link of its own serves well,
	// or when a seat waits for the copy and those are all busy, though this peer's line has room.
	lineFull := k.fits < int64(len(k.fetches))
	direct := (!k.urgent() || lineFull) && k.count(func(v *voter) bool { return !v.relayed && v.strikes == 0 && k.offers(v, f) }) > 0
	for i := range k.voters {
		seat := (first + i) % len(k.voters)
		v := &k.voters[seat]
		if !k.offers(v, f) || direct && v.relayed || now < v.shunnedUntil || v.windowIsFull() {
			continue
		}
		if best < 0 || k.drawback(v) < k.drawback(&k.voters[best]) {
			best = seat
		}
	}
	return best
}

func (k *Copy) drawback(v *voter) int {
	drawback := v.fetches + maxHolderFetches*v.strikes
	if v.relayed {
		drawback += maxHolderFetches
	}
	if k.copier.config.Peers.Down(v.ID) {
		drawback += maxHolderFetches
	}
	return drawback
}
