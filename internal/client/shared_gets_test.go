package client_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The reader is so far away that many writes are saved while each answer is on its way.
func TestEverySharedGetHasWhatWasSavedBeforeItBegan(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1, Link: sim.Link{RTT: 4 * time.Millisecond}}, simring.Servers(4), 1)
	writer := r.NewApp("shop")
	reader := r.Connect(writer.File, sim.HostConfig{Link: sim.Link{RTT: 400 * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: 0.03}})
	reader.Timeout = time.Minute
	nonces := map[wire.ID]bool{}
	reader.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if read, ok := m.(*wire.Read); ok {
			for _, q := range read.Queries {
				nonces[q.Nonce] = true
			}
		}
		return m
	})
	r.After(5*time.Second, func() { r.Coordinator(0).PowerOff() })
	var gets []*simring.Call
	var saved []int64
	random := rand.New(rand.NewPCG(1, 1))
	for balance := range int64(500) {
		_, err := writer.Do(addOp("k", 1))
		require.NoError(t, err)
		for range 6 {
			gets, saved = append(gets, reader.Go(client.Txn{Ops: []client.Op{getOp("k")}})), append(saved, balance+1)
			r.Run(time.Duration(1+random.IntN(2000)) * time.Microsecond)
		}
	}
	for i, get := range gets {
		reply, err := get.Wait()
		require.NoError(t, err)
		require.GreaterOrEqual(t, reply.Results[0].Number, saved[i])
	}
	require.Less(t, len(nonces), len(gets)/2, "set-up: they share")
}
