package watch

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// Hints get bytesPerSecond of a voter's uplink, and a quarter of that at once, so that no crowd of watchers delays its votes.
	bytesPerSecond = 128 << 10
	burstBytes     = bytesPerSecond / 4
	byteTime       = time.Second / bytesPerSecond
)

// outbox has the leases that are owed a hint. Apps take turns.
type outbox struct {
	queues map[wire.ID][]*lease
	turns  []wire.ID
	// changedAt has the height of the last change to each key whose hints are owed. It may forget.
	changedAt map[txn.Change]uint64
	// paidAt is when all that has been sent will have been paid for.
	paidAt time.Duration
	alarm  *host.Alarm
}

func (o *outbox) enqueue(l *lease) {
	if l.queued {
		return
	}
	if len(o.turns) == 0 {
		o.alarm.Within(0)
	}
	if len(o.queues[l.app]) == 0 {
		o.turns = append(o.turns, l.app)
	}
	l.queued, o.queues[l.app] = true, append(o.queues[l.app], l)
}

func (o *outbox) next() *lease {
	app := o.turns[0]
	queue := o.queues[app]
	if o.turns = o.turns[1:]; len(queue) > 1 {
		o.queues[app], o.turns = queue[1:], append(o.turns, app)
	} else {
		delete(o.queues, app)
	}
	queue[0].queued = false
	return queue[0]
}

func (t *Table) send() {
	now := t.host.Elapsed()
	for len(t.turns) > 0 {
		if owed := t.paidAt - now; owed > burstBytes*byteTime {
			t.alarm.Within(owed - burstBytes*byteTime/2)
			break
		}
		t.paidAt = max(t.paidAt, now) + time.Duration(t.hint(t.next()))*byteTime
	}
	if len(t.turns) == 0 || len(t.changedAt) > tableNames {
		clear(t.changedAt)
	}
}

// hint sends what a lease is owed.
func (t *Table) hint(l *lease) (bytes int) {
	if t.leases[l.leaseID] != l {
		t.count(l, -len(l.names))
		return 0
	}
	seat, serving := t.arcs.Serving(l.cohort)
	if l.moved || !serving {
		t.drop(l)
		return t.sendMoved(l)
	}
	hint := &wire.WatchHint{Lease: l.number, Event: wire.WatchChanged, Term: seat.Term, Names: l.changed}
	for _, name := range l.changed {
		hint.Height = max(hint.Height, cmp.Or(t.changedAt[txn.Change{App: l.app, Name: name}], seat.Height))
	}
	t.arm(l, l.changed)
	l.changed = nil
	t.host.Send(l.to, hint)
	return hint.Msgsize()
}

func (t *Table) sendMoved(l *lease) (bytes int) {
	located := t.arcs.Redirection(l.names[0].Position(l.app), l.cohort)
	t.host.Send(l.to, located)
	t.host.Send(l.to, &wire.WatchHint{Lease: l.number, Event: wire.WatchMoved})
	return located.Msgsize()
}
