package ringcohort

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/cachedir"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	rememberedPeers = 32
	rememberEvery   = time.Minute
	memorySuffix    = ".seen"
	cohortsSuffix   = ".cohorts"
	heightsSuffix   = ".heights"
)

// Remember names the file that keeps live peers' addresses and the newest checkpoint between runs, so that a
// client still finds the ring when the peers in its app file have all left. A folder with ".cohorts" added keeps each
// arc's cohort, which saves a lookup. They hold no secrets, and nothing in them is trusted. Any number of clients of one ring may share them.
//
// By default Open uses the app file's name with ".seen" added, and Connect a file in the user's cache directory. An empty path keeps nothing.
//
// A file with ".check-" added to the name is trusted. It keeps how far the check of an app file with no checksum has got.
// So is a folder with ".unsettled" added, where each write is noted before it is sent, so that the next client can withdraw it.
// So is one with ".heights" added, which says how far each arc has been seen to get. An arc that has gone back is unavailable until that is deleted.
//
// It is written within a minute of news, and by Close. A write whose note cannot be stored, as on a full disk, gives
// ErrUnavailable, unless the place has been read-only from the start. No other trouble with these files fails a request: Close
// reports it, if the path was named here.
func Remember(path string) Option { return func(s *settings) { s.memory, s.chosen = path, true } }

// cachedMemory is empty if the user has no cache directory.
func cachedMemory(app *App) string {
	dir, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(dir, "ringcohort", fmt.Sprintf("%.16s-%.16s%s", app.Ring, app.Grant.Card.App, memorySuffix))
}

// memo is the content of that file.
type memo client.Remembered

type memory struct {
	path   string
	trust  *identity.Trust
	saving sync.Mutex
	// chosen is whether the program named the path.
	chosen bool
	// checkPath is empty unless the app file is being checked.
	checkPath string
	notebook  *notebook
	heights   *cachedir.Dir
}

// recall adopts the file's checkpoints that the stewards signed, and returns what it holds of this ring.
func (m *memory) recall() (memo, error) {
	saved, err := jsonfile.Read[memo](m.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return memo{}, nil
	case err != nil: // it may be some other file, named by mistake
		return memo{}, fmt.Errorf("%w; name another file, or remove this one if it only ever held remembered peers", err)
	case saved.Ring != m.trust.Ring:
		return memo{}, nil
	}
	saved.Checkpoints = slices.DeleteFunc(saved.Checkpoints, func(c wire.SignedCharter) bool { return m.trust.Adopt(&c) != nil })
	saved.Peers = saved.Peers[:min(len(saved.Peers), rememberedPeers)]
	return *saved, nil
}

// save merges with the file as it is now, and replaces it whole. Of two clients that save at the same
// moment one's news is lost, and learnt again later.
func (c *Client) save() error {
	m := c.memory
	m.saving.Lock()
	defer m.saving.Unlock()
	var working, untried []wire.Hint
	var failed []wire.Key
	c.loop.Call(func() {
		c.core.SaveSeen()
		working, untried, failed = c.core.Known()
	})
	if len(working) == 0 {
		return nil // a client that is offline would forget everyone
	}
	old, err := m.recall()
	if err == nil {
		err = c.saveCheck()
	}
	if err != nil {
		return unremembered(err)
	}
	next := memo{Ring: m.trust.Ring, Checkpoints: m.trust.ToRemember(old.Checkpoints)}
	// Half of the places go to what is already there, so that one run among liars cannot take them all.
	fresh := slices.Concat(working, untried)
	split := min(len(fresh), rememberedPeers/2)
	for _, hint := range slices.Concat(fresh[:split], old.Peers, fresh[split:]) {
		if len(next.Peers) < rememberedPeers && !slices.Contains(failed, hint.ID) &&
			!slices.ContainsFunc(next.Peers, func(kept wire.Hint) bool { return kept.ID == hint.ID }) {
			next.Peers = append(next.Peers, hint)
		}
	}
	if next.serial() == old.serial() && len(next.Checkpoints) == len(old.Checkpoints) && !slices.ContainsFunc(next.Peers, func(h wire.Hint) bool { return !slices.Contains(old.Peers, h) }) {
		return nil
	}
	return unremembered(jsonfile.Write(m.path, next, jsonfile.Public))
}

func (m memo) serial() uint64 {
	if len(m.Checkpoints) == 0 {
		return 0
	}
	return m.Checkpoints[len(m.Checkpoints)-1].Charter.Serial
}

func unremembered(err error) error {
	if err == nil {
		return nil
	}
	return client.Errorf(client.CodeInvalid, "cannot remember the ring's peers: %v", err)
}

func (c *Client) keepSaving() {
	for ticks := time.Tick(rememberEvery); ; {
		select {
		case <-ticks:
			_ = c.save() // Close tries again, and reports
		case <-c.loop.Done():
			return
		}
	}
}
