package replica

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder that lags may learn that a card is revoked before it has fetched the blocks with that card's last writes.
// Past its room it checks those, so for a while it also goes by the checkpoints that it had before. Only for
// a while, since revoking a key is how the stewards stop a captured arc from filling disks with it.

// revokedGrace outlasts the blocks that voters keep for holders that lag.
const revokedGrace = time.Hour

var earlierKey = []byte("r")

// NoteEarlierCheckpoints gives the change that keeps those which a peer had, as it adopts another.
func NoteEarlierCheckpoints(disk kv.Reader, now time.Time, had []wire.SignedCharter) kv.Change {
	if before, ok := earlierCheckpoints(disk, now); ok {
		had = before
	}
	return kv.Change{Key: earlierKey, Value: wire.Bytes(&wire.Holding{Since: wire.TimeOf(now), Lineage: wire.Lineage{Checkpoints: had}})}
}

func earlierCheckpoints(disk kv.Reader, now time.Time) (had []wire.SignedCharter, ok bool) {
	stored := disk.Get(earlierKey)
	if stored == nil {
		return nil, false
	}
	var note wire.Holding
	kv.MustParse(stored, &note)
	return note.Lineage.Checkpoints, now.Sub(time.UnixMilli(int64(note.Since))).Abs() < revokedGrace
}

// earlier is the trust that those checkpoints amount to, which is made once for each later charter.
type earlier struct {
	trust *identity.Trust
	later *wire.Charter
}

// earlierTrust is nil unless the peer has just adopted a checkpoint.
func (e *Env) earlierTrust() *identity.Trust {
	had, ok := earlierCheckpoints(e.Disk, e.Host.Now())
	if !ok {
		return nil
	}
	if later := e.Trust.Charter(); e.earlier.later != later {
		trust, _ := identity.NewTrust(e.Trust.Scheme, append(e.Trust.Chain()[:1:1], had...)...) // nil if it fails, which admits nothing more
		e.earlier = earlier{trust, later}
	}
	return e.earlier.trust
}
