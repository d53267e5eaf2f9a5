package mempool

import (
	"maps"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app that sends an arc more than it can take is refused by the coordinator, and then turns to
// other voters. If they relayed and timed those entries, the coordinator would have to take them
// or be deposed, and its queue would grow until everything in it was too late. So voters only
// keep, for their receipts, the entries of an app that they can see filling the blocks.

const (
	// heavyBytes of one block make an app heavy, until a few blocks could have come without it.
	heavyBytes   = 32 << 10
	maxHeavyApps = 256
)

type heavyApps map[wire.ID]time.Duration

// Weigh notes the apps that fill a block, which is about to be committed.
func (m *Mempool) Weigh(b *blocklog.Block) {
	if b.Size < heavyBytes || m.Seat < 0 {
		return
	}
	now := m.Host.Elapsed()
	if len(m.heavy) >= maxHeavyApps {
		maps.DeleteFunc(m.heavy, func(_ wire.ID, until time.Duration) bool { return until <= now })
	}
	for app, size := range servedBytes(b, m.Cohort.Arc.Arc) {
		if size >= heavyBytes {
			m.heavy[app] = now + 2*m.Terms.Timeout()
		}
	}
}

// servedBytes is how much new work of each app a pending block holds. Repeats and lapsed
// transactions do not count, or a coordinator could replay them to excuse censoring.
func servedBytes(b *blocklog.Block, arc ring.Arc) map[wire.ID]int {
	bytes, counted := map[wire.ID]int{}, map[[2]wire.ID]bool{}
	for i := range b.Entries {
		signed := &b.Entries[i].Signed
		if b.Entries[i].Step != wire.StepVote || bytes[signed.Grant.Card.App] >= heavyBytes {
			continue
		}
		share := signed.Msgsize() / len(signed.Txns)
		for j := range signed.Txns {
			t := &signed.Txns[j]
			if request := [2]wire.ID{t.App, t.ID}; !counted[request] && t.Deadline >= b.Time && txn.Judged(b.Layer, arc, t) {
				counted[request] = true
				bytes[t.App] += share
			}
		}
	}
	return bytes
}

func (m *Mempool) isHeavy(entry *wire.Entry) bool {
	return entry.Step == wire.StepVote && m.heavy[entry.Signed.Grant.Card.App] > m.Host.Elapsed()
}

// InheritHeavy allows for the pause between epochs, after which clients send everything again.
func (m *Mempool) InheritHeavy(last *Mempool) {
	now := m.Host.Elapsed()
	for app, until := range last.heavy {
		if until > now {
			m.heavy[app] = now + heavyLife
		}
	}
}
