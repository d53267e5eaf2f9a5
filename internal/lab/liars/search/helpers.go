package search

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/spread"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	// Forwards is Agreement, in which proposals also travel through other voters.
	Forwards = &Game{
		Name: "forwards", found: foundCohort, finish: finishAgreement, phrases: Agreement.phrases, lies: Agreement.lies,
		moves: append([]move{{"forward", forward, 12}}, Agreement.moves...),
	}
	// Helpers is lying voters in an arc that is too busy for its honest coordinator's uplink.
	Helpers = &Game{
		Name: "helpers", found: foundHelpers, finish: finishHelpers, phrases: 2, lies: []time.Duration{time.Second, time.Hour},
		moves: []move{{"offer help", offerHelp, 2}, {"hinder", hinder, 4}, {"garble", garble, 1}, {"withhold", withhold, 1}, {"replay", replay, 1}},
	}
)

// forward sends a proposal, or a rival of it, as one to pass on. Its signer need not be its coordinator.
func forward(w *world, d dice) {
	e := w.latest()
	offered := recent(d, "forwarded", slices.Concat(heardOf[*wire.Proposal](w), e.offered))
	if offered == nil || offered.Msgsize() > smallBytes || offered.Cohort != e.ID {
		return
	}
	m := &wire.Forward{Proposal: *offered, To: pick(d, "passed to", math.MaxUint64, d.Uint64())}
	m.Proposal.Block.Time += pick[wire.Time](d, "rival", 0, 1)
	signer, sender, audience := anyOf(d, w.liars), anyOf(d, w.liars), w.audience(d, "who is to pass it on")
	m.Signature = w.sign(signer, spread.Purpose, &m.Proposal)
	w.note("%v signs a proposal for round %v, and %v asks %v to pass it to seats %x", signer, offered.Block.Round, sender, audience, m.To)
	w.send(sender, m, audience...)
	w.Run(beat + rtt)
	e.certifyAll(w)
}

// foundHelpers keeps the app writing a little more than one uplink could send to all.
func foundHelpers(w *world, d dice) {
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
	if !w.Await(callTimeout, func() bool { return len(heardOf[*wire.Forward](w)) > 0 }) {
		w.fail(Slow, "the coordinator sought no helper")
	}
}

func offerHelp(w *world, d dice) {
	e, spare := w.latest(), pick[uint64](d, "spare", math.MaxUint64, 1e7, 1, 0)
	w.note("the liars say that they have %d bytes a second to spare", spare)
	for _, liar := range w.liars {
		w.send(liar, &wire.RoomAnswer{Cohort: e.ID, Spare: spare}, w.honest...)
	}
	w.Run(beat)
}

// hinder has the liars drop or delay some of what they should pass on, and perhaps their own ballots too.
func hinder(w *world, d dice) {
	offerHelp(w, d)
	name, includes := w.targets(d, "hindered")
	oneIn, by, votes := pick[uint64](d, "share hindered", 1, 2, 16), pick(d, "held for", 0, rtt, 3*rtt, time.Second), pick(d, "votes", true, false)
	w.forAWhile(d, reflex{say: func(liar, to *simring.Peer, m wire.Message) wire.Message {
		if _, ballot := m.(*wire.Ballot); ballot && !votes {
			return nil
		}
		f, ok := m.(*wire.Forward)
		if !ok || !includes(to) || f.Proposal.Block.Height%oneIn != 0 {
			return m
		}
		if by > 0 {
			w.After(by, func() { w.send(liar, m, to) })
		}
		return nil
	}}, "the liars keep one proposal in %d from %s, for %v or else for good; voting: %v", oneIn, name, by, votes)
	w.Run(beat)
}

// finishHelpers allows a write and a read one timeout together, while the load goes on.
func finishHelpers(w *world, d dice) {
	w.Run(callTimeout / 2)
	for range 3 {
		w.expectService(callTimeout)
	}
	heal(w, d)
	w.expectOneState()
}
