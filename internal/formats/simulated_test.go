package formats

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// stored is a fixture in memory, so that the simulator can open it many times, and for hours.
type stored struct {
	*manifest
	app    *client.App
	root   identity.Signer
	homes  []storedHome
	scheme remembering
}

type storedHome struct {
	seed identity.Seed
	card wire.Card
	data []kv.Change
}

func read[T any](t *testing.T, path ...string) *T {
	file, err := jsonfile.Read[T](filepath.Join(path...))
	require.NoError(t, err)
	return file
}

func load(t *testing.T, path string) *stored {
	w, m := unpack(t, path)
	s := &stored{manifest: m, app: w.app(), scheme: remembering{identity.Ed25519, new(sync.Map)}}
	s.root = s.scheme.Signer(read[peer.KeyFile](t, w.dir, steward.StewardDir, "root.json").Seed)
	for i := range ringPeers {
		dir := steward.HomeIn(w.dir, i)
		home := storedHome{seed: read[peer.KeyFile](t, dir, "key.json").Seed, card: read[peer.Admission](t, dir, "card.json").Card}
		w.withStore(i, func(disk kv.Disk) {
			disk.Scan(kv.Range{End: []byte{0xff}}, func(key, value []byte) bool {
				home.data = append(home.data, kv.Change{Key: slices.Clone(key), Value: slices.Clone(value)})
				return true
			})
		})
		s.homes = append(s.homes, home)
	}
	return s
}

// remembering checks each true signature once, since the runs of one fixture have most in common.
type remembering struct {
	identity.Scheme
	held *sync.Map
}

func (r remembering) Verify(claims ...identity.Claim) bool {
	for _, claim := range claims {
		if _, held := r.held.Load(claim); !held && !r.Scheme.Verify(claim) {
			return false
		}
		r.held.Store(claim, true)
	}
	return true
}

// simulated is a fixture's ring, whose peers are stopped at first. A peer of an older release is the same to them as one that is stopped.
type simulated struct {
	*sim.World
	*stored
	t      *testing.T
	offset time.Duration
	peers  []*sim.Host
	nodes  [ringPeers]*node.Node
	user   *sim.Host
	client *client.Client
	syncs  []syncAsked
	checks int64
}

// open begins some time after the fixture was saved.
func (s *stored) open(t *testing.T, after time.Duration) *simulated {
	r := &simulated{World: sim.New(sim.Config{Seed: 1}), stored: s, t: t, offset: s.Saved.Add(after).Sub(sim.Origin)}
	for i, home := range s.homes {
		r.peers = append(r.peers, r.Add(sim.HostConfig{Name: fmt.Sprint("peer", i), Grant: &wire.Grant{Card: home.card}, Addr: addrOf(i), ClockOffset: r.offset}))
		r.peers[i].Disk().Write(home.data)
	}
	r.user = r.Add(sim.HostConfig{Name: "app", Grant: &s.app.Grant, ClockOffset: r.offset})
	r.user.Start(func(h host.Host, _ kv.Disk) host.Machine {
		var err error
		r.client, err = client.New(h, r.trust(), s.app)
		require.NoError(t, err)
		return r.client
	})
	return r
}

func (r *simulated) trust() *identity.Trust {
	trust, err := identity.NewTrust(r.scheme, r.app.Charters...)
	require.NoError(r.t, err)
	return trust
}

func (r *simulated) start(i int) {
	r.peers[i].Start(func(h host.Host, disk kv.Disk) host.Machine {
		r.nodes[i] = node.New(node.Config{
			Host: h, Disk: watched{disk, r, i}, Trust: r.trust(), Signer: r.scheme.Signer(r.homes[i].seed), Card: r.homes[i].card,
			Addr: addrOf(i), Capacity: 1e9, Faulted: func(err error) { r.t.Error(err) },
		})
		return r.nodes[i]
	})
}

func (r *simulated) startAllBut(absent ...int) {
	for i := range r.peers {
		if !slices.Contains(absent, i) {
			r.start(i)
		}
	}
}

// wait lets some time pass. The clocks leap over all but the end, since idle hours are slow to simulate.
func (r *simulated) wait(span time.Duration) {
	leap := max(span-90*time.Second, 0)
	for _, h := range r.Hosts() {
		h.StepClock(leap)
	}
	r.offset += leap
	r.Run(span - leap)
}

type syncAsked struct {
	peer int
	at   time.Duration
}

// watched notes each sync that a peer asks for.
type watched struct {
	kv.Disk
	ring *simulated
	peer int
}

func (w watched) AfterSync(done func()) {
	w.ring.syncs = append(w.ring.syncs, syncAsked{w.peer, w.ring.peers[w.peer].Elapsed()})
	w.Disk.AfterSync(done)
}

// held is what the running peers say of their arcs.
func (r *simulated) held() (arcs []node.ArcStatus) {
	for i, p := range r.peers {
		if p.Up() {
			arcs = append(arcs, r.nodes[i].Status().Arcs...)
		}
	}
	return slices.DeleteFunc(arcs, func(arc node.ArcStatus) bool { return arc.Role == node.RoleReleasing })
}

func (r *simulated) awaitLiveRules(limit time.Duration) {
	r.t.Helper()
	lags := func(arc node.ArcStatus) bool { return arc.Rules < lineage.LiveRules || !arc.Current }
	for end := r.Elapsed() + limit; slices.ContainsFunc(r.held(), lags); r.Run(100 * time.Millisecond) {
		require.Less(r.t, r.Elapsed(), end, "a holder has not reached the live rules: %+v", r.held())
	}
}

func (r *simulated) try(txn client.Txn) (reply client.Reply, err error) {
	done := false
	r.client.Do(txn, 30*time.Second, func(got client.Reply, failure error) { reply, err, done = got, failure, true })
	require.True(r.t, r.RunUntil(time.Minute, func() bool { return done }))
	return reply, err
}

func (r *simulated) do(requestID string, ops ...client.Op) client.Reply {
	r.t.Helper()
	reply, err := r.try(client.Txn{RequestID: requestID, Ops: ops})
	require.NoError(r.t, err)
	return reply
}

// expectWhole requires that every running holder reaches the live rules, and that the ring has all that it had told its app.
func (r *simulated) expectWhole(limit time.Duration) {
	r.t.Helper()
	r.awaitLiveRules(limit)
	gets := []client.Op{{Kind: client.OpGet, Key: r.Deleted}}
	for _, key := range slices.Sorted(maps.Keys(r.Keys)) {
		gets = append(gets, client.Op{Kind: client.OpGet, Key: key})
	}
	for i, result := range r.do("", gets...).Results {
		want, got := r.Keys[gets[i].Key], contentsOf(result)
		if want.Version == 0 {
			got.Version = 0
		}
		require.Equal(r.t, want, got, gets[i].Key)
	}
	r.checks++
	require.Equal(r.t, r.checks, r.do("", client.Op{Kind: client.OpAdd, Key: "checks", Amount: 1}).Results[0].Number)
}

// expectRefusals requires that a read and a write of a key fail, and may be sent again.
func (r *simulated) expectRefusals(key string) {
	r.t.Helper()
	for _, op := range []client.Op{{Kind: client.OpGet, Key: key}, {Kind: client.OpDelete, Key: key}} {
		_, err := r.try(client.Txn{Ops: []client.Op{op}})
		failure, ok := errors.AsType[*client.Error](err)
		require.True(r.t, ok && failure.Retryable(), "%v", err)
	}
}
