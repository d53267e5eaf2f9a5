package roster

import (
	"errors"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// LargeBytes is the size from which sending something twice costs more than a round trip.
	LargeBytes = 16 << 10
	// longBytes is the size from which a message would hold up votes behind it.
	longBytes = 128 << 10
	// SlowestLink, in bytes a second, stretches waits for large blocks.
	SlowestLink = 1 << 20
	// MaxSlowness bounds how much longer a voter waits on account of its own uplink, whose measure liars can sway.
	MaxSlowness = 8

	// Voters are taken to remember the last few lineages that they were sent for a while. One that does not asks.
	lineageMemory      = 10 * time.Minute
	rememberedLineages = 256
)

// SendTime is how long the slowest link takes to send something once.
func SendTime(bytes int) time.Duration { return time.Duration(bytes) * time.Second / SlowestLink }

// AtOwnPace stretches a time for sending if this peer's uplink is slower than SlowestLink. Another
// coordinator is then likely to be as slow, and a voter asks no more of one than it could do itself.
func (r *Roster) AtOwnPace(sending time.Duration) time.Duration {
	if r.OwnUplink == nil || r.OwnUplink() == 0 {
		return sending
	}
	return time.Duration(float64(sending) * min(max(SlowestLink/r.OwnUplink(), 1), MaxSlowness))
}

// BroadcastTime is how long the slowest link, or this peer's, takes to Send something to every voter.
func (r *Roster) BroadcastTime(bytes int) time.Duration {
	return r.AtOwnPace(SendTime(bytes * len(r.Cohort.Voters)))
}

// Send sends to any peer, this one too.
func (r *Roster) Send(to wire.Key, m wire.Message) { r.send(to, m, m.Msgsize()) }

// send warns of a message that takes several round trips, which could be taken for silence.
func (r *Roster) send(to wire.Key, m wire.Message, size int) {
	if size >= LargeBytes {
		r.Host.Send(r.Peers.Addr(to), &wire.Heartbeat{Cohort: r.Cohort.ID, Long: uint32(size)})
	}
	r.Host.Send(r.Peers.Addr(to), m)
}

// Broadcast sends to the other voters, except those whose seats' bits are set in skip.
func (r *Roster) Broadcast(m wire.Message, skip uint64) {
	size := m.Msgsize()
	for seat, voter := range r.Cohort.Voters {
		if seat != r.Seat && skip&(1<<seat) == 0 {
			r.send(voter.ID, m, size)
		}
	}
}

// SendEntries sends a message that may hold large transactions, without those that the peer has as parcels.
func (r *Roster) SendEntries(to wire.Key, m wire.Message) {
	SendLong(r.Host, r.Peers.Addr(to), r.Parcels.Abridge(r.Cohort.ID, to, m))
}

// SendLong keeps a message, if it is long, off the connection that votes and proposals take.
func SendLong(h host.Host, to host.Addr, m wire.Message) {
	if m.Msgsize() >= longBytes {
		h.SendBulk(to, m)
	} else {
		h.Send(to, m)
	}
}

// Lineages proves the cohorts that signed the entries' evidence, except those sent lately.
func (r *Roster) Lineages(entries []wire.Entry, sent map[wire.Hash]time.Duration) []wire.Lineage {
	now := r.Host.Elapsed()
	if len(sent) > rememberedLineages {
		clear(sent)
	}
	proofs := r.Directory.ProofsFor(r.Cohort.Cohort, entries, func(id wire.Hash) bool {
		at, ok := sent[id]
		return ok && now-at < lineageMemory
	})
	for i := range proofs {
		sent[proofs[i].Cohort.Hash()] = now
	}
	return proofs
}

// Learn stops at the first false lineage. Whatever needed it is refused afterwards.
func (r *Roster) Learn(lineages []wire.Lineage) {
	for i := range lineages {
		if _, err := r.Directory.Learn(&lineages[i]); err != nil && !errors.Is(err, lineage.ErrUnrooted) {
			return
		}
	}
}
