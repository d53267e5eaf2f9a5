package commit

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// When an arc refuses a write for the app's quota, the driver has other arcs lend it room. Nobody knows
// where room is left, so it asks lenders at random: groups with no keys, a few to each arc, that all
// clients share. An arc that has nothing left names its borrowers, who repay it if they have room to spare.
// So room that deletes have freed in one arc of thousands is as easy to find as it was to borrow.

const (
	// A search gives up after maxMisses lenders in a row. If one in twenty can lend, one search in 700 does.
	maxMisses = 128
	// tellingMisses make a write `full` at its timeout. Fewer leave that open.
	tellingMisses = maxMisses / 4
	// A driver remembers up to maxDrawn arcs that it has drawn on, and asks the others first. Otherwise nine asks
	// in ten miss by the time the last tenth is left. After staleMisses in a row it trusts that memory no more.
	maxDrawn    = 1 << 14
	staleMisses = tellingMisses / 2
	// Lenders lie at random, so these leave about one arc in 55 without any.
	lendersPerArc = 4
	leastLenders  = 64
	// With half as many errands, a write of some tens of shares often outlasts the default timeout.
	maxErrands = 64
	// askTime passes over an arc that is out, until the others have nothing.
	askTime   = 2 * time.Second
	lendTime  = host.RequestTimeout
	askAgain  = 20 * time.Millisecond
	leastLoan = txn.LeastLoan
	// An arc that lies can ask for any amount, so one call gets it at most so many shares, and times its own size.
	callShares = 4
	// Loans and refusals take room too, so an arc that a call needs is left one part in slackShare more.
	slackShare = 64
	// A restore that has found nothing looks so many times harder, since it has deleted keys on the strength of the quota.
	restoreEffort = 4
)

// search gets room for one arc, for all the runs that it has refused meanwhile.
type search struct {
	*Driver
	arc ring.Arc
	// group is where the loans will lie.
	group   wire.ID
	waiting []*run
	// first began it. It stays out of the lenders' margins until they have nothing else.
	first  *run
	margin bool
	// wanted is the parts of the quota that no lender has been asked for, and moving those that one has.
	wanted, moving int64
	// The lenders are taken in steps of stride, which is odd, so that each comes once.
	lenders, next, stride, tried uint64
	errands, misses, missLimit   int
	// spare are the lenders that answered while others' loans, which may yet fail, covered all that is wanted.
	spare []wire.ID
	// later are the lenders whose arcs the driver has drawn on already. They are asked last.
	later []wire.ID
	// spent are the borrowers that have been found to have nothing to repay with.
	spent []wire.ID
	// unaudited are some loans that it has seen, whose borrowers may have lost them.
	unaudited []wire.Listed
	audited   bool
	// had is the bytes that the arc had left at first, and gained the parts that have come.
	had, gained int64
	ended       bool
	// passing is whether another arc has room that remembered requests take up for now.
	passing bool
	// unsure is whether an arc that may have room has not said, as when it is out. The quota may then not be full.
	unsure bool
	// patient is whether it has begun again for that reason. Each request then has as long as the runs do.
	patient bool
	// withheld is whether it has left room in an arc that the first run needs too.
	withheld bool
	// survey is set for as long as it may only ask. need is what the arc said that the first run needs, or 0.
	survey *roomSurvey
	need   int64
	// began is when it first asked for a loan, and missed counts all its misses since.
	began  time.Duration
	missed int
	// calledIn counts the debts that it has had lenders repay first, and repaid is whether any was.
	calledIn int
	repaid   bool
	// begun counts its requests, and awaited are the numbers of those that have no outcome yet.
	begun   int
	awaited []int
}

