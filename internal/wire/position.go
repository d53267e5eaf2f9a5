package wire

import (
	"sync/atomic"

	"github.com/lanternfield/ringcohort/internal/ring"
)

type placed struct {
	app, group ID
	at         ring.Position
}

// lastPlaced remembers a few positions, since a voter needs those of a transfer a dozen times. With thousands,
// fetching one from memory took as long as hashing it.
var lastPlaced [256]atomic.Pointer[placed]

// Position is where an app's key lies on the ring.
func (n Name) Position(app ID) ring.Position {
	slot := &lastPlaced[n.Group[0]]
	if p := slot.Load(); p != nil && p.group == n.Group && p.app == app {
		return p.at
	}
	var both [32]byte
	copy(both[copy(both[:], app[:]):], n.Group[:])
	at := ring.PositionOf(both[:])
	slot.Store(&placed{app, n.Group, at})
	return at
}
