package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// One client on a home line makes six transfers a second. Nothing fails, and no cohort changes.
func TestTransfersWorkAMonthAfterTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]genesis.Age{"new": {}, "month-old": {Checkpoint: 720 * time.Hour, Cohorts: 3 * time.Hour}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: loadHomePeers(26), Arcs: 2, Age: age}, 0, 0)
			home := l.Connect(l.Genesis.App("app0"), sim.HostConfig{Link: loadHomeLink(10)})
			l.apps = append(l.apps, home)
			for i := range 8 {
				require.NoError(t, home.Put(fmt.Sprint("first", i), "so that the client knows both cohorts"))
			}
			transfers := loadStream{perSecond: 6, txn: func() client.Txn {
				order := l.random.Perm(1000)
				return client.Txn{Ops: []client.Op{
					{Kind: client.OpAdd, Key: fmt.Sprint("a", order[0]), Amount: -1}, {Kind: client.OpAdd, Key: fmt.Sprint("a", order[1]), Amount: 1},
				}}
			}}
			l.offer(20*time.Second, transfers)
			sent := home.Traffic().BytesOut
			calls := l.offer(20*time.Second, transfers)[0]
			assert.Less(t, int(home.Traffic().BytesOut-sent)/len(calls), 50_000, "bytes that the client sent for each transfer")
			l.Run(6 * time.Second)
			assert.Equal(t, len(calls), calls.answered(), "transfers answered")
		})
	}
}