// borrow looks for room for a run, and then calls its borrowed.
func (d *Driver) borrow(r *run, arc ring.Arc, bytes int64) {
	if r.moved == nil {
		r.moved, r.needs = map[ring.Arc]int64{}, map[ring.Arc]int64{}
	}
	r.needs[arc] = max(r.needs[arc], bytes)
	if s := d.searches[arc]; s != nil {
		s.waiting = append(s.waiting, r)
		return
	}
	s := &search{Driver: d, arc: arc, first: r, waiting: []*run{r}, missLimit: maxMisses, lenders: max(leastLenders, uint64(lendersPerArc)<<min(arc.Depth, 32))}
	most := callShares*(s.share()+txn.PartsOf(d.grant.Terms(), bytes)+1) - r.moved[arc]
	switch {
	case most <= 0 && r.triedRoom:
		r.turnAway(Unavailable, txn.StillBorrowing)
		return
	case most <= 0: // it may have overtaken the resolution of its last loan
		r.borrowed(s, true)
		return
	}
	s.next, s.stride = d.host.Rand().Uint64(), d.host.Rand().Uint64()|1
	s.group = r.borrowerIn(arc)
	d.searches[arc], s.need = s, txn.StatedNeed(resultOf(r.full))
	if r.scraped == 0 {
		s.begin(bytes, most)
	} else {
		d.host.After(r.yielding(), func() { s.begin(bytes, most) })
	}
}

// begin asks the arc itself what it lacks, until it can tell.
func (s *search) begin(bytes, most int64) {
	s.do(txn.AskRoom(s.group), askTime, func(o Outcome) {
		s.dropEnded()
		var room wire.OpResult
		if o.Code == Committed {
			room = o.Results[0]
		}
		switch later := undecided(o); {
		case later && len(s.waiting) > 0:
			s.host.After(askAgain, func() { s.begin(bytes, most) })
		case !room.More || room.Number >= bytes && !slices.ContainsFunc(s.waiting, func(r *run) bool { return r.triedRoom }):
			s.end(room.More)
		default:
			// The loans' own records need room too. A quarter of a share more spares the next writes a search.
			lacks := bytes
			if room.Number < bytes {
				lacks -= max(room.Number, -1<<62)
			}
			parts := txn.PartsOf(s.grant.Terms(), lacks) + 1
			records := txn.PartsOf(s.grant.Terms(), parts/max(s.share(), 1)*leastLoan)
			if s.first.scraped == 0 {
				parts += s.ahead()
			}
			s.wanted, s.errands = min(parts+records, most), 1
			s.had, s.began = room.Number, s.host.Elapsed()
			s.beginSurvey()
			s.goOn(int(min(s.wanted/max(s.share(), 1), maxErrands)) + 1)
			s.consider(s.group, room)
		}
	})
}

func (s *search) dropEnded() {
	s.waiting = slices.DeleteFunc(s.waiting, func(r *run) bool { return r.done == nil })
}

// share is an arc's, in parts, and so the most that this one takes from a lender.
func (s *search) share() int64 { return txn.WholeQuota >> s.arc.Depth }

func (s *search) do(ops []wire.Op, timeout time.Duration, done func(Outcome)) {
	call := CallNow(s.host)
	call.NewID = true
	if call.Acting = s.grant.Acting(); call.Acting != nil {
		call.Acting.Last = ops[0].Name.Group
	}
	if s.margin {
		ops = txn.WithMargin(ops)
	}
	if s.patient {
		for _, r := range s.waiting {
			timeout = max(timeout, r.left())
		}
	}
	number := s.begun
	s.begun, s.awaited = number+1, append(s.awaited, number)
	s.RunSince(call, txn.OwnID(s.grant, host.NewID(s.host)), nil, ops, timeout, func(o Outcome) {
		s.awaited = slices.DeleteFunc(s.awaited, func(n int) bool { return n == number })
		if !s.ended {
			done(o)
		}
	})
}

// undecided reports whether an arc has yet to say what room it has, or whether it lends.
func undecided(o Outcome) bool {
	return o.Code == Unavailable || o.Code == Unknown || o.Code == Committed && len(o.Results) == 1 && !o.Results[0].More && o.Results[0].Item != 0
}

// foundNone reports whether a search that is cut short has shown that the quota is used. The first lenders
// must all have answered, or the quick refusals of some would speak for those that are out.
func (s *search) foundNone() bool {
	return s.gained == 0 && s.misses >= tellingMisses && !s.unsure && !s.patient && !s.withheld && (len(s.awaited) == 0 || s.awaited[0] > tellingMisses)
}

// ask gives a zero result if there is no answer.
func (s *search) ask(group wire.ID, done func(wire.OpResult)) {
	s.do(txn.AskRoom(group), askTime, func(o Outcome) {
		s.unsure = s.unsure || undecided(o)
		if o.Code == Committed {
			s.noteOffer(resultOf(&o.Proofs[0]).Arc.Arc, o.Results[0])
			s.passing = s.passing || o.Results[0].Version > leastLoan && !s.holds(group)
			done(o.Results[0])
		} else {
			done(wire.OpResult{})
		}
	})
}

