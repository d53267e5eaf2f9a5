package courier

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxContacts  = 16384
	maxAddrBytes = 300
	// downFor is how long a broken link makes a peer a second choice.
	downFor = 5 * time.Second
)

// contact is a member of a verified cohort, or a peer that has answered a lookup.
type contact struct {
	wire.Hint
	position          ring.Position
	heardAt, failedAt time.Duration
	heard, failed     bool
	// working is whether the peer has spoken since it last kept us waiting. No hint may then
	// change its address.
	working bool
	// other is an address that was suggested meanwhile. It is tried once the peer stops working.
	other string
}

func (c *contact) hear(now time.Duration) {
	c.heardAt, c.heard, c.failed, c.working = now, true, false, true
}

func (c *contact) fail(now time.Duration) {
	c.failedAt, c.failed = now, true
	c.doubt()
}

// doubt notes that the peer has kept us waiting.
func (c *contact) doubt() {
	if c.other != "" {
		c.Addr, c.other = c.other, ""
	}
	c.working = false
}

func (c *contact) down(now time.Duration) bool { return c.failed && now-c.failedAt < downFor }

// suggest takes an unproved address, and reports whether it is a new one.
func (c *contact) suggest(addr string) bool {
	if addr == c.Addr {
		c.other = ""
	}
	if addr == "" || addr == c.Addr || len(addr) > maxAddrBytes {
		return false
	}
	if c.working && c.Addr != "" {
		c.other = addr
		return false
	}
	c.Addr, c.failed = addr, false
	return true
}

// book remembers where peers listen, and how they have answered.
type book struct {
	contacts *simplelru.LRU[wire.Key, *contact]
	owner    func(wire.Key) host.Addr
}

func newBook(owner func(wire.Key) host.Addr) *book {
	contacts, _ := simplelru.NewLRU[wire.Key, *contact](maxContacts, nil) // fails only for a size below 1
	return &book{contacts: contacts, owner: owner}
}

func (b *book) find(id wire.Key) *contact {
	peer, _ := b.contacts.Get(id)
	return peer
}

func (b *book) entry(id wire.Key, position ring.Position) *contact {
	peer := b.find(id)
	if peer == nil {
		peer = &contact{Hint: wire.Hint{ID: id}, position: position}
		b.contacts.Add(id, peer)
	}
	return peer
}

func (b *book) addr(id wire.Key) host.Addr {
	peer := b.find(id)
	if b.owner != nil {
		if known := b.owner(id); known.Dial != "" && (peer == nil || peer.Addr == "" || !peer.failed) {
			return known
		}
	}
	if peer == nil {
		return host.Addr{ID: id}
	}
	return host.Addr{ID: id, Dial: peer.Addr}
}

// nearest lists up to n peers that answered when last asked, nearest to p first.
func (b *book) nearest(p ring.Position, n int) []wire.Hint {
	var best []*contact
	for _, peer := range b.contacts.Values() {
		if peer.working && peer.Addr != "" {
			i, _ := slices.BinarySearchFunc(best, peer, func(x, y *contact) int { return p.Compare(x.position, y.position) })
			best = slices.Insert(best, i, peer)
			best = best[:min(n, len(best))]
		}
	}
	hints := make([]wire.Hint, len(best))
	for i, peer := range best {
		hints[i] = peer.Hint
	}
	return hints
}

// sample draws up to n addresses, however old.
func (b *book) sample(h host.Host, n int) (hints []wire.Hint) {
	all := b.contacts.Values()
	for range min(n, len(all)) {
		if peer := all[h.Rand().IntN(len(all))]; peer.Addr != "" {
			hints = append(hints, peer.Hint)
		}
	}
	return hints
}
