package steward

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxTold bounds the peers that a steward tells itself. They tell the rest.
	maxTold       = 64
	maxRemembered = 16
)

// ErrNoRing is the error of a steward who reached no peer.
var ErrNoRing = errors.New("the ring does not answer; give a running peer's address with --via")

// Publish hands the steward's newest checkpoint to the ring, and says how many peers showed that
// they have adopted it.
func (s *Steward) Publish(ctx context.Context, access Access) (adopted int, err error) {
	if s.trust != nil && s.trust.Charter().Serial == 0 {
		return 0, errors.New("this steward has no checkpoint to publish: make one with `ringcohort checkpoint`")
	}
	h, err := s.exchange(ctx, access, true, func(h *herald) bool { return len(h.agreeing()) > 0 && h.finished() })
	if err != nil {
		return 0, err
	}
	if adopted = len(h.agreeing()); adopted == 0 {
		return 0, errors.New("no peer confirmed the checkpoint: try `ringcohort publish --via ADDR` with a running peer's address")
	}
	return adopted, nil
}

// Refresh swaps checkpoints with the peers that the steward knows, since she never sees one that
// others completed. It gives up early only if nothing listens at any of their addresses.
func (s *Steward) Refresh(ctx context.Context, access Access) error {
	h, err := s.exchange(ctx, access, false, (*herald).finished)
	switch {
	case err != nil:
		return err
	case len(h.answers) == 0:
		return ErrNoRing
	}
	return nil
}

func (s *Steward) exchange(ctx context.Context, access Access, spread bool, done func(*herald) bool) (*herald, error) {
	v, err := s.visit(access)
	if err != nil {
		return nil, err
	}
	h := &herald{visit: v, spread: spread, told: map[wire.Hint]time.Duration{}, answers: map[wire.Hint]uint32{}}
	first := slices.Clone(v.seeds)
	for _, r := range s.known.Revived {
		if lineage.AnchorAt(v.trust, r.Arc.Start).Cohort == r.Hash() {
			h.revived = append(h.revived, &wire.Located{Position: r.Arc.Start, Lineage: &wire.Lineage{Cohort: r.Cohort}, Hints: r.Peers})
			first = slices.Concat(r.Peers, first)
		}
	}
	v.loop.Call(func() {
		v.also = h
		for _, hint := range first {
			h.tell(hint)
		}
		for _, hint := range s.unseated { // the handshake shows a peer its revocation
			v.loop.Send(host.Addr{ID: hint.ID, Dial: hint.Addr}, &wire.Checkpoints{})
		}
	})
	v.until(ctx, access.patience(), func() bool {
		for peer := range h.told {
			h.tell(peer)
		}
		return done(h)
	})
	v.loop.Close()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var peers []wire.Hint
	if spread {
		peers = h.agreeing()
	}
	return h, errors.Join(s.trust.AdoptAll(v.trust.Chain()), s.save(peers[:min(len(peers), maxRemembered)]))
}

// herald swaps checkpoints with peers, and if it is to spread them asks for more peers to tell.
type herald struct {
	*visit
	spread bool
	// revived spells out the cohorts that only stewards know of yet.
	revived []*wire.Located
	// told has when each peer may be told again, and answers the fingerprint of what it then had.
	told    map[wire.Hint]time.Duration
	answers map[wire.Hint]uint32
	// heard is when a peer last answered for the first time.
	heard time.Duration
}

func (h *herald) tell(peer wire.Hint) {
	now := h.loop.Elapsed()
	again, known := h.told[peer]
	if !known && len(h.told) == maxTold || now < again || h.agrees(peer) {
		return
	}
	h.told[peer] = now + askAgainAfter
	to := host.Addr{ID: peer.ID, Dial: peer.Addr}
	h.loop.Send(to, &wire.Checkpoints{Chain: h.trust.Since(0)})
	for _, news := range h.revived {
		h.loop.Send(to, news)
	}
	if h.spread {
		h.loop.Send(to, &wire.Locate{Position: ring.Position(h.loop.Rand().Uint64()), Serial: h.trust.Charter().Serial})
	}
}

// samePeer matches by address a peer that was told without its id.
func samePeer(told, answered wire.Hint) bool {
	return told.ID == answered.ID || told.Addr == answered.Addr
}

func (h *herald) agrees(peer wire.Hint) bool {
	return slices.ContainsFunc(h.agreeing(), func(p wire.Hint) bool { return samePeer(peer, p) })
}

func (h *herald) answered(peer wire.Hint) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(h.answers)), func(p wire.Hint) bool { return samePeer(peer, p) })
}

// agreeing lists the peers whose checkpoints amount to the same as the steward's.
func (h *herald) agreeing() (peers []wire.Hint) {
	for peer, fingerprint := range h.answers {
		if fingerprint == h.trust.Fingerprint() {
			peers = append(peers, peer)
		}
	}
	return peers
}

// finished waits for most of the peers that may be there, and a moment for the rest, since some are always away.
func (h *herald) finished() bool {
	var silent, behind int
	for peer := range h.told {
		switch {
		case h.agrees(peer):
		case h.answered(peer):
			behind++
		case !h.dials.refused(peer.Addr):
			silent++
		}
	}
	return silent+behind == 0 || len(h.answers) > silent && h.loop.Elapsed() > h.heard+lastAnswerWait
}

func (h *herald) Receive(from host.Sender, m wire.Message) {
	switch m := m.(type) {
	case *wire.Checkpoints:
		theirs, err := identity.NewTrust(identity.Ed25519, slices.Concat(h.trust.Chain()[:1], m.Chain)...)
		if err != nil {
			return
		}
		_ = h.trust.AdoptAll(m.Chain) // one that fails leaves the two disagreeing
		peer := wire.Hint{ID: from.ID, Addr: from.Dial}
		if _, known := h.answers[peer]; !known {
			h.heard = h.loop.Elapsed()
		}
		h.answers[peer] = theirs.Fingerprint()
	case *wire.Located:
		for _, hint := range m.Hints {
			h.tell(hint)
		}
	}
}

func (*herald) LinkDown(wire.Key) {}
