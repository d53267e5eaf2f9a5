package parcel

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// MaxStoreBytes bounds all of a peer's parcels together.
	MaxStoreBytes = 32 << 20
	// life outlasts a transaction's resends, its resolution and the standbys' fetching.
	life = 30 * time.Second
	// maxEarly bounds the wants that are kept because they overtook their offer.
	maxEarly = 256
)

// Store is the parcels of one peer. They belong to no cohort, and so outlast terms and epochs.
type Store struct {
	host  host.Host
	self  wire.Key
	peers host.Peers
	// changed is called, never from inside Pack or Take, when a parcel is whole or there is news of one.
	changed func()

	// parcels is oldest first, which is the order that they are fetched in.
	parcels []*Parcel
	early   []earlyWant
	sources []*source
	// pace is how long pieces take to come.
	pace  host.Pace
	alarm *host.Alarm
}

type earlyWant struct {
	from wire.Key
	want *wire.ParcelWant
}

// NewStore makes an empty store.
func NewStore(h host.Host, self wire.Key, peers host.Peers, changed func()) *Store {
	s := &Store{host: h, self: self, peers: peers, changed: changed}
	s.alarm = host.NewAlarm(h, s.tidy)
	return s
}

// Empty reports whether there are no parcels.
func (s *Store) Empty() bool { return len(s.parcels) == 0 }

// Get gives nil for a parcel that is not here.
func (s *Store) Get(id wire.Hash) *Parcel {
	return s.find(func(p *Parcel) bool { return p.ID == id })
}

// Find gives the whole parcel that has a large transaction's ops, or nil.
func (s *Store) Find(t *wire.Txn) *Parcel {
	if !Large(t) {
		return nil
	}
	return s.find(func(p *Parcel) bool { return slices.EqualFunc(p.ops, t.Ops, sameOp) })
}

func (s *Store) find(test func(*Parcel) bool) *Parcel {
	for _, p := range slices.Backward(s.parcels) {
		if test(p) {
			return p
		}
	}
	return nil
}

// Expects reports whether a peer is likely to have a parcel: it has not denied that, and has
// spoken of some parcel, and so was there when they were offered.
func (s *Store) Expects(id wire.Key, p *Parcel) bool {
	if i := p.takerIndex(id); i >= 0 {
		return p.takers[i].has != wire.HasNone
	}
	return s.find(func(other *Parcel) bool { return other.takerIndex(id) >= 0 }) != nil
}

// Pack gives a large transaction's parcel, whole, and reports whether it is new here.
func (s *Store) Pack(t *wire.Txn) (p *Parcel, fresh bool) {
	p = s.Find(t)
	if p == nil {
		packed := pack(t.Ops)
		p = s.Get(packed.ID)
		if p == nil {
			p, fresh = packed, true
			s.add(p, s.self)
		}
		p.data, p.missing = packed.data, 0
		s.spread(p)
	}
	p.offered = s.host.Elapsed()
	return p, fresh
}

// Complete makes a parcel that is being fetched whole, if its transaction has come by another way.
func (s *Store) Complete(t *wire.Txn) {
	if Large(t) && s.find(func(p *Parcel) bool { return !p.Whole() }) != nil && s.Get(pack(t.Ops).ID) != nil {
		s.Pack(t)
		s.host.After(0, s.changed)
	}
}

// Take begins to fetch a parcel, or goes on, and answers its origin.
func (s *Store) Take(origin wire.Key, packing *wire.Packing, helpers []wire.Key) {
	if !wellPacked(packing) {
		return
	}
	id := packing.Hash()
	p := s.Get(id)
	if p == nil {
		p = &Parcel{ID: id, Packing: *packing, data: make([]byte, packing.Bytes)}
		p.missing = p.everyPiece()
		s.add(p, origin)
	}
	p.note(offer{origin, helpers})
	p.offered = s.host.Elapsed()
	for i := range p.takers {
		p.takers[i].retell = p.takers[i].has == wire.HasNone
	}
	p.taker(origin).has = wire.HasAll
	s.Tell(origin, id)
	s.early = slices.DeleteFunc(s.early, func(e earlyWant) bool {
		if e.want.Parcel == id {
			s.onWant(e.from, p, e.want.Pieces)
		}
		return e.want.Parcel == id
	})
	s.fetch()
}

// Tell says how much of a parcel is here.
func (s *Store) Tell(to wire.Key, id wire.Hash) {
	news := &wire.ParcelNews{Parcel: id}
	if p := s.Get(id); p != nil && p.Whole() {
		news.Has = wire.HasAll
	} else if p != nil {
		news.Has = wire.HasSome
	}
	s.host.Send(s.peers.Addr(to), news)
}

