package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// cloggedPost gets nothing that is signed to its arc, as when the app's lane is far behind.
type cloggedPost struct{ post }

func (p cloggedPost) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	if entry.Step == wire.StepVote {
		return p.locate(at, func(courier.Delivery) {})
	}
	return p.post.submit(at, entry, insists, done)
}

func TestOneHorizonSettlesOnlyTheWritesThatHaveLapsed(t *testing.T) {
	for name, lapsed := range map[string]bool{"all have": true, "one has not": false} {
		t.Run(name, func(t *testing.T) {
			h := newHeldUp(t)
			for i := range 3 * manyUnsettled {
				h.driver.Run(txntest.ID(100+i), nil, []wire.Op{add(h.x, 1)}, timeout, func(o Outcome) { require.Equal(t, Unknown, o.Code) })
			}
			if !lapsed {
				h.After(timeout, h.driver.Run(wire.ID{9}, nil, []wire.Op{add(h.x, 1)}, maxLife, func(Outcome) {}))
			}
			h.pass(timeout + time.Second)
			require.GreaterOrEqual(t, len(h.driver.exposed), 3*manyUnsettled)
			h.driver.post = cloggedPost{h.driver.post}
			require.Equal(t, lapsed, h.settle(get(h.x)))
			h.playAll()
			if lapsed {
				require.EqualValues(t, 1000, h.balance(h.x))
			} else {
				require.Len(t, h.driver.exposed, 1)
				require.EqualValues(t, 1001, h.balance(h.x), "the write that was left could still apply")
			}
			require.Empty(t, h.driver.horizons)
		})
	}
}
