package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The coordinator's disk stalls with a certified block that no disk has. It tells two restarted voters of it, and crashes too.
func TestABlockThatWasReportedAndThenLostStopsNothing(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	w.Run(5 * time.Second)
	voters := w.voters("k")
	leader, others := voters[0], voters[1:3]
	voters[3].Kill()
	cuts := map[*simring.Peer]func(){}
	for _, p := range voters[:3] {
		p.Disk().SetSync(3 * time.Second)
		synced, since := p.Disk().Backup(), w.Elapsed()
		cuts[p] = func() {
			require.Less(t, w.Elapsed()-since, 3*time.Second, "no sync has ended")
			p.Kill()
			p.Disk().Restore(synced)
			p.Disk().SetSync(time.Millisecond)
			p.Restart()
		}
	}
	var write wire.Round
	certified, told := false, map[*sim.Host]bool{}
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Proposal:
			if len(m.Block.Entries) > 0 && !certified {
				write = m.Block.Round
			}
			certified = certified || m.Certified.Vote.Round == write
		case *wire.Standing:
			told[to] = told[to] || from == leader.Host
		}
		_, answers := m.(*wire.Standing)
		return !certified || from != leader.Host || answers // its blocks are still on their way
	}
	w.app.Go(putOf("k", "lost"))
	require.True(t, w.RunUntil(time.Second, func() bool { return certified }))
	for _, p := range others {
		cuts[p]()
	}
	w.RunUntil(1500*time.Millisecond, func() bool { return told[others[0].Host] && told[others[1].Host] })
	w.Run(100 * time.Millisecond)
	cuts[leader]()
	w.pass = nil
	w.Run(2 * time.Minute)
	w.put("k", "new")
}

// Voters lose power in waves, some of them while others are starting, under writes that overlap. f of them stay away, so the stewards
// end each wait. Each seed is also run with crashes, which lose as much of a disk, and after which nobody helps.
func TestWavesOfPowerCutsLoseNoSavedWriteAndStopNothing(t *testing.T) {
	t.Parallel()
	for run := range uint64(48) {
		seed, crashes := run/2, run%2 == 0
		t.Run(fmt.Sprint(seed, crashes), func(t *testing.T) {
			t.Parallel()
			voters, dice := 4+3*int(seed%2), rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, simring.Config{
				World: sim.Config{Seed: seed}, Peers: simring.Servers(voters), Arcs: 1,
				Settings: wire.Settings{Voters: uint8(voters), ArcPeers: 64},
			})
			upTo := func(longest time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(longest))) }
			w.put("k", "v")
			up := w.Peers[(voters-1)/3:]
			for _, p := range w.Peers[:(voters-1)/3] {
				p.Kill()
			}
			w.app.Timeout = time.Minute
			var total int64
			for range 12 {
				w.put("k", "connects")
				for _, p := range up {
					p.Disk().SetSync(upTo(300 * time.Millisecond))
				}
				var calls []*simring.Call
				for range 1 + dice.IntN(12) {
					calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "n", Amount: 1}}}))
					w.Run(upTo(150 * time.Millisecond))
				}
				for range 1 + dice.IntN(3) {
					all := dice.IntN(2) == 0
					for _, p := range up {
						if all || dice.IntN(2) == 0 {
							if !crashes {
								p.PowerOff()
							}
							p.Restart()
						}
					}
					w.Run(upTo(400 * time.Millisecond))
				}
				if !crashes {
					w.acceptOutage(w.Now())
				}
				for _, call := range calls {
					_, err := call.Wait()
					require.NoError(t, err)
					total++
				}
				got, err := w.app.Get("n")
				require.NoError(t, err)
				require.Equal(t, total, got.Number)
			}
		})
	}
}

// The cuts fall at each moment after an ending is proposed, while writes overlap.
func TestABlackoutAtTheEndOfAnEpochLosesNothing(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 300*time.Millisecond; wait += 20 * time.Millisecond {
		w := oneArc(t, simring.Servers(5), 1)
		w.put("k", "v")
		w.app.Timeout = time.Minute
		ending, epoch, leaver := false, w.arc("k").Epoch, w.voters("k")[3]
		w.pass = func(_, _ *sim.Host, m wire.Message) bool {
			p, ok := m.(*wire.Proposal)
			ending = ending || ok && len(p.Block.Next) > 0
			return true
		}
		leaver.Kill()
		var calls []*simring.Call
		for !ending {
			require.Less(t, len(calls), 5000, "the seat is not filled")
			calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "n", Amount: 1}}}))
			w.RunUntil(50*time.Millisecond, func() bool { return ending })
		}
		w.Run(wait)
		for _, p := range w.Peers {
			if p != leaver {
				p.PowerOff()
				p.Restart()
			}
		}
		w.Run(time.Second)
		w.acceptOutage(w.Now())
		for _, call := range calls {
			_, err := call.Wait()
			require.NoError(t, err)
		}
		require.True(t, w.Await(2*time.Minute, func() bool { return w.arc("k").Epoch > epoch }))
		got, err := w.app.Get("n")
		require.NoError(t, err)
		require.EqualValues(t, len(calls), got.Number)
	}
}
