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
	strainGap    = 150 * time.Millisecond
)

// strain is how late this peer has been running.
type strain struct{ mean, at time.Duration }

// noteStrain is called as the term's alarm rings, and keeps it ringing for as long as it rings late.
func (r *Replica) noteStrain() {
	s, now := &r.terms.strain, r.Host.Elapsed()
	if now-s.at > strainLife {
		s.mean = 0
	}
	s.mean, s.at = s.mean+(min(r.terms.alarm.Late(), maxLateness)-s.mean)/8, now
	if r.excuse() > strainGap {
		r.checkStrain()
	}
}

// checkStrain follows something slow, to see whether the cause is this peer.
func (r *Replica) checkStrain() { r.terms.alarm.Within(strainGap) }

// excuse is the extra time that a coordinator gets on that account.
func (r *Replica) excuse() time.Duration {
	if s := &r.terms.strain; r.Host.Elapsed()-s.at <= strainLife {
		return strainFactor * s.mean
	}
	return 0
}
