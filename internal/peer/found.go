package peer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxHints is how many peers' addresses an admission carries.
const maxHints = 16

// Hints picks public founders from all round the ring, for a newcomer to begin from.
func Hints(founders []wire.Founder) []wire.Hint {
	public := slices.DeleteFunc(slices.Clone(founders), func(f wire.Founder) bool { return f.Addr == "" })
	hints := make([]wire.Hint, min(len(public), maxHints))
	for i := range hints {
		founder := &public[i*len(public)/len(hints)]
		hints[i] = wire.Hint{ID: founder.Card.Key, Addr: founder.Addr}
	}
	return hints
}

// Found records that this peer's first arcs begin empty. That is true only once, so a home that
// has been founded or has run is refused, whatever became of its data. The caller has checked
// the founding's cohorts against its charter. files is nil for the real file system.
func (h Home) Found(founding *wire.Founding, files vfs.FS) error {
	seed, err := h.seed()
	if err != nil {
		return err
	}
	lock, err := h.lock(lockPatience)
	if err != nil {
		return err
	}
	defer lock.Close()
	if jsonfile.Exists(h.path(startedFile)) || jsonfile.Exists(h.path(dataDir)) || jsonfile.Exists(h.path(syncedFile)) {
		return fmt.Errorf("%s has already been founded or run, and founding it again could lose saved writes. "+
			"Start it with `ringcohort peer --home %[1]s`; if its data is gone, it will copy its arcs from other peers", h)
	}
	self := identity.Ed25519.Signer(seed).Key()
	i := slices.IndexFunc(founding.Founders, func(f wire.Founder) bool { return f.Card.Key == self })
	if i < 0 {
		return fmt.Errorf("%s is not one of this charter's founders: have it admitted, and it will join the running ring", h)
	}
	founder := &founding.Founders[i]
	admission := &Admission{
		Ring: founding.Charter.Charter.Ring, Card: founder.Card, Addr: founder.Addr,
		Charters: []wire.SignedCharter{founding.Charter}, Peers: Hints(founding.Founders),
	}
	if err := h.Accept(admission); err != nil {
		return err
	}
	// The mark comes first. A crash then leaves a peer that joins like any other, which is safe.
	if err := h.markStarted(&founder.Card, true); err != nil {
		return err
	}
	disk, err := store.Open(store.Config{Dir: h.path(dataDir), Owner: self[:], NoticeCopies: true, WitnessDir: store.VolatileDir(), FS: cmp.Or(files, realFS)})
	if err == nil {
		disk.Write([]kv.Change{{Key: kv.MayBeOldKey}}) // it is new
		err = errors.Join(node.Found(disk, self, founding), disk.Close())
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(h.path(dataDir)), os.RemoveAll(h.path(syncedFile)), os.Remove(h.path(startedFile)))
	}
	return nil
}
