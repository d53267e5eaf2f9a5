package host

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// LocalRate, in bytes a second, is the Pace of a peer whose fellows are all on its own machine or network.
// Nothing that it sends them crosses an uplink, and they share the one that there is, so none can relieve another.
const LocalRate = 125e6

// Line is what a host knows of its own network.
type Line interface {
	// LacksUDP reports whether all that it has lately sent had to take TCP.
	LacksUDP() bool
	// Backlog is how long the votes and blocks that wait for its uplink will take to leave. It leaves out TCP.
	Backlog() time.Duration
	// BacklogFor is how long what waits for one card or pass will take, since they take turns.
	BacklogFor(grant *wire.Grant) time.Duration
	// Pace is about how many bytes a second leave meanwhile.
	Pace() float64
	// Hope is the most that it may carry in a second. Until it has met a queue, that is more than any home line but fibre.
	Hope() float64
	// Queueing is how long its last packets waited in queues beyond it, such as its modem's.
	Queueing() time.Duration
	// Loss is the share of its last hundred or so packets that later ones overtook. It is only shown to people.
	Loss() float64
}
