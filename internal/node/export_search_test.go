package node_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	exportSeeds  = flag.Uint64("export-seeds", 1, "how many seeds the search of exports tries with each fault")
	exportRounds = flag.Int("export-rounds", 2, "how often each fault strikes")
)

// contents is an app as an export shows it, with the ids of items where they are known.
type contents map[string]content

type content struct {
	Value  string
	Number int64
	Items  []listItem
}

type listItem struct {
	Value string
	ID    uint64 `json:"-"`
}

func (all contents) apply(ops []client.Op, results []client.Result) {
	for j, op := range ops {
		c := all[op.Key]
		at := slices.IndexFunc(c.Items, func(item listItem) bool { return item.ID == op.Item })
		switch op.Kind {
		case client.OpPut:
			c.Value = string(op.Value)
		case client.OpAdd:
			c.Number += op.Amount
		case client.OpAppend:
			c.Items = append(c.Items, listItem{string(op.Value), results[j].Item})
		case client.OpReplace:
			c.Items[at].Value = string(op.Value)
		case client.OpRemove:
			c.Items = slices.Delete(c.Items, at, at+1)
		case client.OpTrim:
			c.Items = c.Items[at+1:]
		}
		if all[op.Key] = c; op.Kind == client.OpDelete {
			delete(all, op.Key)
		}
	}
}

// scribe makes one write after another, each until it is saved. Each puts its number in a key, so an export
// says how far every scribe had come. Scribes share only counters, so that says what all else must be.
type scribe struct {
	name    string
	app     *simring.App
	own     contents
	writes  []scribeWrite
	pending bool
}

type scribeWrite struct {
	ops          []client.Op
	results      []client.Result
	began, ended time.Time
}

// next is a write of one key, or a transfer together with changes to the scribe's own keys and list.
func (s *scribe) next(random *rand.Rand) []client.Op {
	n := len(s.writes)
	number, list := []byte(strconv.Itoa(n+1)), s.name+"/list"
	ops := []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(s.name, "/step/", n%8), Value: number}}
	if n < 3 { // the list has several pages
		return append(ops, slices.Repeat([]client.Op{{Kind: client.OpAppend, Key: list, Value: number}}, 400)...)
	} else if random.IntN(2) == 0 {
		return ops
	}
	amount := 1 + random.Int64N(99)
	ops = append(ops, client.Op{Kind: client.OpAdd, Key: account(random.IntN(6)), Amount: -amount}, client.Op{Kind: client.OpAdd, Key: account(random.IntN(20)), Amount: amount})
	token := client.Op{Kind: client.OpPut, Key: fmt.Sprint(s.name, "/token/", random.IntN(8)), Value: number}
	if _, exists := s.own[token.Key]; exists {
		token = client.Op{Kind: client.OpDelete, Key: token.Key}
	}
	edit := client.Op{Kind: client.OpAppend, Key: list, Value: number}
	switch items, choice := s.own[list].Items, random.IntN(200); {
	case len(items) < 3:
	case choice == 0:
		edit = client.Op{Kind: client.OpDelete, Key: list}
	case choice < 20:
		edit = client.Op{Kind: client.OpTrim, Key: list, Item: items[1].ID}
	case choice < 60:
		edit = client.Op{Kind: client.OpRemove, Key: list, Item: items[random.IntN(len(items))].ID}
	case choice < 100:
		edit.Kind, edit.Item = client.OpReplace, items[len(items)-1-random.IntN(3)].ID
	}
	return append(ops, token, edit)
}

func (w *world) keepWriting(ctx context.Context, s *scribe) {
	write := scribeWrite{ops: s.next(w.Rand()), began: time.Now()}
	var try func()
	try = func() {
		txn := client.Txn{RequestID: fmt.Sprint(s.name, len(s.writes)), Ops: write.ops}
		s.app.Client.Do(txn, s.app.Timeout, func(reply client.Reply, err error) {
			if err != nil {
				w.After(200*time.Millisecond, try)
				return
			}
			write.results, write.ended = reply.Results, time.Now()
			s.own.apply(write.ops, write.results)
			if s.writes, s.pending = append(s.writes, write), ctx.Err() == nil; s.pending {
				w.After(0, func() { w.keepWriting(ctx, s) })
			}
		})
	}
	s.pending = true
	try()
}

