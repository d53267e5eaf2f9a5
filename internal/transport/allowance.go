package transport

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Any peer can send what takes long to check or to answer. So the time that its messages take is
// counted, and past an allowance they wait among the requests, where cards take turns.

// allowance is a part of the loop's time, and how much of that may be taken at once. The zero allowance is none.
type allowance struct {
	percent, burst time.Duration
}

var (
	usual = allowance{5, 100 * time.Millisecond}
	// What an arc waits for may crowd out requests, but not the peer's other arcs.
	awaited = allowance{80, 500 * time.Millisecond}
)

// allowances has when each source will have paid for the time that it has taken.
type allowances map[source]time.Duration

func (l *Loop) allowanceFor(from host.Sender, m wire.Message) allowance {
	switch {
	case !from.IsPeer() || link.IsRequest(m):
		return allowance{}
	case l.config.Awaits != nil && l.config.Awaits(from.ID, m):
		return awaited
	}
	return usual
}

// lead is the debt that a whole burst leaves.
func (a allowance) lead() time.Duration { return a.burst*100/a.percent - a.burst }

func (l *Loop) allows(by source) bool {
	return by.allowance != allowance{} && l.allowances[by]-l.Elapsed() <= by.allowance.lead()
}

func (l *Loop) spend(by source, from host.Sender, m wire.Message) {
	began := l.Elapsed()
	l.machine.Receive(from, m)
	l.chargeSince(began, by)
}

// chargeSince never leaves a debt of over two bursts, or one pause of the process would long be held against a peer.
func (l *Loop) chargeSince(began time.Duration, by source) {
	now := l.Elapsed()
	l.requests.earn(by, now-began)
	l.allowances[by] = min(max(l.allowances[by], began)+(now-began)*100/by.allowance.percent, now+2*by.allowance.lead())
}

// catchUp gives what waits its source's allowance too, however many cards it must take turns with.
func (l *Loop) catchUp(a *asker) {
	for len(a.queues) > 0 && l.allows(a.source) {
		if r := l.requests.take(a.next(), false); !l.lapsed(r.from.Grant) {
			l.spend(a.source, r.from, r.message)
		}
	}
}
