package wan

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
)

// path is one direction between two nodes.
type path struct {
	netmodel.Path
	// blocked is in order of From.
	blocked []Span
}

func (p *path) flight() time.Duration { return p.Flight(netmodel.Unseeded) }

// passes draws the fate of a packet that leaves at a time. Nothing is lost by chance in the
// warm-up, or loading a ring's data would take as long as it took its owners.
func (p *path) passes(left time.Duration) bool {
	return p.opens(left) == left && (left < 0 || !p.Loses(left, netmodel.Unseeded))
}

// opens is the first moment, from at on, that no cut is in the way.
func (p *path) opens(at time.Duration) time.Duration {
	for _, span := range p.blocked {
		if span.From <= at && at < span.To {
			at = span.To
		}
	}
	return at
}
