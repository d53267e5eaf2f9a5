package steward

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The public files in a directory of keys.
const (
	RequestFile = peer.RequestFile
	CardFile    = "card.json"
)

// Request is the public half of new keys. Exactly one of Peer, App and Steward is set.
type Request struct {
	Peer *wire.Key `json:"peer,omitempty"`
	// Addr is empty for a peer that only dials out.
	Addr    string        `json:"addr,omitempty"`
	App     *wire.Key     `json:"app,omitempty"`
	AppID   wire.ID       `json:"app_id,omitzero"`
	Steward *wire.Steward `json:"steward,omitempty"`
	// Replaces is the card of the app's last key.
	Replaces *wire.Card `json:"replaces,omitempty"`
	// OwnerChecked is the steward's own word that a new key for an existing app came from its owner.
	OwnerChecked bool `json:"-"`
}

// Within is path, or the named file in it if it is a directory.
func Within(path, name string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, name)
	}
	return path
}

// CardName is the name of the file that answers a request's: ada.request.json gets ada.card.json.
func CardName(request string) string {
	name := filepath.Base(request)
	if stem, ok := strings.CutSuffix(name, RequestFile); ok {
		return stem + CardFile
	}
	return strings.TrimSuffix(name, ".json") + "." + CardFile
}

// NewPeer makes a home, with the request for its card in it.
func NewPeer(home string, seed identity.Seed, settings peer.Settings) (*Request, error) {
	if err := checkNoKeys(home); err != nil {
		return nil, err
	}
	if err := peer.Home(home).Create(seed, settings); err != nil {
		return nil, err
	}
	key := identity.Ed25519.Signer(seed).Key()
	request := &Request{Peer: &key, Addr: settings.Advertise}
	return request, jsonfile.Write(filepath.Join(home, RequestFile), request, jsonfile.Public)
}

// NewApp draws an app's keys, which are of no use until AcceptApp.
func NewApp(random io.Reader, name string) (*client.App, *Request) {
	app := client.NewAppKeys(random, name)
	key := identity.Ed25519.Signer(app.Signing).Key()
	app.Grant.Card.Key, app.Grant.Card.App = key, appIDOf(key)
	return &app, &Request{App: &key, AppID: app.Grant.Card.App}
}

// AcceptApp installs the card that a steward signed for an app's key.
func AcceptApp(app *client.App, admission *peer.Admission) error {
	if card := admission.Card; card.Role != wire.RoleApp || card.Key != identity.Ed25519.Signer(app.Signing).Key() || card.App != app.Grant.Card.App {
		return errors.New("the card was made for another key than this app's")
	}
	if _, err := admission.Trust(); err != nil {
		return err
	}
	app.Ring, app.Grant.Card, app.Charters, app.Peers = admission.Ring, admission.Card, admission.Charters, admission.Peers
	app.Entries = admission.Entries
	return nil
}

// Admit signs a card. quotaBytes bounds what an app may store in the whole ring; 0 is no bound.
func (s *Steward) Admit(request *Request, quotaBytes uint64) (*peer.Admission, error) {
	var card wire.Card
	switch {
	case request.Peer != nil && request.App == nil:
		card = wire.Card{Role: wire.RolePeer, Key: *request.Peer}
	case request.App != nil && request.Peer == nil:
		if _, err := s.Trust(); err != nil {
			return nil, err
		}
		if request.AppID != appIDOf(*request.App) && !request.OwnerChecked {
			return nil, fmt.Errorf("it asks for a new key to the existing app %s, which could overwrite or delete all its data: "+
				"check with that app's owner that the key is %s, and then pass --replace-key", request.AppID, request.App)
		}
		earlier, err := s.earlierCards(request)
		if err != nil {
			return nil, err
		}
		if err := s.checkQuotaBinds(request, earlier, quotaBytes); err != nil {
			return nil, err
		}
		// A quota that is carried over from a card of version 0.1 still applies to each arc.
		perArc := slices.ContainsFunc(earlier, func(old wire.Card) bool { return old.QuotaBytes == quotaBytes && !old.WholeRing })
		card = wire.Card{Role: wire.RoleApp, Key: *request.App, App: request.AppID, QuotaBytes: quotaBytes, WholeRing: quotaBytes > 0 && !perArc}
	default:
		return nil, errors.New("it is not a peer's or an app's request; stewards' requests go to `ringcohort council`")
	}
	if err := (&peer.Settings{Advertise: request.Addr}).Check(); err != nil {
		return nil, err
	}
	id, err := s.RingID()
	if err != nil {
		return nil, err
	}
	key, err := s.signer(admissionFile)
	if err != nil {
		return nil, err
	}
	admission := &peer.Admission{Ring: id, Addr: request.Addr}
	if s.trust == nil {
		admission.Card = identity.Admit(id, key, card)
		return admission, nil
	}
	if err := s.checkMayAdmit(card.Key); err != nil {
		return nil, err
	}
	card.Serial = s.trust.Charter().Serial
	admission.Card, admission.Charters, admission.Peers = identity.Admit(id, key, card), s.trust.Chain(), s.peersForCard()
	if card.Role == wire.RoleApp {
		admission.Entries = s.entries.Draw(card.Key, courier.AppEntries)
	}
	if err := s.trust.CheckCard(&admission.Card); err != nil {
		return nil, fmt.Errorf("the ring would refuse this card: %w", err)
	}
	return admission, nil
}

// checkMayAdmit also goes by the last checkpoint that the steward signed, which others may have completed.
func (s *Steward) checkMayAdmit(key wire.Key) error {
	if !slices.Contains(s.trust.Charter().Council.Stewards, s.public) {
		return errors.New("this steward is no longer on the council, and admits nobody")
	}
	if s.known.Unpublished.mayHarm() { // the card would carry it to the ring unchecked
		return fmt.Errorf("checkpoint %d may not have reached the ring: run `ringcohort publish` first", s.trust.Charter().Serial)
	}
	last, err := jsonfile.ReadOptional[lastSigned](s.path(signedFile))
	if err != nil {
		return err
	}
	if !slices.Contains(last.Revokes, key) && !slices.Contains(last.Revokes, s.public.Admission) {
		return nil
	}
	if pending, err := s.mayComplete(last); err != nil || !pending {
		return err
	}
	return fmt.Errorf("this steward has signed checkpoint %d, in which that key or her own is revoked: "+
		"if it was abandoned, complete another checkpoint, and run this again within reach of the ring", last.Serial)
}

// InvitePeer makes a home and admits it. Before there is a charter, that makes a founder.
func (s *Steward) InvitePeer(home string, seed identity.Seed, settings peer.Settings) (*peer.Admission, error) {
	key := identity.Ed25519.Signer(seed).Key()
	admission, err := s.Admit(&Request{Peer: &key, Addr: settings.Advertise}, 0)
	if err != nil {
		return nil, err
	}
	if _, err := NewPeer(home, seed, settings); err != nil {
		return nil, err
	}
	if err := s.Record(admission.Card); err != nil {
		return nil, err
	}
	return admission, jsonfile.Write(filepath.Join(home, CardFile), admission, jsonfile.Public)
}

// InviteApp makes an app that is ready to use.
func (s *Steward) InviteApp(random io.Reader, name string, quotaBytes uint64) (*client.App, error) {
	app, request := NewApp(random, name)
	admission, err := s.Admit(request, quotaBytes)
	if err != nil {
		return nil, err
	}
	return app, errors.Join(AcceptApp(app, admission), s.Record(admission.Card))
}
