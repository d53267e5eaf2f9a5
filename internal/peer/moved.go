package peer

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A --moved that is left in a service's unit must not vouch for a later restore. So it counts only if the start before
// did not have it. A note in the home says so in every backup that is made while the flag is there. An earlier backup
// may be the very files that were moved, so there is a second note outside the home. A start by another user cannot
// remove that one, so the home keeps the note that such a start has ended, and each use of the flag has its own words.

const (
	movedFile = "moved"
	endedFile = "moved.ended"
	movedNote = "This Ringcohort peer's --moved has been used. A start without that flag ends this note, %s.\n"
)

// AcceptCopy makes a stopped peer's home pass for the original at its next start, however often it is called.
func (h Home) AcceptCopy() error { return store.AcceptCopy(realFS, h.path(dataDir)) }

// outsideNotes are the places for a note that no restore of the home takes back, best first.
func (h Home) outsideNotes(self wire.Key) (notes []string) {
	home, name := realPath(string(h)), fmt.Sprintf(".ringcohort-moved-%.8x", self[:])
	if config, err := os.UserConfigDir(); err == nil {
		if within, err := filepath.Rel(home, realPath(config)); err != nil || !filepath.IsLocal(within) {
			notes = append(notes, filepath.Join(config, name))
		}
	}
	return append(notes, filepath.Join(filepath.Dir(home), name))
}

// realPath follows the links in as much of a path as exists.
func realPath(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(realPath(parent), filepath.Base(path))
	}
	return path
}

// takeMoved acts on Options.Moved, or on its absence. The home must be locked.
func (h Home) takeMoved(o Options, self wire.Key) error {
	outside, ended, inForce := h.outsideNotes(self), noteAt(h.path(endedFile)), noteAt(h.path(movedFile))
	for _, path := range outside {
		if !o.Moved || noteAt(path) == ended {
			_ = os.Remove(path)
		} else {
			inForce = cmp.Or(noteAt(path), inForce)
		}
	}
	switch {
	case !o.Moved:
		if err := os.Rename(h.path(movedFile), h.path(endedFile)); err != nil && inForce != "" {
			o.Log.Warn("the next --moved will not count until this note is removed", "why", err)
		}
		return nil
	case inForce != "":
		o.Log.Warn("--moved is ignored, since the last start had it too: take it off the command line")
	default:
		inForce = fmt.Sprintf(movedNote, rand.Text())
		if err := store.AcceptCopy(cmp.Or(o.FS, realFS), h.path(dataDir)); err != nil {
			return err
		}
	}
	note := func(path string) bool {
		if found := noteAt(path); found != "" {
			return found != ended
		}
		return safefile.MkdirAll(filepath.Dir(path)) == nil && safefile.Create(path, []byte(inForce), jsonfile.Public) == nil
	}
	if !note(h.path(movedFile)) || !slices.ContainsFunc(outside, note) {
		return fmt.Errorf("--moved has been used, but there is nowhere to note that, such as %s: start the peer again without it", filepath.Dir(outside[0]))
	}
	return nil
}

// noteAt is empty if this user can read none there.
func noteAt(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}
