package node_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// trickle adds 1 to a counter at a steady pace, and gives the calls without waiting for them.
func (w *world) trickle(count int, gap time.Duration) (calls []*simring.Call) {
	for range count {
		calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "count", Amount: 1}}}))
		w.Run(gap)
	}
	return calls
}

// expectCounted waits for the calls, checks that each was applied once, and gives their waits in order.
func (w *world) expectCounted(calls []*simring.Call) (waits []time.Duration) {
	w.t.Helper()
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(w.t, err)
		waits = append(waits, call.Took)
	}
	require.Equal(w.t, []int64{int64(len(calls))}, w.counters("count"))
	slices.Sort(waits)
	return waits
}

// proposalsTo collects what one voter is proposed from now on.
func (w *world) proposalsTo(voter *simring.Peer) *[]*wire.Proposal {
	var proposals []*wire.Proposal
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if p, ok := m.(*wire.Proposal); ok && to == voter.Host {
			proposals = append(proposals, p)
		}
		return true
	}
	return &proposals
}

func overlapping(proposals []*wire.Proposal) (count int) {
	for _, p := range proposals {
		if p.Block.Height > p.Certified.Vote.Height+1 {
			count++
		}
	}
	return count
}

func TestAWriteDoesNotWaitForTheBlockBeforeIt(t *testing.T) {
	t.Parallel()
	w := servers(t, 19)
	w.put("warm", "v")
	alone := w.put("warm", "v")
	proposals := w.proposalsTo(w.voters("count")[5])
	calls := w.trickle(100, 27*time.Millisecond)
	waits := w.expectCounted(calls)
	require.Less(t, waits[95], alone+alone/6+time.Millisecond, "half a round, which is a round trip and a sync")
	require.Greater(t, overlapping(*proposals), 50)

	heights := map[wire.Hash]uint64{}
	for _, p := range *proposals {
		for _, entry := range p.Block.Entries {
			for _, body := range entry.Signed.Bodies {
				require.NotContains(t, heights, body, "an entry ran twice, for want of a receipt")
				heights[body] = p.Block.Height
			}
		}
	}
	for _, call := range calls {
		reply, _ := call.Wait()
		file, err := json.Marshal(reply.Receipt)
		require.NoError(t, err)
		verified, err := client.VerifyReceipt(sim.Scheme, w.Genesis.App("shop"), file)
		require.NoError(t, err)
		require.Equal(t, heights[verified.Transaction], verified.Arcs[0].Height)
	}
}

func TestTheWindowNarrowsOnAFullUplink(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(19)
	for i := range peers {
		peers[i].Link = sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 4e6 / 8}
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
	w.put("warm", "v")
	proposals := w.proposalsTo(w.voters("count")[5])
	waits := w.expectCounted(w.trickle(400, 27*time.Millisecond))
	require.Less(t, waits[200], 600*time.Millisecond)
	require.Less(t, len(*proposals), 110)
}

func TestProposalsThatComeOutOfOrderAreNotFetched(t *testing.T) {
	t.Parallel()
	w := servers(t, 19)
	w.put("warm", "v")
	w.SetChaos(sim.Chaos{Delay: 0.1, MaxDelay: 120 * time.Millisecond})
	proposed, fetched := 0, 0
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Proposal:
			proposed++
		case *wire.Chain:
			fetched += len(m.Blocks)
		}
		return true
	}
	w.expectCounted(w.trickle(200, 27*time.Millisecond))
	require.Less(t, fetched, proposed/50)
}

func TestAFullWindowSurvivesItsCoordinatorOrItsEpoch(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *world){
		"the coordinator loses power": func(w *world) { w.coordinator("count").PowerOff() },
		"the coordinator leaves":      func(w *world) { w.coordinator("count").Leave() },
		"six voters restart": func(w *world) {
			for _, p := range w.voters("count")[1:7] {
				p.PowerOff()
				p.Restart()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 26)
			w.put("warm", "v")
			calls := w.trickle(40, 27*time.Millisecond)
			fault(w)
			w.expectCounted(append(calls, w.trickle(300, 27*time.Millisecond)...))
		})
	}
}

// All that the proposals would only name is taken out of them, as if the voters had forgotten it.
func TestAVoterAsksForWhatAProposalOnlyNames(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(p *wire.Proposal){
		"a lineage": func(p *wire.Proposal) { p.Lineages = nil },
		"a card": func(p *wire.Proposal) {
			for i := range p.Block.Entries {
				if card := &p.Block.Entries[i].Signed.Grant.Card; card.App == (wire.ID{}) && p.Block.Entries[i].Step == wire.StepVote {
					card.Signature[0]++
				}
			}
		},
		"a certificate": func(p *wire.Proposal) {
			if p.Certified.Quorum.Signers == 0 {
				p.Certified = p.Certified.Name()
				p.Certified.Vote.Block[0]++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := twoArcs(t)
			w.SetChaos(sim.Chaos{})
			for _, key := range []string{a, b} { // or the first call would include its probes of both arcs
				w.put("{"+key+"}other", "v")
			}
			asked, terms := 0, w.arc(a).Term+w.arc(b).Term
			w.pass = func(_, _ *sim.Host, m wire.Message) bool {
				switch m.(type) {
				case *wire.LineageAsk, *wire.Reminder:
					asked++
				}
				return true
			}
			for _, key := range []string{a, b} {
				w.coordinator(key).Intercept(func(_ host.Addr, m wire.Message) wire.Message {
					if p, ok := m.(*wire.Proposal); ok {
						p = new(*p)
						p.Block.Entries = slices.Clone(p.Block.Entries)
						forget(p)
						return p
					}
					return m
				})
			}
			w.counters(a, b)
			for range 3 {
				call := w.app.Go(citing(addToBoth(a, b)))
				_, err := call.Wait()
				require.NoError(t, err)
				require.Less(t, call.Took, 600*time.Millisecond)
				w.Run(time.Second)
			}
			require.NotZero(t, asked)
			require.Equal(t, terms, w.arc(a).Term+w.arc(b).Term)
		})
	}
}

func TestVotersFeedTheStandbysAndASilentOneIsReplaced(t *testing.T) {
	t.Parallel()
	w := servers(t, 26)
	w.put("k", "v")
	w.Run(3 * time.Second)
	coordinator, standby := w.coordinator("k"), w.Peer(w.arc("k").Standbys[0])
	var feeders []*sim.Host
	silent := map[*sim.Host]bool{}
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		if chain, ok := m.(*wire.Chain); ok && len(chain.Blocks) > 0 {
			require.NotEqual(t, coordinator.Host, from)
			if to == standby.Host {
				feeders = append(feeders, from)
			}
		}
		return !silent[from] || to != standby.Host
	}
	for i := range 3 {
		w.put("k", fmt.Sprint(i))
		require.True(t, w.RunUntil(5*time.Second, func() bool {
			held, _ := w.arcOf(standby, "k")
			leads, _ := w.arcOf(coordinator, "k")
			return held.Height == leads.Height
		}))
		silent[feeders[len(feeders)-1]] = true
	}
	require.Len(t, silent, 3)
}
