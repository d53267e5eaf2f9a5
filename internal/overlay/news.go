package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	newsEvery = time.Second
	maxNews   = 32

	// Each unasked report that makes work adds reportCost to its sender's debt, which drains
	// with time. So a liar can cause a burst of checks, and then one every few seconds.
	reportCost = 5 * time.Second
	maxDebt    = maxNews * reportCost
)

// announce tells the neighbourhood about the peers that this one guards. Public neighbours hear
// only of departures, since a live peer can greet them itself.
func (o *Overlay) announce(now time.Duration) {
	if now < o.nextNews || !o.self.public {
		return
	}
	var contacts []*wire.Contact
	var gone []wire.Key
	for _, e := range o.hot {
		if !e.news || len(contacts)+len(gone) == maxNews {
			continue
		}
		e.news = false
		if e.state == down {
			gone = append(gone, e.id)
		} else if e.state == up && e.contact != nil {
			contacts = append(contacts, e.contact)
		}
	}
	if contacts == nil && gone == nil {
		return
	}
	if o.nextNews = now + newsEvery; o.rationed() {
		o.nextNews = now + scarceNewsEvery
	}
	everything, departures := &wire.News{Contacts: contacts, Gone: gone}, &wire.News{Gone: gone}
	for _, e := range o.all {
		switch {
		case e.state != up || !e.has(neighbour|member):
		case !e.public:
			o.host.Send(e.to(), everything)
		case gone != nil:
			o.host.Send(e.to(), departures)
		}
	}
}

func (o *Overlay) onNews(from host.Sender, m *wire.News) {
	teller := o.byID[from.ID]
	if teller == nil || len(m.Contacts)+len(m.Gone) > maxNews {
		return
	}
	for _, c := range m.Contacts {
		if o.wants(c) && o.charge(teller, reportCost) {
			o.hearOf(from, c)
		}
	}
	for _, id := range m.Gone {
		if e := o.byID[id]; e != nil {
			o.doubt(e, teller)
		}
	}
}

// doubt checks a report that a peer has gone.
func (o *Overlay) doubt(e, teller *entry) {
	if e != o.self && e.state == up && e.check == nil && o.now()-e.heard > roundEvery && !e.queued && o.charge(teller, reportCost) {
		if o.rationed() && !e.has(member) {
			o.greet(e)
		} else {
			o.probe(e)
		}
	}
}

// charge reports whether a peer may cause more work, and if so adds to its debt.
func (o *Overlay) charge(e *entry, cost time.Duration) bool {
	return e.debt.Take(o.now(), cost, maxDebt)
}
