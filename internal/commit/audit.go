package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc that has lost its latest writes, as in a recovery, has lost its end of their loans, and nobody has that room.
// So a search that has found nothing compares the ends of some loans before it gives up.

const maxAudits = maxErrands / 2

// noteLoans keeps one of a lender's loans. Lenders come at random, so each search has others.
func (s *search) noteLoans(loans []wire.Listed) {
	if s.audited || len(loans) == 0 || len(s.unaudited) == maxAudits {
		return
	}
	if loan := loans[s.host.Rand().IntN(len(loans))]; !slices.ContainsFunc(s.unaudited, func(l wire.Listed) bool { return l.Name == loan.Name }) {
		s.unaudited = append(s.unaudited, loan)
	}
}

// audit writes off what borrowers do not owe, and has the search ask those lenders again.
func (s *search) audit() {
	loans := s.unaudited
	s.unaudited, s.audited, s.errands = nil, true, len(loans)
	for _, loan := range loans {
		lender, borrower := loan.Name.Group, loan.Name.Key
		s.do(txn.AskDebt(lender, borrower), askTime, func(o Outcome) {
			s.unsure = s.unsure || undecided(o)
			if o.Code != Committed || o.Results[0].Number >= loan.Number {
				s.endAudit()
				return
			}
			s.misses = 0
			s.do(txn.WriteOff(lender, borrower, max(o.Results[0].Number, 0)), lendTime, func(o Outcome) {
				if s.unsure = s.unsure || undecided(o); o.Code == Committed {
					s.spare = append(s.spare, lender)
				}
				s.endAudit()
			})
		})
	}
}

func (s *search) endAudit() {
	s.errands--
	s.goOn(len(s.spare))
}