func expectOneInstant(t *testing.T, export exported, scribes []*scribe) {
	got, want := export.got, contents{}
	maps.DeleteFunc(got, func(key string, _ content) bool { return strings.HasPrefix(key, ballast) })
	earliest, latest := export.began, time.Now()
	for _, s := range scribes {
		done := 0
		for i := range 8 {
			n, _ := strconv.Atoi(got[fmt.Sprint(s.name, "/step/", i)].Value) // 0 if it is absent
			done = max(done, n)
		}
		for _, write := range s.writes[:done] {
			if want.apply(write.ops, write.results); write.began.After(earliest) {
				earliest = write.began
			}
		}
		if done < len(s.writes) && s.writes[done].ended.Before(latest) {
			latest = s.writes[done].ended
		}
	}
	require.False(t, latest.Before(earliest), "it lacks a write that had ended before the export or another of its writes began")
	require.Equal(t, slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got)))
	for key, c := range want {
		same := slices.EqualFunc(c.Items, got[key].Items, func(a, b listItem) bool { return a.Value == b.Value })
		require.True(t, same && c.Value == got[key].Value && c.Number == got[key].Number, key)
	}
}

// exportFault is done soon after one of two readers begins a snapshot.
type exportFault struct {
	quota uint64
	setUp func(*simring.Config)
	do    func(w *world, reader *exporter, round int)
}

func (w *world) anyPosition() ring.Position { return ring.Position(w.Rand().Uint64()) }

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.Rand().Int64N(int64(most)))
}

// ballast begins the keys that only take room.
const ballast = "ballast/"

// pinStep gives the phase that a message asks of a pin, or 0.
func pinStep(m wire.Message) (wire.PinPhase, ring.Position) {
	if submit, ok := m.(*wire.Submit); ok {
		if t := &submit.Entries[0].Signed.Txns[0]; len(t.Ops) == 1 && t.Ops[0].Kind == wire.OpPin {
			return wire.PinPhase(t.Ops[0].Limit), t.Ops[0].Name.Position(t.App)
		}
	}
	return 0, 0
}

func (w *world) awaitHold() bool {
	seen := false
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		phase, _ := pinStep(m)
		seen = seen || phase == wire.PinHeld
		return true
	}
	return w.Await(2*time.Minute, func() bool { return seen })
}

// stallPins has half of the arcs hear late of the next step to a phase. It returns as that is sent.
func (w *world) stallPins(late wire.PinPhase, by time.Duration) {
	from, until := w.anyPosition(), time.Duration(0)
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if phase, at := pinStep(m); phase != late || at-from >= 1<<63 {
			return true
		}
		until = cmp.Or(until, w.Elapsed()+by)
		return w.Elapsed() > until
	}
	w.Await(time.Minute, func() bool { return until != 0 })
}

var exportFaults = map[string]exportFault{
	"the reader stalls": {do: func(w *world, _ *exporter, round int) {
		w.stallPins(wire.PinHeld+wire.PinPhase(round%2), time.Second+w.upTo(3*time.Second))
	}},
	"the reader dozes": {do: func(w *world, reader *exporter, _ int) {
		for range 2 { // past one snapshot's last step, to the next one's first
			w.Run(700 * time.Millisecond)
			w.stallPins(wire.PinEnded, 0)
		}
		reader.dozesUntil = w.Elapsed() + 10*time.Second
		w.Run(10 * time.Second)
	}},
	"loans": {quota: 3_000_000, do: func(w *world, reader *exporter, round int) {
		reader.app.Go(client.Txn{Ops: []client.Op{
			{Kind: client.OpDelete, Key: fmt.Sprint(ballast, round-1)}, {Kind: client.OpPut, Key: fmt.Sprint(ballast, round), Value: make([]byte, 500_000)},
		}})
	}},
	"restarts": {
		setUp: func(c *simring.Config) {
			c.World.Chaos = sim.Chaos{Drop: 0.01, Repeat: 0.05, Delay: 0.02, MaxDelay: 2 * time.Second}
		},
		do: func(w *world, _ *exporter, _ int) {
			voters := w.Voters(w.anyPosition())
			for _, p := range voters[:1+w.Rand().IntN(len(voters))] {
				p.PowerOff()
				w.After(w.upTo(time.Second), p.Restart)
			}
		},
	},
	"handoffs": {do: func(w *world, _ *exporter, _ int) {
		w.Join(simring.PeerConfig{})
		w.Coordinator(w.anyPosition()).Leave()
	}},
	"splits": {
		setUp: func(c *simring.Config) { c.Arcs, c.Peers, c.Settings.ArcPeers = 2, c.Peers[:8], 4 },
		do: func(w *world, _ *exporter, _ int) {
			for range 3 {
				w.Join(simring.PeerConfig{})
			}
		},
	},
	"clock leaps": {do: func(w *world, _ *exporter, _ int) {
		by := []time.Duration{4 * time.Second, 40 * time.Second, -4 * time.Second, -40 * time.Second}[w.Rand().IntN(4)]
		for _, p := range w.Voters(w.anyPosition()) {
			p.StepClock(by)
			w.After(2*time.Second, func() { p.StepClock(-by) })
		}
	}},
	"recovery": {do: func(w *world, _ *exporter, round int) {
		if round != 0 {
			return
		}
		dead := w.voters(account(0))[:2]
		killAll(dead)
		s := w.newSteward(account(0))
		s.publish(s.plan().Revived)
		restartAll(dead)
	}},
	"an upgrade": {setUp: func(c *simring.Config) { c.Rules = 4 }},
	"a liar": {setUp: func(c *simring.Config) {
		c.Arcs, c.Peers = 4, c.Peers[:6]
		lies := liars.Behaviours()
		c.Peers[0].Wrap = func(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
			lie := func() string {
				turn := uint64(h.Elapsed() / (4 * time.Second))
				if turn == 0 {
					return ""
				}
				return lies[(turn+7*c.World.Seed)%uint64(len(lies))]
			}
			return liars.Wrap(liars.Config{Trust: p.Trust, Signer: p.Signer, Behaviour: lie}, h, build)
		}
	}},
}

