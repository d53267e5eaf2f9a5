package search

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// These moves are a coordinator's standing policies, which go on while the run is judged.

// blockPlan is one of the blocks that a governing liar proposes for each batch of entries.
type blockPlan struct {
	// Entries puts the batch in this block, and Hasty names the certificate before its parent's.
	Entries, Hasty bool
	Date           string
}

// government is a liar's serving of its term by hand.
type government struct {
	w       *world
	plans   []blockPlan
	admits  func(wire.Entry) bool
	shows   bool
	waiting []wire.Entry
	busy    bool
}

// govern has a lying coordinator answer every batch of entries with the same run of blocks.
func govern(w *world, d dice) {
	g := &government{w: w, plans: make([]blockPlan, pick(d, "blocks for a batch", 2, 3, 3, 4)), admits: someEntries(d, true), shows: usually(d, "shows commits", true, false)}
	date := usually(d, "date", "true", "against the entries", "against the entries", "ahead", "behind")
	for i := range g.plans {
		g.plans[i] = blockPlan{Hasty: i > 0 && pick(d, fmt.Sprint("hasty ", i), false, true), Date: "its parent's"}
	}
	g.plans[pick(d, "block with the entries", 0, 0, 1)].Entries, g.plans[0].Date = true, date
	w.muted = true
	w.reception = func(_ *simring.Peer, _ host.Sender, m wire.Message) bool { return kindOf(m) != "Submit" }
	w.forAWhile(d, reflex{react: g.hear}, "a lying coordinator serves each batch with %+v; showing the commit: %v", g.plans, g.shows)
}

// someEntries picks entries by the kind of their first op.
func someEntries(d dice, mostlyAll bool) func(wire.Entry) bool {
	left := pick(d, "entries left out", wire.OpPut, wire.OpPut, wire.OpAdd, wire.OpGet)
	if mostlyAll && d.IntN(4) > 0 {
		return func(wire.Entry) bool { return true }
	}
	return func(entry wire.Entry) bool {
		return !slices.ContainsFunc(entry.Signed.Txns, func(t wire.Txn) bool { return len(t.Ops) > 0 && t.Ops[0].Kind == left })
	}
}

// leading is the liar that coordinates now, or nil.
func (w *world) leading() *simring.Peer {
	if e := w.latest(); w.lies(e.leader(w, e.term)) {
		return e.leader(w, e.term)
	}
	return nil
}

func (g *government) hear(m overheard) bool {
	w, liar := g.w, g.w.leading()
	if liar == nil || m.to != liar.Host {
		return true
	}
	switch message := m.message.(type) {
	case *wire.Heartbeat:
		if asker := w.Peer(m.from.ID()); message.Ask && asker != nil {
			w.send(liar, &wire.Heartbeat{Cohort: message.Cohort}, asker)
		}
	case *wire.Submit:
		for _, entry := range message.Entries {
			same := func(other wire.Entry) bool { return txn.Tickets(&other)[0] == txn.Tickets(&entry)[0] }
			if message.Cohort == w.latest().ID && entry.Msgsize() < smallBytes && g.admits(entry) && !slices.ContainsFunc(g.waiting, same) {
				g.waiting = append(g.waiting, entry)
			}
		}
		w.After(0, g.serve)
	}
	return true
}

// serve begins a run of blocks, unless one is under way.
func (g *government) serve() {
	w, e := g.w, g.w.latest()
	if g.busy || len(g.waiting) == 0 || w.leading() == nil || e.high == nil || e.run(w, e.high.Vote.Block) == nil {
		return
	}
	term, batch, tip, certs := e.term, g.waiting, e.high.Vote, []*wire.Cert{e.high}
	proof, _ := e.termProof(w, term)
	g.busy, g.waiting = true, nil
	var next func(plans []blockPlan)
	next = func(plans []blockPlan) {
		if len(plans) == 0 || certs[len(certs)-1] == nil {
			if g.busy = false; g.shows {
				w.send(e.leader(w, term), &wire.Chain{Cohort: e.ID, High: e.high}, w.honest...)
			}
			g.serve()
			return
		}
		p := &wire.Proposal{Cohort: e.ID, Block: child(w, term, tip), Certified: certs[len(certs)-1]}
		if plans[0].Hasty {
			certs[len(certs)-1] = certs[len(certs)-2] // nobody ever sees the one that it passes over
			p.Certified = certs[len(certs)-1]
		}
		if tip.Round.Term != term {
			p.Term = proof
		}
		if p.Block.Time = e.date(w, plans[0].Date, tip, &batch[len(batch)-1]); plans[0].Entries {
			p.Block.Entries = batch
		}
		e.hearProposal(w, p)
		w.send(e.leader(w, term), p, w.seated(e.Cohort, w.honest)...)
		e.awaitCert(w, p, w.Elapsed()+time.Second, func(cert *wire.Cert) {
			tip, certs = e.statements(w, p)[0], append(certs, cert)
			next(plans[1:])
		})
	}
	next(g.plans)
}

