package peer

import (
	"errors"
	"log/slog"

	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// littleMemoryBytes is about the least in which a peer outlives a burst of large writes.
const littleMemoryBytes = 256 << 20

func warnOfLittleMemory(log *slog.Logger) {
	if bytes := transport.ThisMachine().MemoryBytes; bytes < littleMemoryBytes && log != nil {
		log.Warn("large writes could use up this peer's memory: allow it 1 GB, and 1.3 GB more under `ulimit -v`", "usable_bytes", bytes)
	}
}

// lockToRun takes the home for a peer, unless its file system cannot keep one safe.
func (h Home) lockToRun() (*safefile.Lock, error) {
	if draft, err := safefile.Begin(h.path(controlFile), safefile.Secret); err == nil {
		draft.Discard()
	} else if errors.Is(err, safefile.ErrExposed) {
		return nil, err
	}
	lock, err := h.lock(lockPatience)
	// A full XFS has no room even for an empty file. No peer is running, or that file would be there.
	for safefile.IsFull(err) && store.ShedBallast(h.path(dataDir)) {
		lock, err = h.lock(lockPatience)
	}
	return lock, err
}

// rememberFlags carries on if the settings cannot be replaced, since whatever gave the flags can give them again.
func (p *Peer) rememberFlags(log *slog.Logger) error {
	err := p.home.saveSettings(p.settings)
	if errors.Is(err, safefile.ErrMounted) {
		log.Warn("flags will not be remembered", "error", err)
		return nil
	}
	return err
}
