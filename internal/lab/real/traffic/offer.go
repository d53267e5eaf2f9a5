package traffic

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/load"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Offer sends a mix to the ring that an app belongs to. It uses keys of its own, under a prefix
// that no other run has, and leaves them there.
func Offer(ctx context.Context, file *client.App, mix *Mix, options ...ringcohort.Option) (*record.Record, error) {
	s, err := mix.Scenario()
	if err != nil {
		return nil, err
	}
	p, err := plan.New(s)
	if err != nil {
		return nil, err
	}
	clients := &rota{}
	for range mix.Clients {
		c, err := ringcohort.Connect(file, append(options, ringcohort.Remember(""))...)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		clients.all = append(clients.all, c)
	}
	run := "load/" + rand.Text()[:12]
	if _, err := clients.all[0].Locate(ctx, run); err != nil {
		return nil, fmt.Errorf("the ring does not answer: %w", err)
	}
	recorder, zero := record.NewRecorder(p, "load"), time.Now().Add(mix.Warmup)
	recorder.Peer(record.Peer{}) // the scenario's one peer stands for the ring, of which nothing is known
	var apps []*App
	// Each of the plan's apps is a share of the keys, so that answers are checked on many cores.
	for share := range p.Clients {
		position, err := Positions(file)
		if err != nil {
			return nil, err
		}
		loop, prefix := &load.Loop{Zero: zero, CPU: proc.CPU}, fmt.Sprintf("%s/%d/", run, share)
		apps = append(apps, start(loop, load.Config{
			Plan: p, App: share, Recorder: recorder, File: file,
			Position: func(key string) ring.Position { return position(prefix + key) },
			Client: loop.Client(func(ctx context.Context, txn client.Txn) (client.Reply, error) {
				return clients.next().Do(ctx, under(prefix, txn))
			}),
		}))
	}
	Wait(ctx, apps, zero.Add(mix.Duration+load.Overtime))
	return recorder.Finish(), ctx.Err()
}

type rota struct {
	all   []*ringcohort.Client
	turns atomic.Uint64
}

func (r *rota) next() *ringcohort.Client { return r.all[r.turns.Add(1)%uint64(len(r.all))] }

// under renames a transaction's keys and its request id, in place.
func under(prefix string, txn client.Txn) client.Txn {
	txn.RequestID = prefix + txn.RequestID
	for i := range txn.Checks {
		txn.Checks[i].Key = prefix + txn.Checks[i].Key
	}
	for i := range txn.Ops {
		txn.Ops[i].Key = prefix + txn.Ops[i].Key
	}
	return txn
}
