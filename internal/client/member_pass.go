package client

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/base64"
	"encoding/json"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// passGeneration is above the first, so that a pass's own secret keys its fingerprints, and a lost phone cannot test guesses at later values.
	passGeneration = 2
	// guestGeneration tells a guest's secret from those of version 0.4, which any of the app's devices could derive.
	guestGeneration = 3
	linkPrefix      = "ringcohort:join#"
	maxLinkedBytes  = 64 << 20
	// epochsBegin is the start of 2026, in seconds.
	epochsBegin = 1_767_225_600
)

// passSecret opens a pass's grants.
func (k *keyring) passSecret(member, pass wire.ShortID) identity.Seed {
	newest := k.members.secrets[len(k.members.secrets)-1]
	return identity.Seed(k.derive(newest.Secret, "ringcohort pass 1 "+member.String()+pass.String()))
}

// MayManage refuses any file but the owner's own, of an app with members.
func MayManage(a *App) error {
	switch {
	case !a.Members:
		return errNoMembers()
	case a.Grant.Device != nil:
		return Errorf(CodeDenied, "only the app's own file manages members and accounts")
	}
	return nil
}

func errNoMembers() *Error {
	return Errorf(CodeInvalid, "this app cannot have members: make one with `ringcohort keygen app --members`, and move the keys by export and import")
}

// NewPass makes a member's file from the owner's. It has none of the app's secrets, and no charters or peers.
func NewPass(owner *App, scheme identity.Scheme, signing identity.Seed, member wire.ShortID, expires wire.Time) *App {
	scheme, k := cmp.Or(scheme, identity.Ed25519), newKeyring(owner)
	card := identity.AdmitDevice(owner.Charters[0].Charter.Ring, scheme.Signer(owner.Signing), wire.Device{Key: scheme.Signer(signing).Key(), Member: member, Expires: expires})
	file := &App{Format: AppFormat, Name: owner.Name, Grant: wire.Grant{Card: owner.Grant.Card, Device: &card}, Signing: signing, Members: true, Naming: namingOf(k, owner)}
	// It blinds request ids, which must outlast a reset.
	file.Blinding = identity.Seed(k.derive(owner.Blinding, "ringcohort member 1 "+member.String()))
	file.Sealing = []SealingSecret{{passGeneration, k.passSecret(member, file.Grant.Acting().Pass)}}
	file.Private = Privately(owner, file.Grant.Acting().Pass)
	Vouch(file)
	return file
}

// Privately is a secret that the owner shares with one pass, or with 0, with none. Unlike the others, her devices cannot derive it.
func Privately(owner *App, pass wire.ShortID) identity.Seed {
	return identity.Seed((&keyring{app: owner.Grant.Card.App}).derive(owner.Signing, "ringcohort private 1 "+pass.String()))
}

// NewGuest makes the file that may take a pass. Its secret follows from its own signing key alone, so no other file can open the invitation.
// Its card has no date, which a wrong clock would spoil: its grant lapses by the ring's time.
func NewGuest(owner *App, scheme identity.Scheme, signing identity.Seed, pass wire.ShortID) *App {
	guest := NewPass(owner, scheme, signing, pass, 0)
	guest.Sealing = []SealingSecret{{guestGeneration, identity.Seed(newKeyring(guest).derive(signing, "ringcohort guest 1"))}}
	Vouch(guest)
	return guest
}

// NextPass makes another file of a member's, with a signing key of its own. That has no right until the member's lists name it.
func NextPass(pass *App, scheme identity.Scheme, signing identity.Seed) *App {
	scheme, file, card := cmp.Or(scheme, identity.Ed25519), *pass, *pass.Grant.Device
	file.Signing, file.Issuing, file.Unclaimed = signing, cmp.Or(pass.Issuing, pass.Signing), false
	card.Key, card.Issuer = scheme.Signer(signing).Key(), cmp.Or(card.Issuer, &wire.Issuer{Key: card.Key, Signature: card.Signature})
	file.Grant.Device = new(identity.AdmitDevice(pass.Charters[0].Charter.Ring, scheme.Signer(file.Issuing), card))
	return &file
}

// OnRingOf gives a file another's way into the ring.
func OnRingOf(file, other *App) *App {
	file.Ring, file.Charters, file.Peers = other.Ring, other.Charters, slices.Clone(other.Peers)
	file.Entries = other.Entries.Draw(file.Grant.Holder(), courier.LinkEntries)
	return file
}

// LinkOf writes a guest's file as an invitation. It lacks the secret that names groups.
func LinkOf(guest App) string {
	guest.Naming, guest.Private = identity.Seed{}, identity.Seed{}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression) // nothing here can fail
	_ = json.NewEncoder(w).Encode(guest)
	_ = w.Close()
	return linkPrefix + base64.RawURLEncoding.EncodeToString(packed.Bytes())
}

// ParseLink undoes LinkOf. Only what follows the # counts, so a web page's address may stand before it.
func ParseLink(link string) (*App, error) {
	packed, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(link[strings.LastIndexByte(link, '#')+1:]))
	data, damage := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxLinkedBytes))
	if err == nil && damage == nil {
		if guest, err := ParseApp(data); err == nil && guest.Members && guest.Grant.Acting() != nil {
			if guest.Sealing[0].Generation < guestGeneration {
				return nil, Errorf(CodeNotFound, "the invitation was made by version 0.4, so the app's devices could read it: ask the app's owner to upgrade, and reset the member")
			}
			return guest, nil
		}
	}
	return nil, Errorf(CodeInvalid, "that is not a whole invitation: it begins with %s, and must not be cut short", linkPrefix)
}

// GenerationAfter is a group's next. It follows the clock, so that none comes again after a restore or a recovery.
func GenerationAfter(last txn.Generation, owner *App, now time.Time) txn.Generation {
	newest := txn.Generation(owner.Sealing[len(owner.Sealing)-1].Generation)
	return max(last+1, newest<<32|txn.Generation(min(max(now.Unix()-epochsBegin, 1), math.MaxInt32)))
}

// GroupNamed is a group's name without braces.
func GroupNamed(group string) (string, error) {
	if err := cmp.Or(checkGroup(group), checkUnreserved(group)); err != nil {
		return "", err
	}
	return groupOf(group), nil
}

// checkUnreserved passes the keys of an account's group, which may be a till.
func checkUnreserved(name string) *Error {
	group := groupOf(name)
	if member, currency, ok := ParseAccount(group); ok && currency != "" && group == AccountGroup(member, currency) && (name == group || name[0] == '{') {
		return nil
	}
	if strings.HasPrefix(name, recordPrefix) || strings.HasPrefix(group, recordPrefix) {
		return Errorf(CodeInvalid, "%.100q is reserved: in an app with members, no key or group begins with %s", name, recordPrefix)
	}
	return nil
}

// IsReserved reports whether an app with members can have no such key but a record.
func IsReserved(key string) bool { return checkUnreserved(key) != nil }

func (k *keyring) isReserved(key string) bool { return k.members != nil && IsReserved(key) }
