package link

import (
	"slices"
	"time"
)

// The uplink's queue is common to all, so a card that reports much more trouble than most has it on
// its own path, or lies. For a while its word then slows only that path.
const (
	panelTime = 500 * time.Millisecond
	doubtTime = 10 * panelTime
	// leastPanel cards make a majority. If as many are of a higher standing, the rest have no say.
	leastPanel = 3
)

// testimony is what one card has reported since the panel last sat.
type testimony struct {
	reports int
	queues  time.Duration
	loss    float64
}

func (t *testimony) queue() time.Duration { return t.queues / time.Duration(t.reports) }

// standing ranks cards by how hard it is for liars to be most of them.
type standing int

const (
	fellow standing = iota // a member of a cohort in which this peer votes
	stranger
	app
	standings
)

func (e *Endpoint) standingOf(s *session) standing {
	switch {
	case s.peer.Link != 0:
		return app
	case slices.Contains(e.relay.fellows, s.peer.ID):
		return fellow
	}
	return stranger
}

// panel is the cards that have reported since it last sat.
type panel struct {
	heard  [standings][]*account
	sitsAt time.Duration
}

func (a *account) doubted(now time.Duration) bool { return now < a.doubtedUntil }

func (e *Endpoint) testify(s *session, queue, now time.Duration) {
	p := &e.uplink.panel
	if now >= p.sitsAt {
		p.sit(now)
	}
	t := &s.account.testimony
	if t.reports == 0 {
		its := e.standingOf(s)
		p.heard[its] = append(p.heard[its], s.account)
	}
	t.reports, t.queues, t.loss = t.reports+1, t.queues+queue, max(t.loss, s.delay.loss)
}

func (p *panel) sit(now time.Duration) {
	var all, judges []*account
	for _, cards := range p.heard {
		if all = append(all, cards...); len(judges) < leastPanel {
			judges = all
		}
	}
	if len(judges) >= leastPanel {
		queues, losses := make([]time.Duration, len(judges)), make([]float64, len(judges))
		for i, a := range judges {
			queues[i], losses[i] = a.testimony.queue(), a.testimony.loss
		}
		slices.Sort(queues)
		slices.Sort(losses)
		for _, a := range all {
			if t := &a.testimony; t.queue() > queues[len(judges)/2]+baseTarget || t.loss > losses[len(judges)/2]+lineLoss {
				a.doubtedUntil = now + doubtTime
			}
		}
	}
	for _, a := range all {
		a.testimony = testimony{}
	}
	*p = panel{sitsAt: now + panelTime}
}