// TellNews tells a peer of the parcels that it has not dealt with this one about, so that it leaves them out of blocks.
func (s *Store) TellNews(to wire.Key) {
	for _, p := range s.parcels {
		if i := p.takerIndex(to); i < 0 || p.takers[i].retell {
			p.taker(to).retell = false
			s.Tell(to, p.ID)
		}
	}
}

// add makes room at the cost of the origin that has the most, so that one arc's coordinator
// cannot push out another's parcels.
func (s *Store) add(added *Parcel, origin wire.Key) {
	added.origin = origin
	s.parcels = append(s.parcels, added)
	s.alarm.Within(life)
	for {
		total, most, shares := 0, 0, map[wire.Key]int{}
		var victim *Parcel
		for _, p := range slices.Backward(s.parcels) {
			total, shares[p.origin] = total+len(p.data), shares[p.origin]+len(p.data)
			if p != added && shares[p.origin] > most {
				victim, most = p, shares[p.origin]
			}
		}
		if total <= MaxStoreBytes {
			return
		}
		s.drop(victim)
	}
}

func (s *Store) drop(p *Parcel) {
	s.parcels = slices.DeleteFunc(s.parcels, func(other *Parcel) bool { return other == p })
}

// tidy leaves nothing behind, and no timer, once the last parcel has expired.
func (s *Store) tidy() {
	now := s.host.Elapsed()
	s.parcels = slices.DeleteFunc(s.parcels, func(p *Parcel) bool { return now-p.offered >= life })
	if len(s.parcels) == 0 {
		s.parcels, s.early, s.sources = nil, nil, nil
		return
	}
	s.alarm.Within(life / 4)
	s.giveUpLateAsks()
	s.fetch()
}

// Receive reports whether a peer's message was about parcels. Knowing a parcel's name is leave to fetch it.
func (s *Store) Receive(from wire.Key, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.ParcelWant:
		if p := s.Get(m.Parcel); p != nil {
			s.onWant(from, p, m.Pieces)
		} else {
			s.early = append(s.early[max(len(s.early)+1-maxEarly, 0):], earlyWant{from, m})
		}
	case *wire.ParcelPiece:
		s.onPiece(from, m)
	case *wire.ParcelNews:
		if p := s.Get(m.Parcel); p != nil && m.Has <= wire.HasAll {
			p.taker(from).has = m.Has
			s.changed()
		}
	default:
		return false
	}
	return true
}

func (s *Store) onWant(from wire.Key, p *Parcel, pieces uint64) {
	t := p.taker(from)
	if now := s.host.Elapsed(); now-t.sentFrom > longestWait { // a link may have dropped them
		t.sent, t.sentFrom = 0, now
	}
	t.has, t.wants = max(t.has, wire.HasSome), t.wants|pieces&p.everyPiece()&^t.sent
	s.serve(p, t)
}

func (s *Store) serve(p *Parcel, t *taker) {
	for ready := t.wants &^ p.missing; ready != 0; ready &= ready - 1 {
		i := bits.TrailingZeros64(ready)
		s.host.SendBulk(s.peers.Addr(t.id), &wire.ParcelPiece{Parcel: p.ID, Index: uint8(i), Data: p.piece(i)})
	}
	t.sent, t.wants = t.sent|t.wants&^p.missing, t.wants&p.missing
}

func (s *Store) onPiece(from wire.Key, m *wire.ParcelPiece) {
	p, i := s.Get(m.Parcel), int(m.Index)
	if p == nil || i >= len(p.Packing.Pieces) || len(m.Data) != len(p.piece(i)) || sha256.Sum256(m.Data) != p.Packing.Pieces[i] {
		return
	}
	s.answered(from, p, i)
	if p.missing&(1<<i) != 0 {
		copy(p.piece(i), m.Data)
		p.missing &^= 1 << i
		s.spread(p)
		if p.Whole() {
			defer s.changed()
		}
	}
	s.fetch()
}

// spread follows a new piece. A transaction across arcs has an origin in each, and all are told of the last.
func (s *Store) spread(p *Parcel) {
	if p.Whole() {
		p.unpack()
	}
	for i := range p.takers {
		t := &p.takers[i]
		if s.serve(p, t); p.Whole() && t.has == wire.HasAll {
			s.Tell(t.id, p.ID)
		}
	}
}
