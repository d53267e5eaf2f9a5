package simring_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Eight of 27 peers have 5 MB each. An app stores 6 MB, so they give the arc up, and then deletes it all.
// Three hours later, seven of the other peers die, ten minutes apart.
func TestAPeerThatShedItsLastArcOffersAgain(t *testing.T) {
	t.Parallel()
	for name, megabytes := range map[string]int{"control, the data always fits": 2, "it is too large for a while": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peers := simring.Servers(27)
			for i := range 8 {
				peers[i].Capacity = 5e6
			}
			w := newHonestRing(t, simring.Config{Peers: peers, Settings: unsplit})
			small, large := w.Peers[:8], w.Peers[8:]
			for i := range megabytes * 4 {
				require.NoError(t, w.app.Put(fmt.Sprint("photo", i), strings.Repeat("x", 250_000)))
				w.Run(20 * time.Second)
			}
			w.Run(5 * time.Minute)
			for i := range megabytes * 4 {
				_, err := w.app.Do(client.Op{Kind: client.OpDelete, Key: fmt.Sprint("photo", i)})
				require.NoError(t, err)
			}
			w.Run(3 * time.Hour)
			holding := slices.DeleteFunc(slices.Clone(small), func(p *simring.Peer) bool { return p.Holding(0) == nil })
			t.Logf("the arc has %d bytes, and %d of the 8 small peers hold it", w.Arc(0).Bytes, len(holding))
			for _, p := range large[:7] {
				p.Kill()
				w.Run(10 * time.Minute)
			}
			err := w.serves("k", time.Minute)
			up, _ := w.census(0)
			t.Logf("%d of 19 voters are running, of 20 live peers that have room", up)
			require.NoError(t, err)
			require.Equal(t, 19, up)
		})
	}
}
