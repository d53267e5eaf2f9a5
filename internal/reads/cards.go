package reads

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Only the gatherer sees a reader's card, and it may lack a revocation that the other voters have. So each ballot names its
// voter's checkpoints. While more than f differ from the gatherer's, it answers only rounds that show the voters its readers' cards.

// cards is a gatherer's part in that.
type cards struct {
	shown bool
	// readers has the cards of those whose reads may be waiting, and earlier those from before turned.
	readers, earlier map[reader]*wire.Grant
	turned           time.Duration
	// refusals has the key that each seat last found revoked.
	refusals map[int]wire.Key
	// barred has the keys that more than f did, with the gatherer's own fingerprint at the time.
	barred map[wire.Key]uint32
}

// reader is a card, and where it reads from. All that come through one entry have its address.
type reader struct {
	from         host.Addr
	card, device wire.Key
}

// admits notes a reader's card, unless the other voters have refused it.
func (s *Server) admits(from host.Sender) bool {
	c, r := &s.cards, reader{from: from.Addr, card: from.Grant.Card.Key}
	if device := from.Grant.Device; device != nil {
		r.device = device.Key
	}
	if now := s.Host.Elapsed(); c.readers == nil || now-c.turned > 2*readLife {
		c.readers, c.earlier, c.turned = map[reader]*wire.Grant{}, c.readers, now
	}
	if s.bars(r.card) || s.bars(r.device) {
		return false
	}
	c.readers[r] = from.Grant
	return true
}

func (s *Server) bars(key wire.Key) bool {
	at, barred := s.cards.barred[key]
	return barred && at == s.Trust.Fingerprint()
}

// cardsFor lists all that have lately read from the addresses of a round's readers, if those must be shown.
func (s *Server) cardsFor(round *readRound) (grants []wire.Grant) {
	if round.showsCards = s.cards.shown; !round.showsCards {
		return nil
	}
	asking, all := map[host.Addr]bool{}, map[reader]*wire.Grant{}
	for i := range round.reads {
		for _, client := range round.reads[i].clients() {
			asking[client] = true
		}
	}
	maps.Copy(all, s.cards.earlier)
	maps.Copy(all, s.cards.readers)
	maps.DeleteFunc(all, func(r reader, _ *wire.Grant) bool { return !asking[r.from] })
	byKeys := func(a, b reader) int {
		return cmp.Or(bytes.Compare(a.card[:], b.card[:]), bytes.Compare(a.device[:], b.device[:]))
	}
	for _, r := range slices.SortedFunc(maps.Keys(all), byKeys) {
		grants = append(grants, *all[r])
	}
	return grants
}

// refusesReader tells a gatherer if one of its round's readers is revoked.
func (s *Server) refusesReader(r request) bool {
	for i := range r.round.Readers {
		grant := &r.round.Readers[i]
		if !errors.Is(s.Trust.CheckStanding(grant, 0), identity.ErrRevoked) {
			continue
		}
		key := grant.Card.Key
		if !s.Trust.Withdrawn(&grant.Card) {
			key = grant.Device.Key
		}
		s.Send(r.from, &wire.ReadBallot{Cohort: s.Cohort.ID, ID: r.round.ID, Revoked: &key})
		return true
	}
	return false
}

// takeRefusal keeps one revoked reader from spoiling everybody's rounds.
func (s *Server) takeRefusal(seat int, key wire.Key) {
	c, agree := &s.cards, 0
	if c.refusals == nil {
		c.refusals, c.barred = map[int]wire.Key{}, map[wire.Key]uint32{}
	}
	c.refusals[seat] = key
	for _, refused := range c.refusals {
		if refused == key {
			agree++
		}
	}
	if agree > s.Cohort.Faults() {
		c.barred[key] = s.Trust.Fingerprint()
	}
}

// mayAnswer reports whether a signed round's readers have been judged by the checkpoints that its voters have.
func (s *Server) mayAnswer(round *readRound) bool {
	s.cards.shown = bits.OnesCount64(round.differing) > s.Cohort.Faults()
	return round.showsCards || !s.cards.shown
}
