package local

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// maxTimeouts bounds how many of the client's timeouts a sending gets. Each gets one more than the last, for a slow line's sake.
const maxTimeouts = 24

// sender is one tab's run through the waiting writes. Others may run at the same time.
type sender struct {
	*Copy
	// most is how many writes may go together. A refusal halves it, until the write that is at fault goes alone.
	most int
	// lax is the id of a write whose strict flight has been refused. It goes again without its assumptions.
	lax uint64
	// knownVersion is the marker's as this sender left it, when it began that turn.
	knownVersion, knownTurn uint64
}

// standing is what a sender takes from the state before it asks the ring.
type standing struct {
	turn, first, last uint64
	key               string
	flight            *flight
}

// send returns once no write waits.
func (c *Copy) send(ctx context.Context) error {
	s := &sender{Copy: c, most: client.MaxTxnKeys}
	for {
		var now standing
		if err := c.read(func() error {
			if waiting := c.log.waiting(); len(waiting) > 0 && !c.place.ReadOnly {
				now = standing{c.log.turn, waiting[0].id, c.log.last, markerKey(c.place.Group, c.log.marker), c.log.flight}
			}
			return nil
		}); err != nil || now.first == 0 {
			return err
		}
		if err := s.step(ctx, now); err != nil {
			return err
		}
	}
}

// step reads the marker, and does what that calls for.
func (s *sender) step(ctx context.Context, now standing) error {
	if s.knownTurn == now.turn {
		s.knownTurn = 0
		return s.fly(ctx, now, s.knownVersion)
	}
	reply, err := s.ring.Do(ctx, client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: now.key}}})
	var m marker
	var own, absent bool
	var version uint64
	if err == nil {
		m, own = markerIn(&reply.Results[0], s.ring.Self)
		absent, version = !reply.Results[0].Found, reply.Results[0].Version
	} else if errors.Is(err, client.ErrUnreadable) {
		err = nil
	}
	switch f := now.flight; {
	case err != nil && !isRefusal(err):
		return err
	case f != nil && own && m.Flight == f.id:
		return s.land(now, m, version, "the ring refused it, and the reason was lost on the way")
	case f != nil && own && version == f.version:
		return s.fly(ctx, now, version)
	case f != nil:
		return s.refuse(now, f.through, lostTrack("its marker has been changed or deleted", err))
	case err != nil:
		return s.refuse(now, now.last, refusalOf(err))
	case absent:
		return s.makeMarker(ctx, now)
	case !own:
		_, err = s.within(now, func() *event { return &event{marker: rand.Text()} })
		return err
	case m.Through >= now.first:
		return s.refuse(now, m.Through, lostTrack("this copy has been restored from a backup or copied, and its twin has sent as many writes", nil))
	}
	return s.fly(ctx, now, version)
}

// makeMarker is a write by itself. A flight that checked for an absent marker could apply again once that was deleted.
func (s *sender) makeMarker(ctx context.Context, now standing) error {
	switch _, err := s.ring.Do(ctx, guard(client.Txn{}, now.key, 0, marker{Through: now.first - 1})); {
	case isCheckFailed(err):
		return nil
	case isRefusal(err):
		return s.refuse(now, now.last, refusalOf(err))
	default:
		return err
	}
}

