package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var heads = kv.Prefixed([]byte("dk"))

func headsOf(p *simring.Peer) (all []kv.Change) {
	p.Disk().Scan(heads, func(key, value []byte) bool {
		all = append(all, kv.Change{Key: key, Value: value})
		return true
	})
	return all
}

// rot flips a bit in every few stored values, in a way that still decodes.
func rot(t *testing.T, p *simring.Peer, every int) {
	for i, record := range headsOf(p) {
		var head wire.Head
		require.NoError(t, wire.Parse(record.Value, &head))
		if i%every == 0 && len(head.Value) > 0 {
			head.Value = slices.Clone(head.Value)
			head.Value[0] ^= 1
			p.Disk().Memory.Write([]kv.Change{{Key: record.Key, Value: wire.Append(nil, &head)}})
		}
	}
}

func (w *world) nextDay() {
	for _, h := range w.Hosts() {
		h.StepClock(24 * time.Hour)
	}
}

func TestScrubbingRepairsRotThatNobodyReads(t *testing.T) {
	t.Parallel()
	for _, load := range []string{"idle", "busy"} {
		t.Run(load, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 5}, Peers: mixed(26), Arcs: 1})
			w.fill(300)
			w.Run(time.Minute)
			voters, standby := w.voters("k"), w.Standbys(0)[0]
			sound := headsOf(voters[1])
			victims := []*simring.Peer{w.coordinator("k"), voters[5], voters[18], standby}
			for _, p := range victims[:3] {
				rot(t, p, 100)
			}
			w.Run(time.Minute)
			// The halves of the arc are indexed by now. That would have found a missing key before any scrub.
			standby.Disk().Memory.Write([]kv.Change{{Key: sound[7].Key}})
			require.NotEqual(t, sound, headsOf(victims[1]), "nothing is due yet")

			copiers := map[*sim.Host]bool{}
			w.pass = func(from, _ *sim.Host, m wire.Message) bool {
				if _, ok := m.(*wire.CopyFetch); ok {
					copiers[from] = true
				}
				return true
			}
			w.nextDay()
			for end := w.Elapsed() + 50*time.Second; w.Elapsed() < end; w.Run(100 * time.Millisecond) {
				if load == "busy" {
					w.put("busy", "v")
				}
			}
			w.Run(3 * time.Second)
			status := voters[1].Node.Status()
			t.Log("a sound voter received", status.HandoffBytesIn, "bytes and sent", status.HandoffBytesOut)
			require.Subset(t, headsOf(voters[1]), sound)
			for _, p := range victims {
				require.Equal(t, headsOf(voters[1]), headsOf(p), p)
				require.True(t, p.Holding(0).Current)
			}
			require.Len(t, copiers, len(victims), "sound holders copy nothing")
			w.expectFilled(20)
		})
	}
}

func TestAVoterWithWrongResultsRepairsItself(t *testing.T) {
	t.Parallel()
	get := client.Op{Kind: client.OpGet, Key: "key0"}
	for name, ops := range map[string][]client.Op{"a read": {get}, "a transaction": {get, {Kind: client.OpDelete, Key: "k"}}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 6}, Peers: simring.Servers(19), Arcs: 1})
			w.fill(20)
			w.Run(time.Second)
			voters := w.voters("k")
			require.Equal(t, voters[0], w.coordinator("k"))
			for _, p := range voters[:6] {
				rot(t, p, 1)
			}
			w.app.Timeout = 20 * time.Second
			reply, err := w.app.Do(ops...)
			require.NoError(t, err)
			require.Equal(t, "value0", string(reply.Results[0].Value))
			if w.Run(5 * time.Second); len(ops) == 1 {
				w.Run(30 * time.Second) // a read only raises a doubt, which the next upkeep looks into
			}
			killAll(voters[13:]) // every mended voter is needed now
			w.expectFilled(20)
			w.put("k", "v")
		})
	}
}

// Under version 0.4, an app could leave two coordinators in turn with records of their own.
func TestVotersRepairWhenNoOutcomeGetsASuperMajority(t *testing.T) {
	t.Parallel()
	for _, seats := range [][2]int{{0, 1}, {2, 3}} {
		w := newWorld(t, simring.Config{World: sim.Config{Seed: 7}, Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
		w.fill(20)
		w.Run(5 * time.Second)
		voters := w.voters("k")
		for i, seat := range seats {
			rot(t, voters[seat], 1+i)
		}
		ops := []client.Op{{Kind: client.OpDelete, Key: "k"}}
		for i := range 20 {
			ops = append(ops, client.Op{Kind: client.OpGet, Key: fmt.Sprint("key", i)})
		}
		_, err := w.app.Do(ops...)
		require.Error(t, err, "the voters have three outcomes")
		for end := w.Elapsed() + 2*time.Minute; w.app.Put("k", "v") != nil; {
			require.Less(t, w.Elapsed(), end)
		}
		w.Run(time.Minute) // one repair makes a super-majority, and the other comes with its voter's own upkeep
		for _, p := range voters {
			require.Equal(t, headsOf(voters[0]), headsOf(p))
		}
		w.expectFilled(20)
	}
}

func TestVotersRepairEveryArcInWhichTheyDiffer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 7}, Peers: simring.Servers(4), Arcs: 4, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	const keys = 60
	w.fill(keys)
	w.Run(5 * time.Second)
	rot(t, w.Peers[0], 1)
	rot(t, w.Peers[1], 2)
	ops := []client.Op{{Kind: client.OpDelete, Key: "k"}}
	for i := range keys {
		ops = append(ops, client.Op{Kind: client.OpGet, Key: fmt.Sprint("key", i)})
	}
	var err error
	for end := w.Elapsed() + 5*time.Minute; w.Elapsed() < end; w.Run(time.Second) {
		if _, err = w.app.Do(ops...); err == nil {
			break
		}
	}
	require.NoError(t, err)
}
