package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestACopyOverTCPTakesEveryLaneAndLosesNothingToTheirOpening(t *testing.T) {
	w := newWorld(t)
	holder, hidden := w.peer(), w.start(w.config(wire.RolePeer, ""))
	hidden.tell(holder.at(), 1)
	holder.expect(1)
	back := host.Addr{ID: hidden.self.ID}
	allCarried := func() (all bool) {
		holder.Call(func() {
			for lane := link.BulkLane; lane < link.Lanes; lane++ {
				if k := holder.linkTo(back, lane); k == nil || k.used-k.opened < time.Millisecond {
					return
				}
			}
			all = true
		})
		return all
	}
	for salt := uint64(0); !allCarried(); salt++ {
		require.Less(t, salt, uint64(100_000))
		hidden.Post(func() { hidden.SendBulk(holder.at(), &wire.CopyFetch{Salt: salt}) })
		next(t, holder.got)
		holder.Post(func() { holder.SendBulk(back, &wire.CopyPiece{Salt: salt}) })
		next(t, hidden.got)
	}
	hidden.awaitLinks(int64(link.Lanes))
	holder.Call(func() { holder.linkTo(back, link.Lanes-1).close() })
	hidden.awaitLinks(int64(link.Lanes - 1))
	require.Empty(t, hidden.down, "a lane's end says nothing of its peer")
}