func TestAnExportIsOfOneInstantWhateverBefallsIt(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(exportFaults)) {
		for seed := range *exportSeeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				inBubble(t, func(t *testing.T) { searchExports(t, exportFaults[name], seed) })
			})
		}
	}
}

func searchExports(t *testing.T, fault exportFault, seed uint64) {
	config := simring.Config{
		World: sim.Config{Seed: seed, Link: sim.Link{RTT: 80 * time.Millisecond, Jitter: 40 * time.Millisecond}},
		Peers: simring.Servers(16), Arcs: 8, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 100},
	}
	if fault.setUp != nil {
		fault.setUp(&config)
	}
	w := newWorld(t, config)
	if config.Peers[0].Wrap != nil {
		w.forger = w.Peers[0].Host
	}
	connect := func() *simring.App { return w.Connect(w.withQuota(fault.quota), sim.HostConfig{}) }
	readers := w.exporters(t, connect(), connect())
	writing, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	var scribes []*scribe
	var keys []string
	for i := range 20 {
		keys = append(keys, account(i))
	}
	for i := range 5 {
		scribes = append(scribes, &scribe{name: fmt.Sprint("scribe", i), app: connect(), own: contents{}})
		w.keepWriting(writing, scribes[i])
		keys = append(keys, scribes[i].name+"/list")
		for j := range 8 {
			keys = append(keys, fmt.Sprint(scribes[i].name, "/step/", j), fmt.Sprint(scribes[i].name, "/token/", j))
		}
	}
	var exports []exported
	var running sync.WaitGroup
	reading, stopReading := context.WithCancel(t.Context())
	var mu sync.Mutex
	for _, read := range []func() exported{
		func() exported { return readers[0].export(reading) }, func() exported { return readers[1].glance(reading, keys) },
	} {
		running.Go(func() {
			for time.Sleep(3 * time.Second); reading.Err() == nil; time.Sleep(time.Second) {
				export := read()
				mu.Lock()
				exports = append(exports, export)
				mu.Unlock()
			}
		})
	}
	for round := range *exportRounds {
		require.True(t, w.awaitHold())
		w.Run(w.upTo(1 + w.upTo(3*time.Second)))
		if fault.do != nil {
			fault.do(w, readers[1], round)
		}
		w.Run(10 * time.Second)
	}
	stopReading()
	w.await(time.Minute, running.Wait)
	w.pass = nil
	w.SetChaos(sim.Chaos{})
	w.Run(5 * time.Second)
	w.await(20*time.Minute, func() { exports = append(exports, readers[0].export(t.Context())) })
	assert.NoError(t, exports[len(exports)-1].err, "once the faults have ended")
	stopWriting()
	require.True(t, w.Await(5*time.Minute, func() bool { return !slices.ContainsFunc(scribes, func(s *scribe) bool { return s.pending }) }))
	whole := 0
	for _, export := range exports {
		if export.err != nil {
			continue
		}
		expectOneInstant(t, export, scribes)
		whole++
	}
	t.Logf("%d of %d exports succeeded, beside %d writes of a scribe; arc %v", whole, len(exports), len(scribes[0].writes), w.Arc(0).Arc)
}
