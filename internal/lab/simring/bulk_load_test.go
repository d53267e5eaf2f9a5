package simring_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// workingDisk tells of each block that its peer stores.
type workingDisk struct {
	kv.Disk
	stored func(bytes int)
}

func (d workingDisk) Write(changes []kv.Change, cleared ...kv.Range) {
	d.Disk.Write(changes, cleared...)
	for _, c := range changes {
		if kv.IsBrief(c.Key) {
			d.stored(len(c.Value))
		}
	}
}

// Three voters of seven, so one of any super-majority, take seconds to run a block of all that the writers have under way.
func TestABulkLoadGoesOnAtTheSlowerVotersPace(t *testing.T) {
	t.Parallel()
	const writers, values, valueBytes, slowBytesPerSecond = 128, 20, 1100, 0.7e6
	var l *loadRig
	peers, slow := make([]simring.PeerConfig, 7), map[int]bool{}
	for i := range peers {
		var free time.Duration
		work := func(bytes int) {
			if !slow[i] {
				return
			}
			p := l.Peers[i]
			until := max(free, p.Elapsed()) + time.Duration(float64(bytes)/slowBytesPerSecond*float64(time.Second))
			free = until
			p.Freeze()
			l.At(until, func() {
				if free == until {
					p.Thaw()
				}
			})
		}
		peers[i] = simring.PeerConfig{
			Link: sim.Link{RTT: 1500 * time.Microsecond}, Sync: 3 * time.Millisecond,
			WrapDisk: func(d kv.Disk) kv.Disk { return workingDisk{d, work} },
		}
	}
	l = newLoadRig(t, simring.Config{World: sim.Config{Seed: 1, Workers: 1}, Peers: peers, Arcs: 1}, 1, 1)
	for _, p := range l.Voters(0)[4:] {
		slow[p.Index()] = true
	}

	app, saved := l.apps[0], 0
	var write func(requestID string, group int)
	write = func(requestID string, group int) {
		txn := client.Txn{RequestID: requestID}
		for i := range values {
			txn.Ops = append(txn.Ops, client.Op{Kind: client.OpPut, Key: fmt.Sprintf("{g%d}%d", group, i), Value: make([]byte, valueBytes)})
		}
		app.Client.Do(txn, app.Timeout, func(_ client.Reply, err error) {
			if failure, failed := errors.AsType[*client.Error](err); failed {
				l.At(app.Elapsed()+time.Duration(l.random.Int64N(5e8)), func() { write(failure.RequestID, group) })
				return
			}
			saved++
			l.At(app.Elapsed(), func() { write("", group+writers) })
		})
	}
	for group := range writers {
		write("", group)
	}
	const span = 10 * time.Second
	carried := slowBytesPerSecond * span.Seconds() / (values * valueBytes)
	for range 4 {
		saved = 0
		l.Run(span)
		t.Logf("%d saved, where the slower voters can run about %.0f", saved, carried)
		assert.Greater(t, float64(saved), carried/5)
	}
}
