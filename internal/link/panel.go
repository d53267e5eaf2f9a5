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
	// leastPanel cards make a majority. If as many are peers, apps have no say.
	leastPanel = 3
)

// testimony is what one card has reported since the panel last sat.
type testimony struct {
	reports int
	queues  time.Duration
	loss    float64
}

func (t *testimony) queue() time.Duration { return t.queues / time.Duration(t.reports) }

// panel is the cards that have reported since it last sat.
type panel struct {
	peers, apps []*account
	sitsAt      time.Duration
}

func (a *account) doubted(now time.Duration) bool { return now < a.doubtedUntil }

func (p *panel) hear(s *session, queue, now time.Duration) {
	if now >= p.sitsAt {
		p.sit(now)
	}
	t := &s.account.testimony
	switch {
	case t.reports > 0:
	case s.peer.Link == 0:
		p.peers = append(p.peers, s.account)
	default:
		p.apps = append(p.apps, s.account)
	}
	t.reports, t.queues, t.loss = t.reports+1, t.queues+queue, max(t.loss, s.delay.loss)
}

func (p *panel) sit(now time.Duration) {
	all, judges := slices.Concat(p.peers, p.apps), p.peers
	if len(judges) < leastPanel {
		judges = all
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
