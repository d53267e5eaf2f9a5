package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestPagesGrowAgainAfterACutThoughTheRingIsFar(t *testing.T) {
	t.Parallel()
	for _, rtt := range []time.Duration{3 * time.Second, 6 * time.Second} {
		r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 1)
		app := r.NewApp("shop")
		var ops []client.Op
		for i := range 100 {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("{club}", i)})
		}
		_, err := app.Do(ops...)
		require.NoError(t, err)
		phone := r.Connect(app.File, sim.HostConfig{Link: sim.Link{RTT: rtt}})
		heal := r.Partition(phone.Host)
		for range 3 {
			_, err = changesSince(t, r, phone.Client, "club", "")
			require.Error(t, err)
		}
		heal()
		r.Run(time.Minute)
		var page client.Changes
		for range 80 {
			page, err = changesSince(t, r, phone.Client, "club", "")
		}
		require.NoError(t, err)
		require.Equal(t, 100, len(page.Entries), rtt)
	}
}
