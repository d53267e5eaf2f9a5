package search

import (
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// WholeCohort is every voter of one arc, against another arc in which they have no place.
var WholeCohort = &Game{
	Name: "captured", found: foundTwoArcs, finish: finishCaptured, phrases: 10,
	moves: []move{
		{"enlist", enlist, 3}, {"spoil", spoil, 3}, {"certify", certifyBlock, 6}, {"hand over", handOver, 2},
		{"answer", answerFalsely, 3}, {"restart", restartHolder, 1}, {"stuff", stuff, 3}, {"split", split, 1},
		{"bridge", bridgeOver, 1},
	},
}

// capture is the liars' arc, as they say that it is, and the arc that they must not harm.
type capture struct {
	app *simring.App
	// near lies in the liars' arc. far lies in the other, which holders keep, and is a counter of balance.
	near, far string
	other     wire.Cohort
	holders   []*simring.Peer

	own *lineage.Proved
	// base and data are the state that the liars serve, with smuggled first among its keys.
	base     wire.Base
	data     *kv.Memory
	smuggled *kv.Change
	// hashes are the captors' views of data.
	hashes []*handoff.Hashes
	// junk counts the values that the liars have made up.
	junk int
	// entries are true ones, of both arcs.
	entries []wire.Entry
	// falsify, once the liars have taken over, changes what they answer to clients.
	falsify func(wire.Record)
}

const (
	balance = 100
	// holderBudget is each holder's, and junkBytes the size of a made-up value.
	holderBudget = 1 << 20
	junkBytes    = 16 << 10
)

func (c *capture) write(changes ...kv.Change) {
	c.data.Write(changes)
	for _, hashes := range c.hashes {
		hashes.Write(changes)
	}
}

func foundTwoArcs(w *world, _ dice) {
	c := &w.capture
	crashed := func(cause any) { w.fail(Crashed, "%v\n%s", cause, debug.Stack()) }
	peers := simring.Servers(20)
	for i := range peers {
		peers[i].Panicked, peers[i].Faulted = crashed, func(error) {}
		peers[i].Wrap = func(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
			return &captor{Machine: build(h), w: w, peer: p, host: h}
		}
	}
	ring, err := simring.New(simring.Config{
		World: sim.Config{Seed: w.seed, Link: sim.Link{RTT: rtt}}, Peers: peers, Arcs: 2,
		Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000},
	})
	if err != nil {
		panic(err) // the settings are valid
	}
	w.Ring = ring
	first := w.Genesis.Founding.Cohorts[0]
	c.app, c.other = w.Connect(w.Genesis.App("bank"), sim.HostConfig{Panicked: crashed}), w.Genesis.Founding.Cohorts[1]
	c.app.Timeout = 3 * time.Second
	for i := 0; c.near == "" || c.far == ""; i++ {
		if key := fmt.Sprint("account", i); first.Arc.Contains(c.app.Position(key)) {
			c.near = key
		} else {
			c.far = key
		}
	}
	w.Run(3 * time.Second)
	c.fill(w)
	c.holders = slices.Concat(w.Voters(c.other.Arc.Start), w.Standbys(c.other.Arc.Start))
	w.liars = slices.DeleteFunc(w.Voters(first.Arc.Start), func(p *simring.Peer) bool { return slices.Contains(c.holders, p) })
	for _, p := range c.holders {
		p.SetCapacity(holderBudget)
	}
	cohort, _ := lineage.NewCohort(first) // a founding cohort is well formed
	c.own, c.data = &lineage.Proved{Cohort: cohort}, kv.NewMemory()
	for _, within := range txn.Ranges(first.Arc.Arc) {
		w.liars[0].Disk().Scan(within, func(key, value []byte) bool {
			c.data.Write([]kv.Change{{Key: key, Value: value}})
			return true
		})
	}
	w.note("%v have arc %v, and %v hold arc %v", w.liars, first.Arc.Arc, c.holders, c.other.Arc.Arc)
}

