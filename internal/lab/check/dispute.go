package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// catchUpTime is how long after a pause a peer may still report what it knew before: it needs a round trip, and then a sample.
const catchUpTime = time.Second

// longestExcuse is how much longer an arc's voters may differ than they agree, however often they pause.
const longestExcuse = 10 * time.Second

// dispute is empty if the running voters name the same voters and one running coordinator. A pause rightly ends a term, so
// a voter that has just paused may name any coordinator, and any voter may name one that has just paused. The rest must agree.
func (s *settling) dispute(r *replay, c *cohort) string {
	named, all := nobody, map[wire.Key]bool{}
	for _, peer := range c.voters {
		if r.unreliable(peer) {
			continue
		}
		i := slices.IndexFunc(r.latest[peer].Arcs, func(held record.Holding) bool {
			own := r.atlas.byID[held.Cohort]
			return held.Arc == c.arc && !held.Copying && own != nil && slices.Equal(own.voters, c.voters)
		})
		if i < 0 {
			return fmt.Sprintf("peer%d does not know that it votes in %v, or has no copy", peer, c)
		}
		all[r.latest[peer].Arcs[i].Coordinator] = true
		switch coordinator := r.runningVoter(c, r.latest[peer].Arcs[i].Coordinator); {
		case coordinator == nobody:
			return fmt.Sprintf("peer%d names a coordinator of %v that is no running voter", peer, c)
		case r.justPaused(peer) || r.justPaused(coordinator):
		case named != nobody && coordinator != named:
			return fmt.Sprintf("peer%d names another coordinator of %v than the rest", peer, c)
		default:
			named = coordinator
		}
	}
	switch every := r.Scenario.Record.StatusEvery.Duration; {
	case len(all) <= 1:
		s.excused = max(0, s.excused-every)
	case s.excused > longestExcuse:
		return fmt.Sprintf("the voters of %v name different coordinators for longer than a pause explains", c)
	default:
		s.excused += every
	}
	return ""
}

func (r *replay) runningVoter(c *cohort, id wire.Key) int {
	if i := slices.IndexFunc(c.voters, func(peer int) bool { return r.Peers[peer].ID == id && !r.absent(peer) }); i >= 0 {
		return c.voters[i]
	}
	return nobody
}

func (r *replay) justPaused(peer int) bool {
	return r.timeline.paused[peer].touch(span{r.now - r.Scenario.Record.StatusEvery.Duration - catchUpTime, r.now})
}
