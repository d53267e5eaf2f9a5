package client

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Remembered is the file in which clients keep what they have seen of a ring between runs.
type Remembered struct {
	Ring        wire.Hash            `json:"ring"`
	Checkpoints []wire.SignedCharter `json:"checkpoints"`
	Peers       []wire.Hint          `json:"peers"`
}

// AddRemembered puts the peers of such a file, if there is one of this ring, before the app's own. It also takes its
// checkpoints, which a new device would otherwise have to fetch whole.
func (a *App) AddRemembered(path string) error {
	saved, err := jsonfile.Read[Remembered](path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || saved.Ring != a.Ring {
		return err
	}
	if trust, err := identity.NewDeviceTrust(identity.Ed25519, a.Charters...); err == nil && trust.AdoptAll(saved.Checkpoints) == nil {
		a.Charters = trust.Chain()
	}
	own := slices.DeleteFunc(slices.Clone(a.Peers), func(h wire.Hint) bool { return slices.Contains(saved.Peers, h) })
	a.Peers = slices.Concat(saved.Peers, own)
	return nil
}

// WithSeen gives a file's clients some remembered peers to begin at too.
func WithSeen(a *App, peers []wire.Hint) { a.seen = peers }
