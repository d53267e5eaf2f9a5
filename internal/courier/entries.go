package courier

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A file for a large ring names public peers all round it, and a client begins at some that lie near its key. So no
// peer meets much of one app's devices, and each is asked about only a few arcs, whose proofs and links it has at hand.

const (
	// EntryArcs is how many arcs a ring has before its files name entries. In a smaller one, any peer has every arc at hand.
	EntryArcs = 16
	// EntryPlaces is how many arcs, at most, an app's entries are drawn from.
	EntryPlaces = 256
	// AppEntries are in an app's file, and each file that is made from it draws DeviceEntries, or LinkEntries for an invitation.
	AppEntries    = 1024
	DeviceEntries = 128
	LinkEntries   = 32

	// A client draws from those within nearArcs, and at least from one part in nearParts of the ring, so that a hot key has many.
	nearArcs  = 8
	nearParts = 32

	// An entry is written as the top of its position, its key, and its address.
	placeBytes = 4
	headBytes  = placeBytes + len(wire.Key{})
	// entryAddrBytes has room for any IPv6 address, and for most names.
	entryAddrBytes = 64
)

// Entry is a public peer, and about where it lies. Nothing in it is trusted.
type Entry struct {
	wire.Hint
	Position ring.Position
}

// Entries are in the ring's order.
type Entries []Entry

// EntriesOf sorts some peers. An address is one holder's word, so those that would spoil or swell a file are left out.
func EntriesOf(peers []Entry) Entries {
	peers = slices.DeleteFunc(peers, func(e Entry) bool {
		return len(e.Addr) > entryAddrBytes || strings.ContainsFunc(e.Addr, func(r rune) bool { return r <= ' ' || r > '~' })
	})
	slices.SortStableFunc(peers, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	return peers
}

// Draw thins them evenly to n, by the lot of the key whose file they are for.
func (all Entries) Draw(holder wire.Key, n int) Entries {
	if len(all) <= n {
		return slices.Clone(all)
	}
	random, drawn := rand.New(rand.NewChaCha8(holder)), make(Entries, n)
	for i := range drawn {
		first, end := i*len(all)/n, (i+1)*len(all)/n
		drawn[i] = all[first+random.IntN(end-first)]
	}
	return drawn
}

// Near draws one for each path of a lookup in an arc, and far others from anywhere. The same lot gives the same.
// None of the near ones lies in the arc itself: its voters may be busy, or may hide the checkpoint that retired them.
func (all Entries) Near(arc ring.Arc, at ring.Position, lot uint64) (near, far []wire.Hint) {
	if len(all) == 0 {
		return nil, nil
	}
	random := rand.New(rand.NewPCG(lot, uint64(arc.Start)))
	middle, _ := slices.BinarySearchFunc(all, at, func(e Entry, at ring.Position) int { return cmp.Compare(e.Position, at) })
	width := max(paths+1, len(all)/nearParts, len(all)*nearArcs>>arc.Depth)
	for step := 0; step < len(all) && len(near) < width; step++ {
		offset := step / 2
		if step%2 == 1 {
			offset = len(all) - 1 - offset
		}
		if e := all[(middle+offset)%len(all)]; !arc.Contains(e.Position) || arc.Share() >= 1.0/nearArcs {
			near = append(near, e.Hint)
		}
	}
	random.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	for range maxHints {
		far = append(far, all[random.IntN(len(all))].Hint)
	}
	return near[:min(len(near), paths)], far
}

// MarshalText gives half the bytes of a list of objects.
func (all Entries) MarshalText() (text []byte, err error) {
	for i, e := range all {
		if i > 0 {
			text = append(text, ' ')
		}
		head := append(binary.BigEndian.AppendUint32(nil, uint32(e.Position>>32)), e.ID[:]...)
		text = append(append(base64.RawURLEncoding.AppendEncode(text, head), '@'), e.Addr...)
	}
	return text, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (all *Entries) UnmarshalText(text []byte) error {
	var peers []Entry
	for word := range strings.FieldsSeq(string(text)) {
		packed, addr, _ := strings.Cut(word, "@")
		head, err := base64.RawURLEncoding.DecodeString(packed)
		if err != nil || len(head) != headBytes || addr == "" {
			return errors.New(`its "entries" are damaged: remove them, or use a new copy of the file`)
		}
		peers = append(peers, Entry{wire.Hint{ID: wire.Key(head[placeBytes:]), Addr: addr}, ring.Position(binary.BigEndian.Uint32(head)) << 32})
	}
	*all = EntriesOf(peers)
	return nil
}
