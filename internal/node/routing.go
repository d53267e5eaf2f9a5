package node

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A new epoch's first messages can overtake the news that it began, so a few are kept.
	maxParked      = 32
	maxParkedBytes = 256 << 10
	parkedLife     = 2 * time.Second
	// explainGap paces the lineages that are asked for, or sent unasked, about one cohort.
	explainGap  = 500 * time.Millisecond
	maxExplains = 256
)

// strangers is the traffic about cohorts that the peer does not hold.
type strangers struct {
	parked    []parked
	explained map[explanation]time.Duration
	// waitingBytes is the size of the entries that wait for the lineages of cohorts that they cite.
	waitingBytes int
}

type parked struct {
	from    wire.Key
	cohort  wire.Hash
	message wire.Message
	at      time.Duration
}

type explanation struct {
	peer   wire.Key
	cohort wire.Hash
}

func (n *Node) send(to wire.Key, m wire.Message) { n.Host.Send(n.overlay.Addr(to), m) }

// route hands a message between holders to its replica. If there is none, one side is behind.
func (n *Node) route(from wire.Key, id wire.Hash, m wire.Message) {
	if h := n.holdingOf(id); h != nil {
		if h.replica != nil {
			h.replica.Receive(from, m)
			n.pullProposed(h, from, m)
		}
		return
	}
	fetch, isFetch := m.(*wire.Fetch)
	known := n.directory.Get(id)
	if !known.Traced() { // its members' own word may yet show that it is real
		known = nil
	}
	var newest *lineage.Proved
	switch {
	case known != nil:
		newest = n.newestAt(known.Arc.Start)
	case isFetch:
		newest = n.newestAt(fetch.Arc.Start)
	}
	if chain, ok := m.(*wire.Chain); ok && known != nil && chain.Commit != nil {
		n.confirmRelease(known.Cohort, chain.Commit)
		n.noteSuccessor(known.Cohort, from, chain.Commit)
	}
	if isFetch && n.opensArchive(id, from) {
		roster.SendLong(n.Host, n.overlay.Addr(from), blocklog.Archived(n.Disk, fetch))
	}
	if known == nil || known == newest {
		n.park(from, id, m)
	}
	switch m.(type) {
	case *wire.Ballot, *wire.ReadBallot, *wire.Standing: // late answers, from a peer that will soon know
		return
	}
	if !n.mayExplain(from, id) {
		return
	}
	if newest != nil && newest.ID != id {
		n.send(from, n.locate(newest.Arc.Start, n.serial, id))
	}
	if known == nil {
		n.send(from, &wire.Which{Cohort: id, Serial: n.serial, Known: n.heldNear(from)})
	} else {
		n.reconcile(known.Arc.Start, from)
	}
}

// heldNear guesses which of this peer's cohorts a stranger's descends from.
func (n *Node) heldNear(peer wire.Key) wire.Hash {
	if h := n.holdingWhere(func(h *holding) bool { return h.cohort.Has(peer) }); h != nil {
		return h.cohort.ID
	}
	return wire.Hash{}
}

func (n *Node) mayExplain(peer wire.Key, cohort wire.Hash) bool {
	s, now, key := &n.strangers, n.Host.Elapsed(), explanation{peer, cohort}
	if at, ok := s.explained[key]; ok && now-at < explainGap {
		return false
	}
	if s.explained == nil || len(s.explained) >= maxExplains {
		s.explained = map[explanation]time.Duration{}
	}
	s.explained[key] = now
	return true
}

func (n *Node) park(from wire.Key, cohort wire.Hash, m wire.Message) {
	if s := &n.strangers; m.Msgsize() <= maxParkedBytes {
		s.parked = append(s.parked[max(len(s.parked)+1-maxParked, 0):], parked{from, cohort, m, n.Host.Elapsed()})
	}
}

func (n *Node) replayParked() {
	waiting := n.strangers.parked
	n.strangers.parked = nil
	for _, p := range waiting {
		switch h := n.holdingOf(p.cohort); {
		case n.Host.Elapsed()-p.at > parkedLife:
		case h != nil && h.replica != nil:
			h.replica.Receive(p.from, p.message)
			n.pullProposed(h, p.from, p.message)
		default:
			n.strangers.parked = append(n.strangers.parked, p)
		}
	}
}
