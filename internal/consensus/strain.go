package consensus

import "time"

// On a busy machine a coordinator's messages wait in the voter's own queue, and those of its
// neighbours are likely to be waiting too. Replacing the coordinator mends none of that. A voter
// tells by how late its own alarms ring, so a coordinator's slowness alone earns it nothing.

const (
	// maxLateness keeps one long pause from passing for a lasting load.
	maxLateness = time.Second
	// strainFactor covers the queues that one block passes through, and their spread.
	strainFactor = 8
	strainLife   = 10 * time.Second
)

// strain is how late this peer has been running.
type strain struct{ mean, at time.Duration }

func (s *strain) note(late, now time.Duration) {
	if now-s.at > strainLife {
		s.mean = 0
	}
	s.mean, s.at = s.mean+(min(late, maxLateness)-s.mean)/8, now
}

// excuse is the extra time that a coordinator gets on that account.
func (r *Replica) excuse() time.Duration {
	if s := &r.terms.strain; r.Host.Elapsed()-s.at <= strainLife {
		return strainFactor * s.mean
	}
	return 0
}
