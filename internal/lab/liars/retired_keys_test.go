package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Two of four founders leave, and a checkpoint retires their cohort. Then their keys leak. The cohort
// that the client's checkpoint names has one liar, which is f, and one honest voter that missed it.
func TestRetiredKeysCannotBorrowAnHonestVotersSignature(t *testing.T) {
	t.Parallel()
	for name, missed := range map[string]bool{"control in which it has the checkpoint": false, "it missed the checkpoint": true} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				lureWithRetiredKeys(t, seed+1, missed)
			})
		}
	}
}

func lureWithRetiredKeys(t *testing.T, seed uint64, missed bool) {
	f := newForgers(t, simring.Config{World: sim.Config{Seed: seed}, Peers: simring.Servers(6), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	shop, rogue, founders := f.NewApp("shop"), f.NewApp("rogue"), f.Genesis.Founding.Cohorts[0]
	f.Run(3 * time.Second)
	require.NoError(t, shop.Put("k", "saved"))
	leaked := f.Voters(0)[2:]
	for _, p := range leaked {
		p.Leave()
	}
	f.Run(7 * time.Hour) // the present cohort is now one that stewards would name
	require.NoError(t, shop.Put("k", "saved"))
	f.Run(time.Second)
	voters := f.Voters(0)
	require.Len(t, voters, 4)
	require.False(t, slices.Contains(voters, leaked[0]) || slices.Contains(voters, leaked[1]))
	liar, honest := voters[2], voters[3]
	var held wire.Holding
	holdingKey := founders.Arc.Key([]byte("nh"))
	kv.MustParse(liar.Disk().Get(holdingKey), &held)
	present, err := lineage.NewCohort(held.Lineage.Cohort)
	require.NoError(t, err)

	isolate := func() {
		f.Cut(func(a, b *sim.Host) bool {
			return a == honest.Host && b != liar.Host || b == honest.Host && a != liar.Host
		})
	}
	if missed {
		isolate()
		liar.Intercept(hideCheckpoints)
	}
	charter := *liar.Trust.Charter()
	charter.Serial, charter.Anchors = 1, []wire.Anchor{present.Anchor()}
	news := &wire.Checkpoints{Chain: []wire.SignedCharter{f.Genesis.Sign(charter)}}
	for _, p := range voters {
		if p != liar {
			shop.Process().Send(p.Addr(), news)
		}
	}
	f.Run(time.Second)
	victim := f.NewApp("shop")
	victim.Process().After(0, func() { victim.Client.Receive(senderOf(voters[0]), news) })
	got, err := victim.Get("k")
	require.NoError(t, err)
	require.Equal(t, "saved", string(got.Value))
	require.Equal(t, missed, honest.Node.Status().Checkpoint == 0)
	if !missed {
		isolate()
	}

	// The leaked keys name a cohort of the liar and the honest voter, and the liar starts to run it.
	status := f.Arc(0)
	lure := f.forge([]wire.Link{{Cohort: founders, End: f.commits[founders.Hash()]}}, leaked, func(next *wire.Cohort) {
		next.Voters, next.Start = membersOf(liar, honest), wire.Start{Height: status.Height, Time: present.Start.Time, Bytes: status.Bytes}
	})
	lured, err := lineage.NewCohort(lure.Cohort)
	require.NoError(t, err)
	liar.Kill()
	liar.Disk().Write(append(blocklog.Begin(lured, false), kv.Change{Key: []byte("nc")},
		kv.Change{Key: holdingKey, Value: wire.Bytes(&wire.Holding{Duty: wire.DutyFollow, Arc: lured.Arc, Lineage: *lure})}))
	heal := f.Cut(func(a, b *sim.Host) bool {
		friend := func(h *sim.Host) bool { return h == honest.Host || h == rogue.Host }
		return a == liar.Host && !friend(b) || b == liar.Host && !friend(a)
	})
	liar.Restart()
	f.Run(time.Second)
	liar.Process().Send(honest.Addr(), &wire.Located{Lineage: lure, Holds: true})
	f.Run(20 * time.Second)
	rogue.Timeout = 20 * time.Second
	_ = rogue.Put("any", "thing")
	signed, ok := f.commits[lured.ID]
	t.Log("the honest voter signed for the made-up cohort:", ok)
	heal()

	// More than f voters of the checkpoint's cohort have now signed a certificate of that one.
	path := []wire.Link{{Cohort: present.Cohort, End: f.commits[present.ID]}}
	if ok {
		path = append(path, wire.Link{Cohort: lured.Cohort, End: signed})
	}
	f.speakFor(f.forge(path, []*simring.Peer{liar}, func(*wire.Cohort) {}))
	f.tellsClients, victim.Timeout = true, 20*time.Second
	liar.Intercept(nil)
	if got, err = victim.Get("k"); err == nil { // the arc may be out, which is no wrong answer
		require.Equal(t, "saved", string(got.Value), "a proved read by a client that has the checkpoint; found is %v", got.Found)
	}
}

// A peer has voted, given up its seat and restarted. Then the keys of an earlier cohort leak.
func TestAFormerVoterRemembersItsSeatThroughARestart(t *testing.T) {
	t.Parallel()
	for name, remembers := range map[string]bool{"with its record": true, "control in which the record is erased": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForgers(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
			shop, founders := f.NewApp("shop"), f.Genesis.Founding.Cohorts[0]
			f.Run(3 * time.Second)
			require.NoError(t, shop.Put("k", "saved"))
			leaked := f.Voters(0)[2:]
			for _, p := range leaked {
				p.Leave()
			}
			f.Run(10 * time.Minute)
			former := f.Voters(0)[3]
			former.SetCapacity(0)
			require.True(t, f.Await(time.Hour, func() bool { return former.Holding(0) == nil }))
			f.Run(time.Minute)
			former.Kill()
			if !remembers {
				former.Disk().Write(nil, kv.Prefixed([]byte("nv")))
			}
			former.Restart()
			f.Run(time.Minute)

			lure := f.forge([]wire.Link{{Cohort: founders, End: f.commits[founders.Hash()]}}, leaked, func(next *wire.Cohort) {
				next.Voters = membersOf(leaked[0], former)
			})
			shop.Process().Send(former.Addr(), &wire.Located{Lineage: lure, Holds: true})
			f.Run(5 * time.Second)
			require.Equal(t, remembers, former.Holding(0) == nil)
		})
	}
}

func senderOf(p *simring.Peer) host.Sender {
	return host.Sender{Addr: p.Addr(), Grant: &wire.Grant{Card: p.Card}}
}

func hideCheckpoints(_ host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Checkpoints:
		return nil
	case *wire.Located:
		if m.Lineage != nil && len(m.Lineage.Checkpoints) > 0 {
			return nil
		}
	}
	return m
}
