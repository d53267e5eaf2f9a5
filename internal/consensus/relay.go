package consensus

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter passes the entries on its desk to the coordinator, and those that get late to the other voters.

const (
	// censorFactor is how many times longer one entry may wait while other blocks are certified.
	censorFactor = 4
	// maxRelayed bounds how many of the oldest entries a voter shares at once.
	maxRelayed = 16
)

// relay passes entries to another voter, in messages that stay well under the limit.
func (r *Replica) relay(to wire.Key, entries []wire.Entry) {
	for len(entries) > 0 && to != r.self {
		count, size := 0, 0
		for ; count < len(entries) && size < chainBytes; count++ {
			size += entries[count].Msgsize()
		}
		r.sendEntries(to, &wire.Submit{
			Position: r.cohort.Arc.Start, Cohort: r.cohort.ID, Entries: entries[:count], Relayed: true,
			Lineages: r.lineagesFor(entries[:count], map[wire.Hash]time.Duration{}),
		})
		entries = entries[count:]
	}
}

// lapsed reports whether an entry's card has expired or been revoked since it was admitted. No
// coordinator can be blamed for leaving it out, and none should propose it.
func (r *Replica) lapsed(entry *wire.Entry) bool {
	return entry.Step == wire.StepVote && r.Trust.CheckGrant(&entry.Signed.Grant, wire.TimeOf(r.Host.Now())) != nil
}

// hand gives submissions to the coordinator, which may be this peer.
func (r *Replica) hand(submissions []*submission) {
	var entries []wire.Entry
	for _, s := range submissions {
		switch {
		case s.done:
		case r.lapsed(&s.entry) || r.abandoned(s) || s.unrelayed && r.Host.Elapsed()-s.asked > heavyLife:
			r.desk.remove(s)
		case r.lead == nil:
			entries = append(entries, s.entry)
		case r.lead.pool.Add(s.entry, r.Host.Elapsed()) != nil:
			r.desk.remove(s) // its client will send it again
		}
	}
	r.relay(r.Coordinator(), entries)
	if r.lead != nil {
		r.lead.wake.Within(0)
	}
}

// resubmit follows a change of term. A coordinator that only renewed its own gets no more time,
// and unless this voter complained of the last, only one successor does: or liars could pass the
// role among themselves for ever.
func (r *Replica) resubmit(newCoordinator, complained bool) {
	for _, s := range r.desk.queue {
		if newCoordinator && (complained || !s.passedOn) {
			s.since, s.passedOn = r.Host.Elapsed(), true
		}
	}
	r.hand(slices.Clone(r.desk.queue))
}

// reviewDesk drops what nobody wants any more, shares entries that are getting late with the
// other voters, so that they time them too, and reports whether one is overdue.
func (r *Replica) reviewDesk(patience time.Duration) (overdue bool) {
	d, now := &r.desk, r.Host.Elapsed()
	out := len(d.queue) > 0 && r.Out()
	// Every voter that shares sends to all the others. None need be told of a coordinator that is down.
	mayShare := !out && !r.down(r.Coordinator()) && now-r.terms.shared >= patience
	var late, again []wire.Entry
	var toldBytes, againBytes, largest int
	for _, s := range d.queue {
		if !s.done {
			largest = max(largest, s.size)
		}
	}
	for _, s := range slices.Clone(d.queue) {
		// An arc that is out would otherwise come back to 20 s of requests that nobody waits for.
		if !s.done && (now-s.asked > entryLife || out && r.pastDeadline(&s.entry, 0)) {
			d.remove(s)
		}
		if s.done || r.Coordinator() == r.self {
			continue
		}
		if r.isHeavy(&s.entry) {
			s.since = now
			continue
		}
		if s.unrelayed {
			if s.unrelayed = false; now-s.asked > heavyLife {
				r.desk.remove(s)
				continue
			}
			r.relay(r.Coordinator(), []wire.Entry{s.entry})
		}
		allowed := patience + sendTime(d.bytes) + r.broadcastTime(largest)
		silence := now - max(s.since, r.terms.progressed)
		waited := max(silence, (now-s.since)/censorFactor)
		if waited >= allowed/2 && r.lapsed(&s.entry) {
			d.remove(s)
			continue
		}
		// A relay may have been lost with a link, and the client may not send the entry again in time.
		if waited >= allowed/2 && s.shared && now-r.terms.nudged >= patience && len(again) < maxRelayed && againBytes+s.size < largeBytes {
			again, againBytes = append(again, s.entry), againBytes+s.size
		}
		if waited >= allowed/2 && !s.shared && mayShare && len(late) < maxRelayed && toldBytes < maxSharedBytes {
			s.shared, s.told = true, true
			late = append(late, s.entry)
		}
		if s.told {
			toldBytes += s.size
		}
		overdue = overdue || waited >= allowed
	}
	d.queue = slices.DeleteFunc(d.queue, func(s *submission) bool { return s.done })
	if len(late) > 0 {
		r.terms.shared = now
		for _, voter := range r.cohort.Voters {
			if !r.down(voter.ID) {
				r.relay(voter.ID, late)
			}
		}
	}
	if len(again) > 0 && !out {
		r.terms.nudged = now
		r.relay(r.Coordinator(), again)
	}
	if len(d.queue) > 0 {
		r.terms.alarm.Within(patience / 4)
	}
	return overdue && !r.expectsBlock()
}

// abandoned reports whether a large entry is past its deadline, and not worth another sending.
func (r *Replica) abandoned(s *submission) bool {
	return hasLarge(&s.entry) && r.pastDeadline(&s.entry, 0)
}

func (r *Replica) pastDeadline(entry *wire.Entry, after time.Duration) bool {
	return entry.Step == wire.StepVote && entry.Signed.Txns[0].Deadline < wire.TimeOf(r.Host.Now()).Add(after)
}
