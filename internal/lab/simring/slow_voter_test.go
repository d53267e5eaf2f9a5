package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter with a downlink of 3 Mbit/s is away for 20 s, and misses about 8 MB. That is 22 s of its link.
func TestASlowVoterFetchesWhatItMissedOnce(t *testing.T) {
	t.Parallel()
	l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: loadHomePeers(26), Arcs: 1}, 2, 2)
	voters := l.Voters(0)
	slow := voters[slices.IndexFunc(voters, func(p *simring.Peer) bool { return p.Addr().Dial == "" })]
	link := loadHomeLink(1)
	link.DownBytesPerSecond = 3e6 / 8
	slow.SetLink(link)
	light := l.puts(5, 1500)
	l.offer(10*time.Second, light)
	require.True(t, slow.Holding(0).Current, "it keeps up with the light load")

	slow.PowerOff()
	missed := len(l.offer(20*time.Second, l.puts(40, 10_000))[0]) * 10_000
	slow.Restart()
	l.Filter(func(from, to *sim.Host, m wire.Message) bool {
		_, fetch := m.(*wire.Fetch)
		assert.False(t, fetch && from == slow.Host && to.Addr().Dial == "", "it fetches through a relay, though public voters serve")
		return true
	})
	received, height := slow.Traffic().BytesIn, l.Arc(0).Height
	l.offer(time.Minute, light)
	arc := slow.Holding(0)
	require.NotNil(t, arc)
	assert.True(t, arc.Current && !arc.Copying && arc.Height >= height, "a minute after its return it is at height %d of %d", arc.Height, l.Arc(0).Height)
	assert.Less(t, int(slow.Traffic().BytesIn-received), 2*missed, "bytes received")
}
