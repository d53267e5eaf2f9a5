package pacemaker

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator's death is followed by a backlog, which a slow line takes a second to pass on to a better one. So a voter
// whose uplink could not send the arc's blocks says so beforehand, and is passed over at the first try. A liar can name
// only itself, and after a term that has failed nobody is passed over.

// slowGap is how often it says so, and its word lasts for three of those.
const slowGap = 5 * time.Second

// slowLines is this voter's count of the blocks' bytes since countedFrom, and what the others have said.
type slowLines struct {
	bytes       int
	countedFrom time.Duration
	said        map[wire.Key]slowLine
}

type slowLine struct {
	bytesPerSecond float64
	until          time.Duration
}

// weighBlock follows each that this voter signs.
func (p *Pacemaker) weighBlock(bytes int) {
	s, now := &p.slowLines, p.Host.Elapsed()
	if s.bytes += bytes; now-s.countedFrom < slowGap {
		return
	}
	load := float64(s.bytes*len(p.Cohort.Voters)) / (now - s.countedFrom).Seconds()
	s.bytes, s.countedFrom = 0, now
	if pace := p.Machine.Uplink.Pace(); load > max(pace/2, leastUplink) && p.Cohort.MayCoordinate(p.Self) {
		word := &wire.SlowLine{Cohort: p.Cohort.ID, BytesPerSecond: uint64(pace)}
		p.Broadcast(word, p.Absent())
		p.OnSlowLine(p.Self, word)
	}
}

// OnSlowLine takes a voter's word that it would make a poor coordinator.
func (p *Pacemaker) OnSlowLine(from wire.Key, m *wire.SlowLine) {
	if p.slowLines.said == nil {
		p.slowLines.said = map[wire.Key]slowLine{}
	}
	p.slowLines.said[from] = slowLine{float64(m.BytesPerSecond), p.Host.Elapsed() + 3*slowGap}
}

// outpaced reports whether a voter has said that its line is slow, and one that may be much faster could take the role.
func (p *Pacemaker) outpaced(id wire.Key) bool {
	own, now := p.slowLines.said[id], p.Host.Elapsed()
	if now >= own.until || p.attempts > 1 || p.backoffAt(now) > 0 {
		return false
	}
	for _, other := range p.Cohort.Coordinators() {
		line := p.slowLines.said[other]
		if p.mayInherit(other) && p.Cohort.Voters[p.Cohort.Seat(other)].Public && (now >= line.until || line.bytesPerSecond > betterRatio*own.bytesPerSecond) {
			return true
		}
	}
	return false
}
