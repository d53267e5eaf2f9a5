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

// news passes word of arrivals and departures round the neighbourhood.
type news struct {
	*loop
	table    *table
	contacts *contacts
	upkeep   *upkeep
	nextNews time.Duration
}

// announce tells the neighbourhood about the peers that this one guards. Public neighbours hear
// only of departures, since a live peer can greet them itself.
func (n *news) announce(now time.Duration) {
	if now < n.nextNews || !n.table.self.public {
		return
	}
	var contacts []*wire.Contact
	var gone []wire.Key
	for _, e := range n.table.hot {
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
	if contacts == nil && gone == nil || n.table.self.lostPercent >= wideLossPercent { // searches then tell of many at once
		return
	}
	n.nextNews = now + newsEvery
	if n.upkeep.rationed() {
		n.nextNews = now + scarceNewsEvery
	}
	everything, departures := &wire.News{Contacts: contacts, Gone: gone}, &wire.News{Gone: gone}
	for _, e := range n.table.all {
		switch {
		case e.state != up || !e.has(neighbour|member):
		case !e.public:
			n.host.Send(e.to(), everything)
		case gone != nil:
			n.host.Send(e.to(), departures)
		}
	}
}

func (n *news) onNews(from host.Sender, m *wire.News) {
	teller := n.table.byID[from.ID]
	if teller == nil || len(m.Contacts)+len(m.Gone) > maxNews {
		return
	}
	for _, c := range m.Contacts {
		if c != nil && n.contacts.wants(c) && n.upkeep.charge(teller, reportCost) {
			n.contacts.hearOf(from, c)
		}
	}
	for _, id := range m.Gone {
		if e := n.table.byID[id]; e != nil {
			n.upkeep.doubt(e, teller)
		}
	}
}