// goOn tries up to so many more lenders, or ends the search.
func (s *search) goOn(more int) {
	s.dropEnded()
	for ; more > 0 && len(s.waiting) > 0 && s.wanted > 0 && s.errands < maxErrands && s.misses+s.errands < s.missLimit; more-- {
		lender, ok := s.nextLender()
		if !ok {
			break
		}
		s.errands++
		s.ask(lender, func(room wire.OpResult) { s.consider(lender, room) })
	}
	switch {
	case s.errands == 0 && s.gained == 0 && len(s.waiting) > 0 && len(s.unaudited) > 0:
		s.audit()
	case s.errands == 0 && s.gained == 0 && !s.margin && slices.ContainsFunc(s.waiting, func(r *run) bool { return r.call.Restores }):
		s.margin, s.tried, s.misses, s.spent, s.later = true, 0, 0, nil, nil
		s.lenders, s.missLimit = restoreEffort*s.lenders, restoreEffort*restoreEffort*maxMisses
		s.goOn(2)
	case s.errands == 0 && s.gained == 0 && len(s.waiting) > 0 && s.unsure && !s.patient:
		s.patient, s.unsure, s.audited, s.tried, s.misses, s.spent, s.later = true, false, false, 0, 0, nil, nil
		s.goOn(maxErrands)
	case s.errands == 0 && s.gained == 0 && len(s.waiting) > 0:
		// The lenders may have had nothing because other clients were borrowing it for this arc, or an ask overtook a repayment.
		s.errands++
		s.ask(s.group, func(room wire.OpResult) { s.end(room.More && room.Number > s.had || s.repaid) })
	case s.errands == 0 || s.wanted <= 0 && s.moving == 0:
		s.end(false)
	}
}

func (s *search) nextLender() (lender wire.ID, ok bool) {
	if len(s.spare) > 0 {
		lender, s.spare = s.spare[0], s.spare[1:]
		return lender, true
	}
	if s.misses >= staleMisses {
		clear(s.drawn)
	}
	for copy(lender[:], "lender"); s.tried < s.lenders; {
		binary.BigEndian.PutUint64(lender[8:], s.next%s.lenders)
		s.next, s.tried = s.next+s.stride, s.tried+1
		if !s.drawn[s.stretchOf(lender)] {
			return lender, true
		}
		s.later = append(s.later, lender)
	}
	clear(s.drawn)
	if len(s.later) == 0 {
		return lender, false
	}
	lender, s.later = s.later[0], s.later[1:]
	return lender, true
}

// stretchOf is a lender's arc, if that is as wide as the borrower's.
func (s *search) stretchOf(lender wire.ID) ring.Arc {
	return ring.ArcAt(wire.Name{Group: lender}.Position(s.grant.Card.App), s.arc.Depth)
}

// spares ends the errand to a lender that is not needed yet, and reports whether it did.
func (s *search) spares(lender wire.ID) bool {
	if s.wanted > 0 {
		return false
	}
	delete(s.drawn, s.stretchOf(lender))
	s.errands, s.spare = s.errands-1, append(s.spare, lender)
	s.goOn(0)
	return true
}

// offered is the parts to take from an arc that has told its room, or 0 if they are too few.
func (s *search) offered(from wire.ID, room wire.OpResult, most int64) int64 {
	parts := min(int64(min(room.Item, txn.WholeQuota)), most, s.share())
	for arc, bytes := range s.first.needs {
		surplus := txn.PartsOf(s.grant.Terms(), max(room.Number, 0)-bytes-bytes/slackShare-leastLoan)
		if surplus < parts && !arc.Overlaps(s.arc) && arc.Contains(wire.Name{Group: from}.Position(s.grant.Card.App)) {
			parts, s.withheld = surplus, true
		}
	}
	if bytes := txn.BytesOf(s.grant.Terms(), parts); s.survey != nil || bytes < leastLoan/2 || bytes < leastLoan && !s.margin {
		return 0
	}
	return min(parts, max(s.wanted, txn.PartsOf(s.grant.Terms(), leastLoan)+1)) // a member is denied any smaller loan
}

