package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// poll is the coordinator's question to voters before it proposes. A refused proposal costs a
// failover, and a refused plan only tells the coordinator what it had missed.
type poll struct {
	plan *wire.Plan
	// ids name this plan and earlier ones that came to the same change, which slow voters may
	// still be judging. Their approvals count too.
	ids       []wire.Hash
	answered  []wire.Key
	approvers []wire.Key
	began     time.Duration
	// reached counts, for each member that the plan calls absent, the voters that disagree.
	reached map[wire.Key]int
}

func planID(plan *wire.Plan) wire.Hash { return wire.Sum("plan", plan) }

func (p *Planner) startPoll(t *tenure, plan *wire.Plan) {
	now, last := p.host.Elapsed(), t.poll
	t.poll = &poll{plan: plan, ids: []wire.Hash{planID(plan)}, began: now}
	if last != nil && now-last.began < approvalLasts/4 && len(last.approvers) < t.cohort.Quorum() &&
		slices.EqualFunc(choose(p.settings(), t.cohort.Cohort, last.plan), choose(p.settings(), t.cohort.Cohort, plan), sameChoice) {
		t.poll.ids, t.poll.approvers, t.poll.began = append(last.ids, t.poll.ids...), last.approvers, last.began
	}
	t.nextPoll = now + doubled(2*p.answerTime(t), t.polls-3, time.Minute)
	t.polls++
	for _, id := range plan.Barred {
		for _, voter := range t.cohort.Voters {
			t.seat.Expose(id, voter.ID)
		}
	}
	p.tellVoters(t, plan)
}

// retrySoon ends the backing off between polls, since the ones that failed lacked a member that is back.
func (p *Planner) retrySoon(t *tenure) {
	t.polls, t.nextPoll = 0, min(t.nextPoll, p.host.Elapsed()+2*p.answerTime(t))
}

// answerTime is how long a live peer is given to answer a question.
func (p *Planner) answerTime(t *tenure) time.Duration {
	var sum time.Duration
	for _, voter := range t.cohort.Voters {
		sum += p.overlay.RTT(voter.ID)
	}
	return min(time.Second+6*sum/time.Duration(len(t.cohort.Voters)), 10*time.Second)
}

func (p *Planner) onVerdict(from wire.Key, m *wire.PlanVerdict) {
	t := p.tenureOf(m.Testimony.Cohort)
	if t == nil || t.poll == nil || !slices.Contains(t.poll.ids, m.Plan) || t.cohort.Seat(from) < 0 || slices.Contains(t.poll.answered, from) {
		return
	}
	poll := t.poll
	poll.answered = append(poll.answered, from)
	p.takeEvidence(t, from, m)
	if !m.Approved || slices.Contains(poll.approvers, from) {
		return
	}
	if poll.approvers = append(poll.approvers, from); len(poll.approvers) == t.cohort.Quorum() && t.seat.Leading() {
		t.nextPoll = max(t.nextPoll, p.host.Elapsed()+2*p.answerTime(t))
		t.seat.Propose(choose(p.settings(), t.cohort.Cohort, poll.plan))
	}
}

// takeEvidence keeps what a voter knows, so that the next plan is one that it can approve.
func (p *Planner) takeEvidence(t *tenure, from wire.Key, m *wire.PlanVerdict) {
	for i := range m.Readies {
		p.onReady(from, &m.Readies[i])
	}
	for i := range m.Contacts {
		_ = p.overlay.Meet(&m.Contacts[i]) // a false contact is just not learned
	}
	word := m.Testimony
	if len(word.Absent) > 0 && word.Voter == from && p.soundWord(t, word.Cohort, word.Time, testimonyClaim(p.trust, word)) {
		t.testimonies = append(slices.DeleteFunc(t.testimonies, func(old wire.Testimony) bool { return old.Voter == from }), word)
	}
	if m.Approved || word.Voter != from {
		return
	}
	for _, id := range t.poll.plan.Absent {
		if !slices.Contains(word.Absent, id) {
			put(&t.poll.reached, id, t.poll.reached[id]+1)
		}
	}
}

// closePoll gives up on the absences that too many voters denied, or one bad link of the
// coordinator's would block every other change.
func (p *Planner) closePoll(t *tenure) {
	for _, id := range t.poll.plan.Absent {
		if t.poll.reached[id] > t.cohort.Faults() && !p.testified(t, t.testimonies, id) {
			put(&t.vouched, id, p.host.Elapsed())
		}
	}
	t.poll.reached = nil
}
