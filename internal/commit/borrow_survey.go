package commit

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Near the quota, writers take the room that others have borrowed and not yet used. Each search then gains something,
// and none finds that there is too little. So a call that has borrowed for an arc, and is refused there again, first
// surveys: it moves nothing until the other arcs have offered all that it lacks.

// roomSurvey is what each arc has offered, in parts, and how many more are lacking.
type roomSurvey struct {
	offers  map[ring.Arc]int64
	lacking int64
}

// beginSurvey does nothing unless the arc has stated the need, since a guess may be too high.
func (s *search) beginSurvey() {
	if s.first.moved[s.arc] > 0 && s.need > max(s.had, 0) {
		s.survey = &roomSurvey{offers: map[ring.Arc]int64{}, lacking: txn.PartsOf(s.grant.Terms(), s.need-max(s.had, -1<<61))}
	}
}

// noteOffer ends the survey once there is enough, and the search then begins again.
func (s *search) noteOffer(from ring.Arc, room wire.OpResult) {
	if s.survey == nil || from.Overlaps(s.arc) {
		return
	}
	if more := int64(min(room.Item, txn.WholeQuota)) - s.survey.offers[from]; more > 0 {
		s.survey.offers[from] += more
		s.survey.lacking, s.misses = s.survey.lacking-more, 0
	}
	if s.survey.lacking <= 0 {
		s.survey, s.tried, s.misses, s.spent, s.later = nil, 0, 0, nil, nil
	}
}

// yielding is how long a call waits before it borrows for an arc again, so that one of several rivals gets to use its loans.
func (r *run) yielding() time.Duration {
	const turns = 4
	return time.Duration(r.host.Rand().Float64() * float64(min(turns*r.scraped, r.left()/2)))
}
