package search

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/spread"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	// Shards is Agreement, in which proposals also travel through other voters.
	Shards = &Game{
		Name: "shards", found: foundCohort, finish: finishAgreement, phrases: Agreement.phrases, lies: Agreement.lies,
		moves: append([]move{{"scatter", scatter, 12}}, Agreement.moves...),
	}
	// Carriers is lying voters in an arc that is too busy for its honest coordinator's uplink.
	Carriers = &Game{
		Name: "carriers", found: foundCarriers, finish: finishCarriers, phrases: 2, lies: []time.Duration{time.Second, time.Hour},
		moves: []move{{"blame", blameCarriers, 2}, {"hinder", hinder, 4}, {"garble", garble, 1}, {"withhold", withhold, 1}, {"replay", replay, 1}},
	}
)

// scatter sends a proposal, or a rival of it, as shards for some voters to carry. Its sender need not be its coordinator,
// and the spare shards may be of the other proposal, so that voters rebuild different things.
func scatter(w *world, d dice) {
	e := w.latest()
	offered := recent(d, "scattered", slices.Concat(heardOf[*wire.Proposal](w), e.offered))
	if offered == nil || offered.Msgsize() > smallBytes || offered.Cohort != e.ID {
		return
	}
	p := *offered
	p.Block.Time += pick[wire.Time](d, "rival", 0, 1)
	m, shards := spread.Cut(e.ID, p.Block.Round, wire.Encode(nil, &p))
	if _, others := spread.Cut(e.ID, p.Block.Round, wire.Encode(nil, offered)); len(others) == len(shards) && pick(d, "mixed", false, true) {
		last := len(shards) - 1
		shards[last], m.Sums[last] = others[last], others[last].Sum()
	}
	e.hearProposal(w, &p)
	sender, audience := anyOf(d, w.liars), w.audience(d, "who has the manifest")
	w.note("%v cuts up a proposal for round %v, and sends %v its manifest", sender, p.Block.Round, audience)
	w.send(sender, m, audience...)
	for _, shard := range shards {
		shard.Carry = pick(d, "to be carried", true, false)
		w.send(sender, shard, w.audience(d, "who has a shard")...)
	}
	w.Run(beat + rtt)
	e.certifyAll(w)
}

// foundCarriers keeps the app writing a little more than one uplink could send to all.
func foundCarriers(w *world, d dice) {
	const voters, valueBytes, uplink = 7, 2000, 1e6
	peers := simring.Servers(voters)
	for i := range peers {
		peers[i].Link = sim.Link{RTT: rtt, UpBytesPerSecond: uplink}
	}
	w.busy = true
	w.foundRing(voters, 0, peers)
	first := w.epochs[0]
	w.corrupt(w.seated(first.Cohort, w.Peers)[1+d.IntN(3):][:first.Faults()]...)
	w.note("the voters are %v, and %v lie", w.seated(first.Cohort, w.Peers), w.liars)
	noise := newDice(w.seed, 3)
	writing := true
	w.repairs = append(w.repairs, func() { writing = false })
	var write func()
	write = func() {
		value := make([]byte, valueBytes)
		w.apps.honest.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(noise.IntN(100)), Value: value}}})
		if writing {
			w.After(rtt*2/3, write)
		}
	}
	write()
	if !w.Await(callTimeout, func() bool { return len(heardOf[*wire.Shard](w)) > 0 }) {
		w.fail(Slow, "the coordinator used no carrier")
	}
}

// blameCarriers has the liars say that every carrier is late, and that they have none of the shards.
func blameCarriers(w *world, d dice) {
	w.forAWhile(d, reflex{say: func(liar, to *simring.Peer, m wire.Message) wire.Message {
		ballot, ok := m.(*wire.Ballot)
		if !ok {
			return m
		}
		w.send(liar, &wire.ShardsWanted{Cohort: ballot.Cohort, Round: ballot.Round}, to)
		return &wire.Ballot{Cohort: ballot.Cohort, Round: ballot.Round, Signature: ballot.Signature, Timings: liars.Slander(ballot.Timings)}
	}}, "the liars blame every carrier")
	w.Run(beat)
}

// hinder has the liars drop or delay some of the shards that they should carry, and perhaps their own ballots too.
func hinder(w *world, d dice) {
	name, includes := w.targets(d, "hindered")
	oneIn, by, votes := pick[uint64](d, "share hindered", 1, 2, 16), pick(d, "held for", 0, rtt, 3*rtt, time.Second), pick(d, "votes", true, false)
	w.forAWhile(d, reflex{say: func(liar, to *simring.Peer, m wire.Message) wire.Message {
		if _, ballot := m.(*wire.Ballot); ballot && !votes {
			return nil
		}
		shard, ok := m.(*wire.Shard)
		if !ok || !includes(to) || shard.Round.Step%oneIn != 0 {
			return m
		}
		if by > 0 {
			w.After(by, func() { w.send(liar, m, to) })
		}
		return nil
	}}, "the liars keep their shards of one proposal in %d from %s, for %v or else for good; voting: %v", oneIn, name, by, votes)
	w.Run(beat)
}

// finishCarriers allows a write and a read one timeout together, while the load goes on.
func finishCarriers(w *world, d dice) {
	w.Run(callTimeout / 2)
	for range 3 {
		w.expectService(callTimeout)
	}
	heal(w, d)
	w.expectOneState()
}