// awaitCert calls back with a proposal's certificate as soon as there is one, or with nil at a deadline.
func (e *epoch) awaitCert(w *world, p *wire.Proposal, deadline time.Duration, then func(*wire.Cert)) {
	w.After(rtt/2, func() {
		if cert := e.certify(w, p); cert != nil || w.Elapsed() > deadline {
			then(cert)
		} else {
			e.awaitCert(w, p, deadline, then)
		}
	})
}

// date is a time for a block's child that voters should allow.
func (e *epoch) date(w *world, how string, parent wire.Vote, entry *wire.Entry) wire.Time {
	now, run := wire.TimeOf(w.Now()), e.run(w, parent.Block)
	ahead, behind := now.Add(29*time.Second), max(e.shadow.EarliestAfter(run), now.Add(-4*time.Minute))
	switch {
	case how == "its parent's":
		return run.Time
	case how == "ahead", how == "against the entries" && entry.Signed.Txns[0].Deadline < ahead:
		return ahead
	case how == "true":
		return max(now, run.Time)
	}
	return behind
}

// censor has the liars' own peers never hear of some entries.
func censor(w *world, d dice) {
	admits := someEntries(d, false)
	w.forAWhile(d, reflex{react: func(m overheard) bool {
		submit, ok := m.message.(*wire.Submit)
		return !ok || !w.lies(w.Peer(m.to.ID())) || !slices.ContainsFunc(submit.Entries, func(entry wire.Entry) bool { return !admits(entry) })
	}}, "the liars ignore some entries")
}

// relayFiller has a liar keep the voters supplied with entries that its coordinator never sees.
func relayFiller(w *world, d dice) {
	values, each := pick(d, "values relayed", 1, 2, 2, 16), pick(d, "size relayed", len(zeros), len(zeros), 1<<10)
	w.regularly(d, fmt.Sprintf("a liar relays a probe of %d values of %d bytes", values, each), func() {
		probe, e := wire.Txn{ID: w.apps.newID()}, w.latest()
		for range min(values, 2*len(zeros)/each) {
			probe.Ops = append(probe.Ops, wire.Op{Kind: wire.OpPut, Value: zeros[:each]})
		}
		// Once an honest peer coordinates, these would only make the run slow.
		if liar := w.leading(); liar != nil {
			w.send(liar, &wire.Submit{Cohort: e.ID, Relayed: true, Entries: []wire.Entry{txn.Unsigned(wire.StepProbe, probe)}}, w.seated(e.Cohort, w.honest)...)
		}
	}, 10*time.Second, 10*time.Second, 3*time.Second)
}

// hoard has a lying coordinator ask for a later term of the liars', and keep the complaints that it is
// sent for that. It spends them only when the voters have moved on.
func hoard(w *world, d dice) {
	wait, sameLiar := pick(d, "complaints are spent after", 0, 0, time.Second, 20*time.Second), usually(d, "the same liar returns", true, false)
	var asked uint64
	askAgain := func(e *epoch, term uint64) {
		if asked = term + uint64(len(e.Coordinators())); !sameLiar {
			asked, _ = e.nextOwnTerm(w, term+1)
		}
		w.send(e.leader(w, term), &wire.Pass{Cohort: e.ID, Term: asked}, w.seated(e.Cohort, w.honest)...)
	}
	spend := func() {
		e, term := w.latest(), asked
		complaints := e.gather(w, purposeComplaint, &wire.TermVote{Cohort: e.ID, Term: term}, e.complaints[term])
		if term > e.term && w.lies(e.leader(w, term)) && len(complaints) > e.Faults() {
			e.term = term
			w.send(e.leader(w, term), &wire.TermEnd{Cohort: e.ID, Term: term, Complaints: quorumOf(complaints)}, w.seated(e.Cohort, w.honest)...)
			w.After(rtt/4, func() { askAgain(e, term) })
		}
	}
	w.muted = true
	w.forAWhile(d, reflex{react: func(m overheard) bool {
		if end, ok := m.message.(*wire.TermEnd); ok && end.Cohort == w.latest().ID && !w.lies(w.latest().leader(w, end.Term)) {
			w.After(wait, spend)
		}
		return true
	}}, "the liars keep complaints, and spend them %v after they have lost the role", wait)
	if w.leading() != nil {
		askAgain(w.latest(), w.latest().term)
		w.Run(time.Second)
	}
}