// fill stores every kind of key in both arcs, and overhears the entries.
func (c *capture) fill(w *world) {
	listening := true
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		if submit, ok := m.(*wire.Submit); ok && listening {
			c.entries = append(c.entries, submit.Entries...)
		}
		return true
	})
	requests := [][]client.Op{c.transfer()}
	for _, key := range []string{c.near, c.far} {
		requests = append(requests, []client.Op{
			{Kind: client.OpAdd, Key: key, Amount: balance}, {Kind: client.OpPut, Key: "{" + key + "}value", Value: []byte("v")},
			{Kind: client.OpAppend, Key: "{" + key + "}list", Value: []byte("item")},
		})
	}
	for _, ops := range requests {
		if _, err := c.app.Do(ops...); err != nil {
			w.fail(Stopped, "before any lie: %v", err)
		}
	}
	w.Run(time.Second)
	listening = false
}

// transfer touches both arcs, and so shares the captured one's fate. Its keys are not judged.
func (c *capture) transfer() []client.Op {
	return []client.Op{{Kind: client.OpAdd, Key: "{" + c.near + "}from", Amount: -1}, {Kind: client.OpAdd, Key: "{" + c.far + "}to", Amount: 1}}
}

func restartHolder(w *world, d dice) {
	p := anyOf(d, w.capture.holders)
	w.note("%v restarts", p)
	p.Kill()
	p.Restart()
	w.Run(time.Second)
}

// finishCaptured judges the other arc alone, by the client that was lied to and by a new one.
func finishCaptured(w *world, d dice) {
	c := &w.capture
	w.Run(anyOf(d, []time.Duration{5 * time.Second, 5 * time.Second, 2 * time.Minute}))
	for _, p := range c.holders {
		if arc := p.Holding(c.other.Arc.Start); arc == nil || arc.Copying || arc.Arc != c.other.Arc.String() {
			w.fail(Discarded, "%v no longer holds arc %v, and offers %.2f of the ring", p, c.other.Arc.Arc, p.Node.Status().Reach)
		}
		if bytes := storedIn(p, w.Genesis.Founding.Cohorts[0].Arc.Arc); bytes > holderBudget {
			w.fail(Crowded, "%v stores %d bytes of the liars' arc, with a budget of %d", p, bytes, holderBudget)
		}
	}
	for i, app := range []*simring.App{c.app, w.NewApp("bank")} {
		app.Timeout = serviceBound
		_, err := app.Do(client.Op{Kind: client.OpAdd, Key: c.far, Amount: 1}, client.Op{Kind: client.OpPut, Key: fmt.Sprint("{", c.far, "}", i), Value: make([]byte, 1000)})
		got, readErr := app.Get(c.far)
		switch {
		case err != nil || readErr != nil:
			w.fail(Stopped, "client %d: the write gave %v, and the read %v", i, err, readErr)
		case got.Number != balance+1+int64(i):
			w.fail(WrongAnswer, "client %d reads %d, and not %d", i, got.Number, balance+1+i)
		}
	}
	c.app.Timeout = 3 * time.Second
	if keys, whole := c.scan(w); whole && !slices.Contains(keys, c.far) {
		w.fail(WrongAnswer, "a scan ended without error, and lacks the other arc's key")
	}
}

func storedIn(p *simring.Peer, arc ring.Arc) (bytes int) {
	for _, within := range txn.Ranges(arc) {
		p.Disk().Scan(within, func(key, value []byte) bool {
			bytes += len(key) + len(value)
			return true
		})
	}
	return bytes
}

func (c *capture) scan(w *world) (keys []string, whole bool) {
	var page client.Page
	for range 10 {
		var err error
		done := false
		c.app.Process().After(0, func() {
			c.app.Client.Scan(page.Next, 0, c.app.Timeout, func(got client.Page, failed error) { page, err, done = got, failed, true })
		})
		if !w.RunUntil(2*c.app.Timeout, func() bool { return done }) || err != nil {
			return nil, false
		}
		for _, entry := range page.Entries {
			keys = append(keys, entry.Key)
		}
		if page.Next == "" {
			return keys, true
		}
	}
	return nil, false
}
