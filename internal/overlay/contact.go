package overlay

import (
	"errors"
	"fmt"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const maxAddrBytes = 262 // the longest host name, a colon and a port

// Offer publishes what this peer will store. A reach of r covers the positions within r/2 of the
// ring on either side. The offer outlasts a restart; a peer that never made one offers nothing.
func (o *Overlay) Offer(reach float64, leaving bool) {
	if !(reach > 0) { // also catches NaN
		reach = 0
	}
	if reach = min(reach, 1); reach != o.self.reach || leaving != o.self.leaving {
		o.publish(wire.SavedOffer{Seq: o.self.seq(), Reach: reach, Leaving: leaving})
	}
}

// publish signs a contact that outranks last.Seq. Taking the clock as a floor covers a wiped disk,
// and counting on from the disk covers a clock that stepped back. For both at once, see outbid.
func (o *Overlay) publish(last wire.SavedOffer) {
	// The step is random, so that a disk restored from a backup does not repeat a number.
	last.Seq = max(last.Seq+1+o.host.Rand().Uint64N(1024), uint64(max(0, wire.TimeOf(o.host.Now()))))
	o.keep(offerKey, &last)
	o.self.take(SignContact(o.cfg.Trust, o.cfg.Signer, wire.Contact{
		Card: o.cfg.Card, Addr: o.cfg.Addr, Seq: last.Seq,
		Reach: last.Reach, Leaving: last.Leaving, Rules: lineage.Rules,
	}))
	for e := range o.nearest(o.self.position) {
		e.informed = false
		if e.has(neighbour|member) && e.state != down && e.reachable() {
			o.greet(e)
		}
	}
}

// outbid answers a contact that this peer signed in an earlier life and has forgotten.
func (o *Overlay) outbid(old *wire.Contact) {
	if mine := o.self.contact; old.Seq > mine.Seq && o.verify(old) == nil {
		o.publish(wire.SavedOffer{Seq: old.Seq, Reach: mine.Reach, Leaving: mine.Leaving})
	}
}

// SignContact signs a contact with its peer's key.
func SignContact(t *identity.Trust, signer identity.Signer, c wire.Contact) *wire.Contact {
	c.Signature = signer.Sign(contactDigest(t, c))
	return &c
}

func contactDigest(t *identity.Trust, c wire.Contact) wire.Hash {
	c.Signature = wire.Signature{}
	return t.Digest("contact", &c)
}

func (o *Overlay) verify(c *wire.Contact) error {
	if e := o.byID[c.Card.Key]; e != nil {
		return checkContact(o.cfg.Trust, c, e.contact)
	}
	return checkContact(o.cfg.Trust, c, nil)
}

// checkContact checks a contact's card, form and signature, but for what it shares with one that
// has been checked before.
func checkContact(t *identity.Trust, c, checked *wire.Contact) error {
	switch {
	case c.Card.Role != wire.RolePeer:
		return errors.New("the contact's card is not a peer's")
	case t.Withdrawn(&c.Card):
		return errors.New("the contact's card has been revoked")
	case checked != nil && *checked == *c:
		return nil
	case c.Seq == 0 || len(c.Addr) > maxAddrBytes || !(c.Reach >= 0 && c.Reach <= 1):
		return errors.New("the contact is malformed")
	}
	if checked == nil || checked.Card != c.Card {
		if err := t.CheckCard(&c.Card); err != nil {
			return fmt.Errorf("contact: %w", err)
		}
	}
	if !t.Verify(identity.Claim{Key: c.Card.Key, Digest: contactDigest(t, *c), Signature: c.Signature}) {
		return errors.New("the contact was not signed by its peer")
	}
	return nil
}

func (e *entry) take(c *wire.Contact) {
	e.contact, e.addr, e.public = c, c.Addr, c.Addr != ""
	e.reach, e.leaving, e.rules = c.Reach, c.Leaving, c.Rules
}

// record stores a verified contact if it is newer than the one held.
func (o *Overlay) record(e *entry, c *wire.Contact) {
	if e == o.self || c.Seq <= e.seq() {
		return
	}
	moved := e.addr != c.Addr
	changed := moved || e.reach != c.Reach || e.leaving != c.Leaving || e.rules != c.Rules
	if changed || e.contact != nil {
		e.news, o.stale = true, true
	}
	o.unsaved = o.unsaved || changed
	e.take(c)
	o.place(e, identity.Position(&c.Card))
	if moved && e.check != nil {
		o.restart(e)
	}
}

// Meet checks a contact that came by another route, and remembers it for some minutes. A valid
// contact that is older than the one held is no error, and changes nothing.
func (o *Overlay) Meet(c *wire.Contact) error {
	if c == nil {
		return errors.New("the contact is missing")
	}
	if err := o.verify(c); err != nil {
		return err
	}
	if e := o.guest(c.Card.Key, keepGuests); e != nil {
		fresh := c.Seq > e.seq()
		o.record(e, c)
		if fresh && e.state != up {
			o.greet(e)
		}
	}
	return nil
}

// Learn notes unproved addresses. They never displace one that is signed, or one that works.
func (o *Overlay) Learn(hints []wire.Hint) {
	for _, hint := range hints {
		if hint.Addr == "" || len(hint.Addr) > maxAddrBytes {
			continue
		}
		e := o.guest(hint.ID, keepGuests)
		if e == nil || e.contact != nil || e.livePublic() || e.placed && !e.public || e.addr == hint.Addr {
			continue
		}
		e.addr, e.public = hint.Addr, true
		if e.check != nil {
			o.restart(e)
		} else if e.ties != 0 {
			o.greet(e)
		}
	}
}

// welcome takes a peer's own contact from its own link, if the table has a use for it.
func (o *Overlay) welcome(from host.Sender, c *wire.Contact) {
	e := o.byID[from.ID]
	if c.Card.Key != from.ID || e != nil && c.Seq <= e.seq() {
		return
	}
	if (e != nil || o.fits(identity.Position(&c.Card), true)) && o.verify(c) == nil {
		o.record(o.entryFor(from.ID), c)
		o.Heard(from)
	}
}

// wants reports whether another's word that c's owner is alive would tell this peer anything.
func (o *Overlay) wants(c *wire.Contact) bool {
	if c == nil {
		return false
	}
	if e := o.byID[c.Card.Key]; e != nil {
		return c.Seq > e.seq() || e.state != up && e.check == nil && !e.queued
	}
	return len(o.all) < maxEntries && o.fits(identity.Position(&c.Card), false)
}

// hearOf acts on a contact that passed wants, and reports whether it was sound.
func (o *Overlay) hearOf(from host.Sender, c *wire.Contact) bool {
	switch c.Card.Key {
	case o.self.id:
		o.outbid(c)
		return false
	case from.ID:
		o.welcome(from, c)
		if e := o.byID[from.ID]; e != nil && !e.informed {
			o.greet(e) // a survey does not introduce its asker
		}
		return true
	}
	if o.verify(c) != nil {
		return false
	}
	e := o.entryFor(c.Card.Key)
	restarted := e.contact != nil && c.Seq > e.seq()
	o.record(e, c)
	switch {
	case e.state == up:
	case !e.public && (e.state == unheard || restarted):
		// It cannot be dialled, so believe the report until a survey says otherwise.
		o.markUp(e)
	default:
		if e.state == down && e.dialable() {
			e.calls, o.stale = rumourCalls, true
		}
		o.greet(e)
	}
	return true
}
