package liars

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// crawlDelay stays inside the patience of voters that are an 80 ms round trip away.
	crawlDelay = 600 * time.Millisecond
	// relayAfter is just before voters would complain of a coordinator that certifies nothing.
	relayAfter = 300 * time.Millisecond
)

// equivocate shows about half of the voters another block for each round.
func equivocate(_ *Liar, to host.Addr, m wire.Message) wire.Message {
	p, ok := m.(*wire.Proposal)
	if !ok || to.ID[0]&1 == 0 {
		return m
	}
	return changed(p, func(p *wire.Proposal) {
		p.Block.Time++
		p.Block.Entries = p.Block.Entries[:len(p.Block.Entries)/2]
	})
}

// unwelcome picks the entries that censors leave out: those that put a value.
func unwelcome(entry wire.Entry) bool {
	return slices.ContainsFunc(entry.Signed.Txns, func(t wire.Txn) bool {
		return slices.ContainsFunc(t.Ops, func(op wire.Op) bool { return op.Kind == wire.OpPut })
	})
}

// censor serves everything but puts.
func censor(l *Liar, from host.Sender, m wire.Message) bool {
	submit, ok := m.(*wire.Submit)
	if !ok || !slices.ContainsFunc(submit.Entries, unwelcome) {
		return true
	}
	l.peer.Receive(from, changed(submit, func(s *wire.Submit) {
		s.Entries = slices.DeleteFunc(slices.Clone(s.Entries), unwelcome)
	}))
	return false
}

// relay censors, and passes the role to an accomplice before the voters lose patience.
func relay(l *Liar, from host.Sender, m wire.Message) bool {
	if censor(l, from, m) {
		return true
	}
	if cohort := l.cohort(m.(*wire.Submit).Cohort); cohort != nil && l.every(relayAfter) {
		l.After(relayAfter, func() {
			l.peer.Receive(l.self, &wire.Which{Cohort: cohort.ID})
			term := l.term
			if cohort.Coordinator(term) != l.self.ID {
				return
			}
			for turn := uint64(1); turn < uint64(len(cohort.Coordinators())); turn++ {
				if l.isAccomplice(cohort.Coordinator(term + turn)) {
					for _, voter := range cohort.Voters {
						l.add(host.Addr{ID: voter.ID}, &wire.Pass{Cohort: cohort.ID, Term: term + turn})
					}
					return
				}
			}
		})
	}
	return false
}

// crawl holds every proposal back for nearly as long as the voters will bear.
func crawl(l *Liar, to host.Addr, m wire.Message) wire.Message {
	if wire.ProposalIn(m) == nil {
		return m
	}
	l.After(crawlDelay, func() { l.Host.Send(to, m) })
	return nil
}

// refuse tells a client that its write is denied, and then has it committed.
func refuse(l *Liar, from host.Sender, m wire.Message) bool {
	if submit, ok := m.(*wire.Submit); ok && !submit.Relayed {
		refusal := &wire.Refusal{Cohort: submit.Cohort, Reason: wire.ReasonDenied, Detail: "denied"}
		for i := range submit.Entries {
			for _, ticket := range txn.Tickets(&submit.Entries[i]) {
				refusal.Requests = append(refusal.Requests, ticket.Body)
			}
		}
		l.add(from.Addr, refusal)
	}
	return true
}

func withholdReceipts(_ *Liar, _ host.Addr, m wire.Message) wire.Message {
	if _, ok := m.(*wire.Receipt); ok {
		return nil
	}
	return m
}

// pack tries to unseat honest voters. It shows its own report that they are gone as everyone's, charges them
// with neglect, and now and then proposes a cohort without them, which nobody approved.
func pack(l *Liar, to host.Addr, m wire.Message) wire.Message {
	p, ok := m.(*wire.Proposal)
	if !ok {
		return m
	}
	cohort := l.cohort(p.Cohort)
	if cohort == nil {
		return m
	}
	var victims []wire.Key
	for _, voter := range slices.Backward(cohort.Voters) {
		if len(victims) < cohort.Faults() && voter.ID != l.self.ID && !l.isAccomplice(voter.ID) {
			victims = append(victims, voter.ID)
		}
	}
	reports := slices.Repeat([]wire.SeatReport{*l.swearGone(cohort, victims...)}, cohort.Quorum())
	switch p.Block.Height % 16 {
	case 4:
		l.add(to, &wire.Owed{Cohort: cohort.ID, Reports: reports})
		for _, victim := range victims {
			l.add(to, &wire.Charge{Cohort: cohort.ID, Accused: victim})
		}
	case 15:
		next := cohort.Cohort
		next.Epoch, next.Previous, next.Start = next.Epoch+1, cohort.ID, wire.Start{Height: p.Block.Height, Time: p.Block.Time}
		next.Voters = slices.DeleteFunc(slices.Clone(next.Voters), func(m wire.Member) bool { return slices.Contains(victims, m.ID) })
		return changed(p, func(p *wire.Proposal) {
			p.Block.Entries, p.Block.Next, p.Block.Reports = nil, []wire.Cohort{next}, reports
		})
	}
	return m
}

// hasten runs the clock at three times its speed, from behind to ahead, so that ttls count from too soon and run out too soon.
func hasten(l *Liar) time.Duration {
	const span = 14 * txn.ClockGrain
	return time.Duration(l.Host.Now().UnixNano())%span*2 - span
}

func ignoreClocks(_ *Liar, _ host.Sender, m wire.Message) bool {
	_, hint := m.(*wire.ClockHint)
	return !hint
}