// fly sends the flight that there is, or a new one.
func (s *sender) fly(ctx context.Context, now standing, version uint64) error {
	var f flight
	var txn client.Txn
	var alone bool
	added, err := s.within(now, func() *event {
		if s.log.flight == nil {
			f = s.newFlight(version)
		} else {
			f = *s.log.flight
		}
		writes := upTo(s.log.waiting(), f.through)
		if txn, alone = joined(writes), len(writes) == 1 && !f.strict; f.strict {
			txn.Checks = append(txn.Checks, writes[0].assumes...)
		}
		f.sendings++
		return &event{flight: new(f)}
	})
	if added == 0 {
		return err
	}
	if now.flight == nil {
		now.turn = added
	}
	now.flight = &f
	next := marker{Through: f.through, Flight: f.id}
	if version, err = s.raise(ctx, now, txn, next); err == nil {
		return s.land(now, next, version, "")
	} else if !isRefusal(err) {
		return err
	}
	// Another sending may yet apply, until the marker has moved on.
	why := refusalOf(err)
	if f.strict {
		s.lax = f.through
	}
	if next.Refusal = why.Code; !alone {
		next.Through = now.first - 1
	}
	switch version, err = s.raise(ctx, now, client.Txn{}, next); {
	case err == nil:
		return s.land(now, next, version, why.Message)
	case isCheckFailed(err):
		return nil
	case !isRefusal(err):
		return err
	}
	// The marker cannot move, so only a sole sending is known to have failed.
	s.most = 1
	unknown := lostTrack("", err)
	_, err = s.within(now, func() *event {
		if s.log.flight.sendings > 1 {
			return &event{landing: &landing{through: f.through, refusal: unknown}}
		}
		return &event{landing: &landing{through: next.Through, refusal: why}}
	})
	return err
}

func (s *sender) newFlight(version uint64) flight {
	writes := s.log.waiting()
	restedOn := map[string]bool{}
	for i := range writes {
		for _, check := range writes[i].txn.Checks {
			if check.Version != nil && *check.Version&assumed != 0 {
				restedOn[check.Key] = true
			}
		}
	}
	writes = writes[:min(len(writes), s.most)]
	strict := slices.IndexFunc(writes, func(w write) bool {
		return w.id != s.lax && slices.ContainsFunc(w.assumes, func(check client.Check) bool { return restedOn[check.Key] })
	})
	if strict >= 0 {
		writes = writes[:max(1, strict)]
	}
	return flight{id: rand.Text(), through: together(writes), version: version, strict: strict == 0}
}

// raise runs a transaction under the flight's check of the marker, and gives the marker's new version.
func (s *sender) raise(ctx context.Context, now standing, txn client.Txn, next marker) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, s.ring.Timeout*time.Duration(min(now.flight.sendings, maxTimeouts)))
	defer cancel()
	reply, err := s.ring.Do(ctx, guard(txn, now.key, now.flight.version, next))
	if err != nil {
		return 0, err
	}
	return reply.Results[len(txn.Ops)].Version, nil
}

// land ends the flight as its marker says.
func (s *sender) land(now standing, m marker, version uint64, why string) (err error) {
	if s.most = min(2*s.most, client.MaxTxnKeys); m.Refusal != "" {
		s.most = max(1, int(now.flight.through-now.first+1)/2)
	}
	s.knownVersion = version
	s.knownTurn, err = s.within(now, func() *event { return &event{landing: &landing{m.Through, version, refusal{m.Refusal, why}}} })
	return err
}

// refuse reports the waiting writes up to an id as clashes.
func (s *sender) refuse(now standing, through uint64, why refusal) error {
	_, err := s.within(now, func() *event { return &event{landing: &landing{through: through, refusal: why}} })
	return err
}

// within adds an event and gives its record's number, or 0 if the turn is over.
func (s *sender) within(now standing, decide func() *event) (uint64, error) {
	return s.update(func() (*event, error) {
		if s.log.turn != now.turn {
			return nil, nil
		}
		return decide(), nil
	})
}

// isRefusal reports whether the ring, or the client, has said no to this sending for good.
func isRefusal(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Code != client.CodeUnavailable && failure.Code != client.CodeOutcomeUnknown
}

func isCheckFailed(err error) bool {
	return errors.Is(err, &client.Error{Code: client.CodeCheckFailed})
}

func refusalOf(err error) refusal {
	failure, _ := errors.AsType[*client.Error](err)
	return refusal{failure.Code, failure.Message}
}

func lostTrack(why string, refused error) refusal {
	if refused != nil {
		why = refused.Error()
	}
	return refusal{client.CodeOutcomeUnknown, "it may have been applied, and will not be sent again: " + why}
}
