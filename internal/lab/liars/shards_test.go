package liars_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/spread"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func cut(round wire.Round, p *wire.Proposal) (*wire.Manifest, []*wire.Shard) {
	m, shards := spread.Cut(p.Cohort, round, wire.Encode(nil, p))
	m.DueMillis = math.MaxUint16
	return m, shards
}

func withShards(m *wire.Manifest, shards []*wire.Shard, carry bool) []wire.Message {
	said := []wire.Message{m}
	for _, shard := range shards {
		shard.Carry = carry
		said = append(said, shard)
	}
	return said
}

func rival(p *wire.Proposal) *wire.Proposal { return edited(p, func(b *wire.Block) { b.Time++ }) }

// shardLies give what a coordinator sends to a seat in place of a proposal.
var shardLies = map[string]func(p *wire.Proposal, seat int) []wire.Message{
	"shards that never come": func(p *wire.Proposal, _ int) []wire.Message {
		m, _ := cut(p.Block.Round, p)
		return []wire.Message{m}
	},
	"shards for a bare super-majority": func(p *wire.Proposal, seat int) []wire.Message {
		m, shards := cut(p.Block.Round, p)
		if (seat+int(p.Block.Height))%voters < faults {
			shards = nil
		}
		return withShards(m, shards, false)
	},
	"rival manifests": func(p *wire.Proposal, seat int) []wire.Message {
		if seat%3 == 0 {
			p = rival(p)
		}
		m, shards := cut(p.Block.Round, p)
		return withShards(m, shards, true)
	},
	"a rival's spare shard": func(p *wire.Proposal, seat int) []wire.Message {
		m, shards := cut(p.Block.Round, p)
		if _, others := cut(p.Block.Round, rival(p)); len(others) == len(shards) {
			last := len(shards) - 1
			shards[last], m.Sums[last] = others[last], others[last].Sum()
		}
		if seat%3 == 0 {
			slices.Reverse(shards)
		}
		return withShards(m, shards, false)
	},
	"another round's proposal": func(p *wire.Proposal, _ int) []wire.Message {
		m, shards := cut(p.Block.Round.Next(), p)
		return append(withShards(m, shards, true), p)
	},
	"manifests for the next term": func(p *wire.Proposal, _ int) (said []wire.Message) {
		for step := range uint64(4) {
			m, shards := cut(wire.Round{Term: p.Block.Round.Term + 1, Step: step}, p)
			said = append(said, withShards(m, shards[1:], true)...)
		}
		return said
	},
	"junk to carry": func(p *wire.Proposal, seat int) []wire.Message {
		junk := &wire.Shard{Cohort: p.Cohort, Round: p.Block.Round, Data: make([]byte, 70<<10), Carry: true}
		for i := range junk.Data {
			junk.Data[i] = byte(i*i>>5 + i>>11*seat)
		}
		return []wire.Message{p, junk}
	},
}

// Six coordinators in a row tell each lie, on uplinks of 10 Mbit/s. Their own are faster. All times are simulated.
func TestCoordinatorsThatLieInTheirShardsCostOnlyTime(t *testing.T) {
	t.Parallel()
	for name, lie := range shardLies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const rtt = 80 * time.Millisecond
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1, Link: sim.Link{RTT: rtt, UpBytesPerSecond: 1.25e6}}, Peers: simring.Servers(voters)})
			w.round()
			told := 0
			for _, liar := range w.nextCoordinators() {
				liar.SetLink(sim.Link{RTT: rtt})
				var own []wire.Message
				liar.Intercept(func(to host.Addr, m wire.Message) wire.Message {
					p := wire.ProposalIn(m)
					if p == nil || p.Term != nil || to.ID == liar.ID() || slices.Contains(own, m) {
						return m
					}
					told, own = told+1, lie(p, slices.Index(w.Peers, w.Peer(to.ID)))
					for _, said := range own {
						liar.Process().Send(to, said)
					}
					own = nil
					return nil
				})
			}
			first, later := w.serve(30*time.Second), w.serve(10*time.Second)
			t.Logf("%d lies; slowest %v; later median %v, slowest %v; term %d", told, first[len(first)-1], later[len(later)/2], later[len(later)-1], w.Arc(0).Term)
			require.Positive(t, told)
			require.Less(t, later[len(later)/2], 2*briskWrite)
			w.expectNobodyFramed()
		})
	}
}
