package peer

import (
	"log/slog"
	"os"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// checkpointsFile has a second copy of the peer's checkpoints. Without it, one whose data/ is lost or goes back would believe
// retired and revoked keys again, until it met an honest peer.
const checkpointsFile = "checkpoints"

// recallCheckpoints takes in whatever is genuine. A missing or damaged file is only written again.
func (h Home) recallCheckpoints(trust *identity.Trust) {
	var record wire.Lineage
	if stored, err := os.ReadFile(h.path(checkpointsFile)); err == nil && wire.Parse(stored, &record) == nil {
		_ = trust.Restore(record.Checkpoints...)
	}
}

// keepCheckpoints gives a function that has the file brought up to date, and does not wait for that.
func (p *Peer) keepCheckpoints(trust *identity.Trust, log *slog.Logger) (changed func()) {
	due, stop, done := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for stopping := false; !stopping; {
			select {
			case <-due:
			case <-stop:
				if stopping = true; len(due) == 0 {
					return
				}
			}
			if err := safefile.Write(p.home.path(checkpointsFile), wire.Bytes(&wire.Lineage{Checkpoints: trust.Since(0)}), jsonfile.Public); err != nil {
				log.Warn("the home has no copy of the newest checkpoint", "error", err)
			}
		}
	}()
	p.onClose(func() error {
		close(stop)
		<-done
		return nil
	})
	return func() {
		select {
		case due <- struct{}{}:
		default:
		}
	}
}
