package liars_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// corpus is the latest few real messages of each type.
type corpus struct {
	types  []reflect.Type
	latest map[reflect.Type][]wire.Message
}

func (c *corpus) add(m wire.Message) {
	kind := reflect.TypeOf(m)
	kept := c.latest[kind]
	if kept == nil {
		c.types = append(c.types, kind)
	}
	c.latest[kind] = append(kept[max(len(kept)-15, 0):], m)
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// fields lists everything in a value that can be set, itself included.
func fields(v reflect.Value, all []reflect.Value) []reflect.Value {
	all = append(all, v)
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			all = fields(v.Elem(), all)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			all = fields(v.Field(i), all)
		}
	case reflect.Slice:
		for i := 0; i < min(v.Len(), 3) && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			all = fields(v.Index(i), all)
		}
	default:
	}
	return all
}

// mutate gives one field an extreme or a nearby value, or that of another field of its type.
func mutate(random *rand.Rand, m wire.Message) {
	all := fields(reflect.ValueOf(m).Elem(), nil)
	v := pick(random, all...)
	switch {
	case random.IntN(5) == 0:
		v.SetZero()
	case v.CanUint():
		v.SetUint(pick(random, v.Uint()+1, v.Uint()-1, v.Uint()+2, math.MaxUint64, math.MaxUint64-1, 1<<63, random.Uint64N(70)))
	case v.CanInt():
		v.SetInt(pick(random, v.Int()+1, -v.Int(), math.MaxInt64, math.MinInt64))
	case v.CanFloat():
		v.SetFloat(pick(random, math.NaN(), math.Inf(1), -1, 1e-40, 1e30))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Slice && v.Len() > 0 && random.IntN(2) == 0:
		v.Set(pick(random, v.Slice(1, v.Len()), v.Slice(0, v.Len()-1), reflect.AppendSlice(v.Slice3(0, v.Len(), v.Len()), v)))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), pick(random, 1, 1, 65), 65), v))
	default:
		v.Set(pick(random, slices.DeleteFunc(all, func(other reflect.Value) bool { return other.Type() != v.Type() })...))
	}
}

// fuzzer sends mutants, signed again where their sender's own key can do that.
type fuzzer struct {
	*world
	corpus
	random *rand.Rand
	app    *simring.App
}

func (z *fuzzer) mutant(from *simring.Peer, real wire.Message) wire.Message {
	m, err := wire.Decode(wire.Encode(nil, real))
	require.NoError(z.t, err)
	for range z.random.IntN(4) {
		mutate(z.random, m)
	}
	switch m := m.(type) {
	case *wire.Ping:
		if m.Contact != nil {
			m.Contact = overlay.SignContact(from.Trust, from.Signer, *m.Contact)
		}
	case *wire.Submit:
		for i := range m.Entries {
			if entry := &m.Entries[i]; entry.Step == wire.StepVote && entry.Signed.Grant.Card == z.app.File.Grant.Card {
				entry.Signed = txn.Sign(from.Trust, sim.Scheme.Signer(z.app.File.Signing), &z.app.File.Grant, entry.Signed.Txns...)
			}
		}
	}
	if m, err = wire.Decode(wire.Encode(nil, m)); err != nil {
		return nil // a link would have refused it
	}
	return m
}

// FuzzNode has a coordinator, a voter, a standby, a stranger and a client send mutants of the
// messages of a ring that is busy and changing. Nobody may panic, and the ring must still be right.
func FuzzNode(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		peers := simring.Servers(30)
		peers[seed%30].NAT, peers[(seed+7)%30].NAT = true, true
		w := newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: 2})
		z := &fuzzer{world: w, corpus: corpus{latest: map[reflect.Type][]wire.Message{}}, random: rand.New(rand.NewPCG(seed, 0)), app: w.NewApp("vandal")}
		seats := w.Voters(0)
		stranger := w.Peers[slices.IndexFunc(w.Peers, func(p *simring.Peer) bool { return p.Holding(0) == nil })]
		vandals := []*simring.Peer{w.Coordinator(0), seats[2], w.Standbys(0)[0], stranger}
		w.corrupt("slander", vandals[1:2]) // which adds accusations to the corpus
		w.Filter(func(from, _ *sim.Host, m wire.Message) bool {
			if from != z.app.Host && !slices.Contains(simring.Hosts(vandals...), from) || z.latest[reflect.TypeOf(m)] == nil {
				z.add(m)
			}
			return true
		})
		z.app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Submit); ok && z.random.IntN(2) == 0 {
				return z.mutant(stranger, m)
			}
			return m
		})
		for _, p := range vandals {
			p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
				if z.random.IntN(8) == 0 {
					return z.mutant(p, m)
				}
				return m
			})
		}
		seats[5].Wipe()
		seats[5].Restart()
		w.After(5*time.Second, seats[6].Leave)
		for range 60 {
			z.app.Go(client.Txn{Ops: []client.Op{
				{Kind: client.OpAdd, Key: pick(z.random, "a", "b", "c"), Amount: 1, Min: new(int64(0))},
				{Kind: pick(z.random, client.OpPut, client.OpAppend), Key: pick(z.random, "d", "e", "f"), Value: []byte("v")},
			}})
			for range 300 {
				z.strike(vandals)
			}
			w.Run(100 * time.Millisecond)
			if z.random.IntN(4) == 0 {
				w.round()
			}
		}
		require.Greater(t, len(z.types), 30)
		w.round()
	})
}

func (z *fuzzer) strike(vandals []*simring.Peer) {
	if len(z.types) == 0 {
		return
	}
	from := pick(z.random, vandals...)
	sender, to := from.Process(), pick(z.random, pick(z.random, z.Peers...), vandals[0]).Addr()
	if z.random.IntN(5) == 0 {
		sender = z.app.Process()
	}
	if m := z.mutant(from, pick(z.random, z.latest[pick(z.random, z.types...)]...)); m != nil && to.ID != from.ID() {
		sender.Send(to, m)
	}
}
