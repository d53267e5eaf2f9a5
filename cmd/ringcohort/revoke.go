package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// readGrant reads the card in a card file, a home, an app file or a device file.
func readGrant(path string) (*wire.Grant, bool) {
	if admission, err := jsonfile.Read[peer.Admission](steward.Within(path, steward.CardFile)); err == nil && admission.Card.Role != 0 {
		return &wire.Grant{Card: admission.Card}, true
	}
	app, err := client.LoadApp(path)
	if err != nil {
		return nil, false
	}
	return &app.Grant, true
}

// readKeys takes a steward's request or directory to mean her admission key.
func readKeys(names []string) ([]wire.Key, error) {
	keys := make([]wire.Key, len(names))
	for i, name := range names {
		if grant, ok := readGrant(name); ok {
			keys[i] = grant.Holder()
		} else if request, err := jsonfile.Read[steward.Request](steward.Within(name, steward.RequestFile)); err == nil && request.Steward != nil {
			keys[i] = request.Steward.Admission
		} else if errors.Is(err, fs.ErrPermission) {
			return nil, err
		} else if keys[i].UnmarshalText([]byte(name)) != nil {
			return nil, fmt.Errorf("%s is not a key of 64 hexadecimal digits, a card file, a home, an app file or a steward's request", name)
		}
	}
	return keys, nil
}

// clientKeys has the keys of the app and device files among names. A card alone could name a peer's key.
func clientKeys(names []string) (keys []wire.Key) {
	for _, name := range names {
		if app, err := client.LoadApp(name); err == nil && identity.Ed25519.Signer(app.Signing).Key() == app.Grant.Holder() {
			keys = append(keys, app.Grant.Holder())
		}
	}
	return keys
}

type keepFlag struct {
	Keep []string `placeholder:"CARD" help:"More cards to keep, beside those that the stewards and peers know of: card files, homes, app files, or a steward's register.json."`
}

// record adds the cards to the steward's register, and gives those that came from other registers.
func (f keepFlag) record(s *steward.Steward) (sent []wire.Card, err error) {
	trust, err := s.Trust()
	if err != nil {
		return nil, err
	}
	var cards []wire.Card
	for _, path := range f.Keep {
		if registered, err := steward.ReadRegister(path); err == nil && len(registered) > 0 {
			sent = append(sent, registered...)
			continue
		}
		grant, ok := readGrant(path)
		if !ok {
			return nil, fmt.Errorf("%s is not a card file, a home, an app file or a steward's register", path)
		}
		if err := trust.CheckCard(&grant.Card); err != nil {
			return nil, fmt.Errorf("%s cannot be kept: %w", path, err)
		}
		cards = append(cards, grant.Card)
	}
	return sent, s.Record(append(cards, sent...)...)
}

type revokeCommand struct {
	Keys []string `arg:"" name:"key" help:"Keys in hexadecimal, or the card files, homes, app files, device files or stewards' requests that have them."`
	draftFlags
	// KeepExisting ends an admission key without putting out the peers and apps that it admitted; the gain was not measured.
	// It is off because a thief's cards may be among those kept. Turn it on if the key was lost, and not misused. See
	// journal/revocation.md.
	KeepExisting bool `help:"Of a steward's admission key: keep the cards that it is known to have signed."`
	keepFlag
	outageFlag
}

func (*revokeCommand) Help() string {
	return "A revocation cannot be undone. One that would stop an arc is refused.\n\n" +
		examples("revoke lost-phone.json ada.card.json --steward steward", "revoke bo.request.json --keep-existing --steward steward")
}

func (c *revokeCommand) Run(ctx context.Context) error {
	keys, err := readKeys(c.Keys)
	if err != nil {
		return err
	}
	if len(c.Keep) > 0 && !c.KeepExisting {
		return errors.New("--keep needs --keep-existing")
	}
	return c.draft(ctx, func(s *steward.Steward) (steward.Changes, error) {
		changes := steward.Changes{AcceptOutage: c.AcceptOutage, KeepAnchors: true, Clients: clientKeys(c.Keys)}
		trust, err := s.Trust()
		if err != nil {
			return changes, err
		}
		for _, key := range keys {
			if c.KeepExisting && trust.IsIssuer(key) {
				changes.End = append(changes.End, key)
			} else {
				changes.Revoke = append(changes.Revoke, key)
			}
		}
		if c.KeepExisting && len(changes.End) == 0 {
			return changes, errors.New("--keep-existing is for a steward's admission key, and none of these is one")
		}
		_, err = c.record(s)
		return changes, err
	})
}

// publishEverywhere fails unless every arc has the steward's revocations.
func (f accessFlags) publishEverywhere(ctx context.Context, s *steward.Steward) error {
	doubt := f.publish(ctx, s)
	if doubt != nil && (!errors.Is(doubt, steward.ErrUnsure) || s.ChangesCouncil()) { // or else the phones' word may settle it
		return doubt
	}
	if trust, err := s.Trust(); err != nil || len(trust.Charter().Revoked) == 0 {
		return errors.Join(doubt, err)
	}
	if s.IsOut() {
		fmt.Println("Peers no longer answer this steward. A sitting one makes sure that every arc has the change, with `ringcohort publish`.")
		return doubt
	}
	arcs, err := s.Unconfirmed(ctx, f.access())
	if err != nil || len(arcs) == 0 {
		return err
	}
	const shown = 20
	return errors.Join(doubt, client.Errorf(client.CodeUnavailable, "the revocation is in force but for %d arcs, which did not confirm it and may still obey the key: %s. "+
		"Run `ringcohort publish` once they are back, or recovered. If the council has changed, have another steward revoke again", len(arcs), arcs[:min(len(arcs), shown)]))
}

type dismissCommand struct {
	Keys []string `arg:"" name:"key" help:"Peers, named as for revoke. A steward's admission key means every peer that it admitted."`
	draftFlags
}

func (*dismissCommand) Help() string {
	return "The peers hand their arcs over as if their owners had run `leave`, and take no more. " +
		"Their cards hold until they are revoked. This cannot be undone.\n\n" + examples("dismiss ada.card.json bo.card.json --steward steward")
}

func (c *dismissCommand) Run(ctx context.Context) error {
	keys, err := readKeys(c.Keys)
	if err != nil {
		return err
	}
	return c.draft(ctx, func(*steward.Steward) (steward.Changes, error) {
		return steward.Changes{Dismiss: keys, KeepAnchors: true}, nil
	})
}