func (s *search) holds(group wire.ID) bool {
	return s.arc.Contains(wire.Name{Group: group}.Position(s.grant.Card.App))
}

func (s *search) consider(lender wire.ID, room wire.OpResult) {
	if s.spares(lender) {
		return
	}
	if len(s.drawn) >= maxDrawn {
		clear(s.drawn)
	}
	s.drawn[s.stretchOf(lender)] = true
	if parts := s.offered(lender, room, txn.WholeQuota); parts > 0 && !s.holds(lender) {
		if !s.callsInDebt(lender, room) {
			s.move(parts, lender, s.group)
		}
		return
	}
	s.noteLoans(room.Keys)
	loans := slices.DeleteFunc(slices.Clone(room.Keys), func(loan wire.Listed) bool {
		return s.holds(loan.Name.Key) || slices.Contains(s.spent, loan.Name.Key)
	})
	if len(loans) == 0 {
		s.settle(0)
		return
	}
	loan := loans[s.host.Rand().IntN(len(loans))]
	s.ask(loan.Name.Key, func(room wire.OpResult) {
		switch parts := s.offered(loan.Name.Key, room, loan.Number); {
		case s.spares(lender):
		case parts > 0 && s.holds(loan.Name.Group):
			s.move(parts, loan.Name.Key, loan.Name.Group)
		case parts > 0:
			s.move(parts, loan.Name.Key, loan.Name.Group, s.group)
		default:
			if room.Item == 0 {
				s.spent = append(s.spent, loan.Name.Key)
			}
			s.settle(0)
		}
	})
}

// callsInDebt has an arc that can repay a loan do so before it lends, and then turns to its creditor.
// Loans' records would otherwise pile up. It reports false if the arc is to lend at once.
func (s *search) callsInDebt(lender wire.ID, room wire.OpResult) bool {
	borrower, creditor, parts := txn.DebtOf(&room)
	scarce := s.withheld || s.first.moved[s.arc] > 0 // rivals would take what is repaid
	if parts == 0 || uint64(parts) > room.Item || scarce || s.calledIn == maxMisses {
		return false
	}
	if s.calledIn++; s.holds(creditor) {
		s.wanted, s.moving = s.wanted-parts, s.moving+parts
	}
	s.do(s.lend(borrower, creditor, parts), askTime, func(o Outcome) {
		if s.holds(creditor) {
			s.wanted, s.moving = s.wanted+parts, s.moving-parts
		}
		delete(s.drawn, s.stretchOf(lender))
		switch {
		case o.Code != Committed: // the creditor's arc may be out
			room.Items = nil
			s.consider(lender, room)
		case s.holds(creditor):
			s.wanted -= parts
			s.settle(parts)
		default:
			s.repaid = true
			s.ask(creditor, func(room wire.OpResult) { s.consider(creditor, room) })
		}
	})
	return true
}

// move has each group of a path lend parts to the next.
func (s *search) move(parts int64, path ...wire.ID) {
	s.wanted, s.moving = s.wanted-parts, s.moving+parts
	s.do(s.lend(path[0], path[1], parts), lendTime, func(o Outcome) {
		s.moving, s.unsure = s.moving-parts, s.unsure || undecided(o)
		if o.Code != Committed || len(path) > 2 {
			s.wanted += parts
		}
		switch {
		case o.Code != Committed:
			s.settle(0)
		case len(path) > 2:
			s.move(parts, path[1:]...)
		default:
			s.settle(parts)
		}
	})
}

// settle ends the errand to one lender. Each that ends makes way for two, so a long search soon widens.
func (s *search) settle(gained int64) {
	s.errands, s.misses = s.errands-1, s.misses+1
	if gained > 0 {
		s.gained, s.misses = s.gained+gained, 0
	} else {
		s.missed++
	}
	s.goOn(2)
}

// end tells the runs. roomy is whether the arc had room for the first of them after all.
func (s *search) end(roomy bool) {
	s.ended = true
	delete(s.searches, s.arc)
	s.first.moved[s.arc] += s.gained
	if s.missed >= staleMisses && s.gained > 0 && !s.withheld {
		s.first.scraped += s.host.Elapsed() - s.began
	}
	for _, r := range s.waiting {
		if r.done != nil {
			r.borrowed(s, roomy || (s.withheld || s.survey != nil) && r != s.first)
		}
	}
}
