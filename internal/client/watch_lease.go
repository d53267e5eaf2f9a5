package client

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/watch"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// leaseHinters is how many voters hold each lease, so that one which dies or lags delays nothing.
const leaseHinters = 2

// watching is all of a client's watches.
type watching struct {
	keys     map[wire.Name]*keyWatch
	leases   []*lease
	byNumber map[uint64]*lease
}

// lease has a few voters of one cohort send hints about some keys. Each has its own time of
// renewal, so that a client with many watches checks them a few at a time.
type lease struct {
	client  *Client
	number  uint64
	cohort  wire.Hash
	watches []*keyWatch
	hinters []*hinter
	// dismissed are the voters that have failed it since the last renewal, and suspected counts those that may have lied.
	dismissed []wire.Key
	suspected int
	flush     *host.Alarm
	renewal   *host.Alarm
}

type hinter struct {
	id wire.Key
	// stale is whether it is to be sent the lease.
	stale bool
	// owed counts the sendings since the last renewal that it has not answered with a WatchBegan.
	owed int
}

// place puts a watch in a lease with the newest cohort known.
func (w *keyWatch) place() {
	c, cohort, old := w.client, w.cohort(), w.lease
	if cohort == nil || old != nil && old.cohort == cohort.ID {
		return
	}
	if i := slices.IndexFunc(c.watching.leases, func(l *lease) bool { return len(l.watches) < watch.MaxNames && l.cohort == cohort.ID }); i >= 0 {
		w.lease = c.watching.leases[i]
	} else if w.lease = c.newLease(cohort.ID); old != nil {
		for _, h := range old.hinters { // they have sessions already, and have not been caught lying
			if cohort.Seat(h.id) >= 0 {
				w.lease.hinters = append(w.lease.hinters, &hinter{id: h.id})
			}
		}
	}
	w.lease.watches = append(w.lease.watches, w)
	w.lease.resend()
	if old != nil {
		old.remove(w)
	}
}

func (c *Client) newLease(cohort wire.Hash) *lease {
	l := &lease{client: c, number: c.host.Rand().Uint64(), cohort: cohort}
	l.flush, l.renewal = host.NewAlarm(c.host, l.send), host.NewAlarm(c.host, l.renew)
	l.renewal.Within(time.Duration(c.host.Rand().Int64N(int64(watch.RenewEvery))))
	c.watching.leases, c.watching.byNumber[l.number] = append(c.watching.leases, l), l
	return l
}

// remove tells the voters at once only of the last watch. The next renewal does for any other.
func (l *lease) remove(w *keyWatch) {
	if l.watches = slices.DeleteFunc(l.watches, func(other *keyWatch) bool { return other == w }); len(l.watches) > 0 {
		return
	}
	all := &l.client.watching
	all.leases = slices.DeleteFunc(all.leases, func(other *lease) bool { return other == l })
	delete(all.byNumber, l.number)
	l.flush.Close()
	l.renewal.Close()
	for _, h := range l.hinters {
		l.cancelAt(h.id)
	}
}

func (l *lease) cancelAt(voter wire.Key) { l.client.courier.Lease(voter, &wire.Watch{Lease: l.number}) }

func (l *lease) resend() {
	for _, h := range l.hinters {
		h.stale = true
	}
	l.flush.Within(0)
}

// send first fills vacancies. Once more voters have failed it than can be faulty, the rest are likely to be as full.
func (l *lease) send() {
	c, cohort := l.client, l.watches[0].cohort()
	if c.rest.resting() {
		return
	}
	for cohort != nil && cohort.ID == l.cohort && len(l.hinters) < leaseHinters && len(l.dismissed) <= cohort.Faults()+leaseHinters {
		avoid := slices.Clone(l.dismissed)
		for _, h := range l.hinters {
			avoid = append(avoid, h.id)
		}
		id, found := c.courier.DrawHinter(cohort, avoid)
		if !found {
			break
		}
		l.hinters = append(l.hinters, &hinter{id: id, stale: true})
	}
	m := &wire.Watch{Cohort: l.cohort, Lease: l.number}
	for _, w := range l.watches {
		m.Names = append(m.Names, w.name)
	}
	for _, h := range l.hinters {
		if h.stale {
			h.stale, h.owed = false, h.owed+1
			c.courier.Lease(h.id, m)
		}
	}
}

func (l *lease) renew() {
	l.renewal.Within(watch.RenewEvery)
	l.dismissed, l.suspected = nil, 0
	withheld := false
	for _, w := range l.watches {
		withheld, w.unhinted = withheld || w.unhinted, false
		w.check()
	}
	for _, h := range slices.Clone(l.hinters) {
		if h.owed = 0; withheld {
			l.suspect(h.id)
		}
	}
	l.resend()
}

func (l *lease) find(voter wire.Key) int {
	return slices.IndexFunc(l.hinters, func(h *hinter) bool { return h.id == voter })
}

// suspect replaces a voter, but only a few in each period: true hints also look false if a key comes and goes between two reads.
func (l *lease) suspect(voter wire.Key) {
	if l.suspected < leaseHinters && l.dismiss(voter) {
		l.suspected++
		l.cancelAt(voter)
	}
}

func (l *lease) dismiss(voter wire.Key) (was bool) {
	i := l.find(voter)
	if i >= 0 {
		l.hinters, l.dismissed = slices.Delete(l.hinters, i, i+1), append(l.dismissed, voter)
		l.flush.Within(0)
	}
	return i >= 0
}

func (all *watching) linkDown(peer wire.Key) {
	for _, l := range all.leases {
		l.dismiss(peer)
	}
}

// takeHint heeds only the voters that were asked, and only about their own lease.
func (all *watching) takeHint(from wire.Key, m *wire.WatchHint) {
	l := all.byNumber[m.Lease]
	if l == nil || l.find(from) < 0 || len(m.Names) > watch.MaxNames {
		return
	}
	l.client.courier.HintedTerm(l.cohort, from, m.Term)
	each := func(visit func(*keyWatch)) {
		for _, name := range m.Names {
			if i := slices.IndexFunc(l.watches, func(w *keyWatch) bool { return w.name == name }); i >= 0 {
				visit(l.watches[i])
			}
		}
	}
	switch h := l.hinters[l.find(from)]; {
	case m.Event == wire.WatchChanged:
		each(func(w *keyWatch) { w.hint(from, m.Height) })
	case m.Event == wire.WatchBegan && h.owed > 0:
		h.owed--
		each((*keyWatch).check)
	case m.Event == wire.WatchMoved:
		for _, w := range slices.Clone(l.watches) {
			w.place()
			w.check()
		}
		l.dismiss(from)
	case m.Event == wire.WatchRefused:
		l.dismiss(from)
	}
}
