package identity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// VisitQuota leaves a steward's visit no room to store anything.
const VisitQuota = 1

// Admit signs a card with a steward's admission key.
func Admit(ringID wire.Hash, admission Signer, card wire.Card) wire.Card {
	card.Issuer = admission.Key()
	card.Signature = admission.Sign(cardDigest(ringID, card))
	return card
}

// AdmitDevice signs a device's card with its app's key.
func AdmitDevice(ringID wire.Hash, app Signer, device wire.Device) wire.Device {
	device.Signature = app.Sign(deviceDigest(ringID, device))
	return device
}

// CardClaim is the signature that a card must carry.
func CardClaim(ringID wire.Hash, card wire.Card) Claim {
	return Claim{Key: card.Issuer, Digest: cardDigest(ringID, card), Signature: card.Signature}
}

func cardDigest(ringID wire.Hash, card wire.Card) wire.Hash {
	card.Signature = wire.Signature{}
	return Digest(ringID, "card", &card)
}

func deviceDigest(ringID wire.Hash, device wire.Device) wire.Hash {
	device.Signature = wire.Signature{}
	return Digest(ringID, "device", &device)
}

// Position is a peer's place on the ring. It hashes the steward's signature, so that the peer
// cannot choose it by trying keys.
func Position(card *wire.Card) ring.Position { return ring.PositionOf(card.Signature[:]) }

// CardID names a card in a checkpoint. A peer's depends only on what a cohort says of it.
func CardID(card *wire.Card) wire.ID {
	if card.Role == wire.RolePeer {
		return MemberCardID(wire.Member{ID: card.Key, Position: Position(card)})
	}
	sum := wire.Sum("card id", card)
	return wire.ID(sum[:])
}

// MemberCardID is the CardID of the card that a member holds its seat with.
func MemberCardID(member wire.Member) wire.ID {
	sum := wire.Sum("member card id", &wire.Member{ID: member.ID, Position: member.Position})
	return wire.ID(sum[:])
}

// ErrRevoked is in the error for a card that is genuine, and has been withdrawn.
var ErrRevoked = errors.New("has been revoked")

// ErrUnknownIssuer is the error for a card that is false, or from a steward whom a later checkpoint names.
var ErrUnknownIssuer = errors.New("the card was not signed by this ring's stewards")

// CheckCard checks that a steward admitted a card and has not revoked it.
func (t *Trust) CheckCard(card *wire.Card) error { return t.CheckGrant(&wire.Grant{Card: *card}, 0) }

// CheckGrant checks a card, and the device card under it if there is one.
func (t *Trust) CheckGrant(grant *wire.Grant, now wire.Time) error {
	switch card, device := &grant.Card, grant.Device; {
	case card.Role != wire.RolePeer && card.Role != wire.RoleApp:
		return errors.New("the card is neither a peer's nor an app's")
	case !t.mayHaveIssued(card) || !t.Holds(CardClaim(t.Ring, *card)):
		return ErrUnknownIssuer
	case device != nil && (card.Role != wire.RoleApp || !t.descends(*device, card.Key)):
		return errors.New("the device's card was not signed by its app")
	}
	return t.CheckStanding(grant, now)
}

// descends reports whether an app has signed a device's card, or the pass of the same member that signed it.
func (t *Trust) descends(device wire.Device, app wire.Key) bool {
	if by := device.Issuer; by != nil {
		return device.Member != 0 && t.Holds(Claim{by.Key, deviceDigest(t.Ring, device), device.Signature}) &&
			t.descends(wire.Device{Key: by.Key, Member: device.Member, Signature: by.Signature}, app)
	}
	return t.Holds(Claim{app, deviceDigest(t.Ring, device), device.Signature})
}

// CheckStanding is the part of CheckGrant whose answer can change.
func (t *Trust) CheckStanding(grant *wire.Grant, now wire.Time) error {
	switch device := grant.Device; {
	case t.Revoked(grant.Card.Key):
		return fmt.Errorf("the card %w", ErrRevoked)
	case t.Withdrawn(&grant.Card):
		return fmt.Errorf("the key of the steward who signed the card %w", ErrRevoked)
	case device == nil:
		return nil
	case t.Revoked(device.Key), device.Issuer != nil && t.Revoked(device.Issuer.Key):
		return fmt.Errorf("the device's card %w", ErrRevoked)
	case device.Expires != 0 && now > device.Expires:
		return errors.New("the device's card has expired")
	}
	return nil
}

// Withdrawn reports whether a card's key is revoked, or its issuer's without this card being kept.
func (t *Trust) Withdrawn(card *wire.Card) bool {
	a := t.current.Load()
	return a.revoked[card.Key] || a.revoked[card.Issuer] && !a.kept[keptCard{card.Issuer, CardID(card)}]
}

// Dismissed reports whether the stewards have told a card's peer to leave.
func (t *Trust) Dismissed(card *wire.Card) bool {
	return slices.ContainsFunc(t.Charter().Clauses, func(c wire.Clause) bool {
		return c.Kind == wire.ClauseDismiss && (c.Key == card.Key || c.Key == card.Issuer)
	})
}

// IsIssuer reports whether a key is the admission key of a steward, past or present.
func (t *Trust) IsIssuer(key wire.Key) bool {
	return t.everNamed(func(s wire.Steward) bool { return s.Admission == key })
}

// mayHaveIssued lets a root key sign a steward's own visit, so that she can replace a lost admission key.
func (t *Trust) mayHaveIssued(card *wire.Card) bool {
	visit := card.IsVisit() && card.QuotaBytes == VisitQuota
	return t.everNamed(func(s wire.Steward) bool { return s.Admission == card.Issuer || s.Root == card.Issuer && visit })
}

func (t *Trust) everNamed(is func(wire.Steward) bool) bool {
	return slices.ContainsFunc(t.Chain(), func(signed wire.SignedCharter) bool { return slices.ContainsFunc(signed.Charter.Council.Stewards, is) })
}
