package parcel

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A helper at 10 Mbit/s sends leastWindow to a whole cohort in 0.7 s.
	leastWindow = 32 << 10
	maxWindow   = 4 << 20
	// queueSlack is how long a piece may wait at its source before the window stops growing.
	queueSlack = 300 * time.Millisecond
	// An ask is given leastWait and time for a handshake, or longer if others have been slow too.
	leastWait   = time.Second
	longestWait = 8 * time.Second
	// lateMemory is how long a helper that was late is passed over, unless its piece comes after all.
	lateMemory = 20 * time.Second
	maxSources = 256
)

// source is a peer that has been asked for pieces.
type source struct {
	id wire.Key
	// asks are unanswered, oldest first. No more are made while their bytes fill the window.
	asks          []ask
	bytes, window int
	lateUntil     time.Duration
}

type ask struct {
	parcel      wire.Hash
	piece, size int
	at          time.Duration
}

func (s *Store) source(id wire.Key) *source {
	if i := slices.IndexFunc(s.sources, func(from *source) bool { return from.id == id }); i >= 0 {
		return s.sources[i]
	}
	if len(s.sources) == maxSources {
		s.forget(s.sources[0])
		s.sources = slices.Delete(s.sources, 0, 1)
	}
	s.sources = append(s.sources, &source{id: id, window: leastWindow})
	return s.sources[len(s.sources)-1]
}

// sourceOf picks whom to ask. All try a piece's helpers in one order, and a helper whose own turn
// comes asks the origin. So no two wait for each other, and a failed helper's share is divided.
func (s *Store) sourceOf(p *Parcel, piece int) *source {
	count := len(p.helpers)
	for turn := 0; count > 0 && turn <= count; turn++ {
		place := int(p.ID[0]) + piece
		if turn > 0 {
			place = int(p.Packing.Pieces[piece][0]) + turn
		}
		helper := p.helpers[place%count]
		if helper == s.self {
			break
		}
		if from := s.source(helper); from.lateUntil <= s.host.Elapsed() && !s.peers.Down(helper) {
			return from
		}
	}
	return s.source(p.origin)
}

// fetch asks for as many missing pieces as the windows allow.
func (s *Store) fetch() {
	now := s.host.Elapsed()
	for _, p := range s.parcels {
		var asked []*source
		var pieces []uint64
		for rest := p.missing &^ p.asked; rest != 0; rest &= rest - 1 {
			piece := bits.TrailingZeros64(rest)
			from, size := s.sourceOf(p, piece), len(p.piece(piece))
			if from.bytes >= from.window {
				continue
			}
			from.asks, from.bytes, p.asked = append(from.asks, ask{p.ID, piece, size, now}), from.bytes+size, p.asked|1<<piece
			if i := slices.Index(asked, from); i >= 0 {
				pieces[i] |= 1 << piece
			} else {
				asked, pieces = append(asked, from), append(pieces, 1<<piece)
			}
		}
		for i, from := range asked {
			s.want(from.id, p, pieces[i])
		}
	}
}

// want keeps a helper's asks clear of the pieces that it is sending. Any other peer's open the
// connection for the answers, which may not be able to dial it.
func (s *Store) want(from wire.Key, p *Parcel, pieces uint64) {
	send := s.host.SendBulk
	if slices.Contains(p.helpers, s.self) {
		send = s.host.Send
	}
	send(s.peers.Addr(from), &wire.ParcelWant{Parcel: p.ID, Pieces: pieces})
	s.alarm.Within(leastWait / 4)
}

// answered widens the window while pieces come without queueing, and narrows it when they do not.
func (s *Store) answered(id wire.Key, p *Parcel, piece int) {
	for _, from := range s.sources {
		if from.id != id {
			continue
		}
		from.lateUntil = 0
		i := slices.IndexFunc(from.asks, func(a ask) bool { return a.piece == piece && a.parcel == p.ID })
		if i < 0 {
			return
		}
		size, took := from.asks[i].size, s.host.Elapsed()-from.asks[i].at
		from.asks, from.bytes = slices.Delete(from.asks, i, i+1), from.bytes-size
		if s.pace.Measure(took); took < 2*s.peers.RTT(id)+queueSlack {
			from.window = min(from.window+size, maxWindow)
		} else {
			from.window = max(from.window-size, leastWindow)
		}
	}
}

func (s *Store) giveUpLateAsks() {
	now := s.host.Elapsed()
	for _, from := range s.sources {
		if len(from.asks) == 0 {
			continue
		}
		s.alarm.Within(leastWait / 4)
		wait := min(max(leastWait+4*s.peers.RTT(from.id), s.pace.Limit()), longestWait)
		if now-from.asks[0].at >= wait || s.peers.Down(from.id) {
			from.lateUntil = now + lateMemory
			s.forget(from)
			for _, p := range s.parcels {
				p.passOver(from.id)
			}
		}
	}
}

// forget frees a source's pieces to be asked for again.
func (s *Store) forget(from *source) {
	for _, a := range from.asks {
		if p := s.Get(a.parcel); p != nil {
			p.asked &^= 1 << a.piece
		}
	}
	from.asks, from.bytes, from.window = nil, 0, leastWindow
}
