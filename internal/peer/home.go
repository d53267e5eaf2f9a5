package peer

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Home is the directory that holds one peer: its identity and settings, and data/.
type Home string

const (
	keyFile      = "key.json"
	cardFile     = "card.json"
	settingsFile = "settings.json"
	// startedFile lies outside data/, so that a peer whose data is lost is never founded again.
	startedFile = "started.json"
	controlFile = "control.json"
	dataDir     = "data"
	syncedFile  = dataDir + store.MarkSuffix
)

// lockPatience outlasts a killed peer's exit, and a command that only looks at the lock.
const lockPatience = time.Second

// KeyFile is a private key as it is stored.
type KeyFile struct {
	Seed identity.Seed `json:"seed"`
}

// Admission is a steward's answer to a request: a card, and the way into its ring. It is public.
type Admission struct {
	jsonfile.Notice
	Ring wire.Hash `json:"ring"`
	Card wire.Card `json:"card"`
	// Addr is where the peer asked to be reached.
	Addr string `json:"addr,omitempty"`
	// Charters and Peers are empty if the card was signed before the ring had a charter.
	Charters []wire.SignedCharter `json:"charters,omitempty"`
	Peers    []wire.Hint          `json:"peers,omitempty"`
	// Entries are for an app of a large ring.
	Entries courier.Entries `json:"entries,omitempty"`
}

type started struct {
	At      time.Time `json:"at"`
	Founder bool      `json:"founder"`
	// Card outlives a lost card.json. It is zero in homes that the first release started.
	Card wire.ID `json:"card,omitzero"`
}

func (h Home) path(name string) string { return filepath.Join(string(h), name) }

// Create makes a home that has a private key and no card yet.
func (h Home) Create(seed identity.Seed, settings Settings) error {
	if err := settings.Check(); err != nil {
		return err
	}
	if err := h.checkUnused(); err != nil {
		return err
	}
	if err := jsonfile.Create(h.path(keyFile), KeyFile{Seed: seed}, jsonfile.Secret); err != nil {
		return err
	}
	return h.saveSettings(&settings)
}

// Accept installs the card that a steward signed for this home's key.
func (h Home) Accept(admission *Admission) error {
	seed, err := h.seed()
	if err != nil {
		return err
	}
	if _, err := admission.trust(seed); err != nil {
		return err
	}
	if err := h.MayTake(admission); err != nil {
		return err
	}
	return jsonfile.Write(h.path(cardFile), admission, jsonfile.Public)
}

// HasCard reports whether a card has been accepted.
func (h Home) HasCard() bool { return jsonfile.Exists(h.path(cardFile)) }

// MayTake refuses a card that would move a peer which has already run.
func (h Home) MayTake(admission *Admission) error {
	old, err := jsonfile.Read[Admission](h.path(cardFile))
	moves := err == nil && old.Card != admission.Card && jsonfile.Exists(h.path(startedFile))
	if mark, err := jsonfile.Read[started](h.path(startedFile)); err == nil && mark.Card != (wire.ID{}) {
		moves = mark.Card != identity.CardID(&admission.Card)
	}
	if moves {
		return fmt.Errorf("%s has already run under another card, which fixed its position: accept that one again, or make a new home", h)
	}
	return nil
}

func (h Home) seed() (identity.Seed, error) {
	key, err := jsonfile.Read[KeyFile](h.path(keyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return identity.Seed{}, fmt.Errorf("%s is not a peer's home: make one with `ringcohort keygen peer` or `ringcohort invite peer`", h)
	}
	if err != nil {
		return identity.Seed{}, err
	}
	return key.Seed, nil
}

func (h Home) admission() (*Admission, error) {
	admission, err := jsonfile.Read[Admission](h.path(cardFile))
	switch {
	case err == nil || errors.Is(err, fs.ErrPermission):
		return admission, err
	case jsonfile.Exists(h.path(startedFile)):
		return nil, fmt.Errorf("%w; give the card that it had to `ringcohort accept` again, or make a new home", err)
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no card yet: send its request.json to a steward, and give the answer to `ringcohort accept`", h)
	}
	return nil, err
}

// trust checks that an admission is for the peer with the given key.
func (a *Admission) trust(seed identity.Seed) (*identity.Trust, error) {
	if a.Card.Role != wire.RolePeer || a.Card.Key != identity.Ed25519.Signer(seed).Key() {
		return nil, errors.New("the card was made for another key than this home's")
	}
	return a.Trust()
}

// Trust checks the card against the charter that came with it.
func (a *Admission) Trust() (*identity.Trust, error) {
	if len(a.Charters) == 0 {
		return nil, errors.New("the card was signed before the ring had a charter: a founder runs `ringcohort found`, " +
			"and anyone else asks the steward to admit them again")
	}
	trust, err := identity.NewTrust(identity.Ed25519, a.Charters...)
	if err != nil {
		return nil, err
	}
	return trust, trust.CheckCard(&a.Card)
}

// lock keeps a second process out of the home. The system releases it when this one dies.
func (h Home) lock(patience time.Duration) (*safefile.Lock, error) {
	lock, err := safefile.LockDir(string(h), patience)
	if errors.Is(err, safefile.ErrLocked) {
		return nil, fmt.Errorf("%w in %s: stop it first", errRunning, h)
	}
	return lock, err
}

var errRunning = errors.New("a peer is already running")

func (h Home) markStarted(card *wire.Card, founder bool) error {
	if jsonfile.Exists(h.path(startedFile)) {
		return nil
	}
	return jsonfile.Write(h.path(startedFile), started{At: time.Now().UTC(), Founder: founder, Card: identity.CardID(card)}, jsonfile.Public)
}
