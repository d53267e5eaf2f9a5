package reads

import (
	"maps"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every voter runs every query on its one loop. What a query returns is paced by the links, but it may
// read far more: other apps' keys, or an answer that is then put off. That waste is charged to whoever
// asked, who waits until it is paid off. All who are in debt share one rate.

const (
	// roundReadBytes ends a round. Voters allow twice as much, since their state may be a later one.
	roundReadBytes = 16 << 20
	// freeBytes is the waste of each query that is not charged.
	freeBytes = 16 << 10
	// wasteRate is the bytes a second that a coordinator pays off, and followerRate any other voter.
	wasteRate    = 32 << 20
	followerRate = 2 << 20
	// maxWaitingInDebt is how many reads may be waiting when one that must wait for a debt is taken.
	maxWaitingInDebt = 1024
)

// account is an app's listings, its large gets or its other gets, so that an export does not hold up its own app.
type account struct {
	app            wire.ID
	listing, large bool
}

func (s *Server) accountOf(q *wire.Query) account {
	return account{q.App, q.Ops[0].Kind != wire.OpGet, s.largeGets.has(q)}
}

// debts has when each debtor will have paid.
type debts[K comparable] map[K]time.Duration

func (d debts[K]) wait(debtor K, now time.Duration) time.Duration { return max(d[debtor]-now, 0) }

// charge puts a debt behind all the others.
func (d *debts[K]) charge(debtor K, bytes, rate int, now time.Duration) {
	if bytes <= 0 {
		return
	}
	if *d == nil {
		*d = debts[K]{}
	}
	maps.DeleteFunc(*d, func(_ K, paid time.Duration) bool { return paid <= now })
	for _, paid := range *d {
		now = max(now, paid)
	}
	(*d)[debtor] = now + time.Duration(bytes)*time.Second/time.Duration(rate)
}

// wasted is what a query has read beyond what it gives.
func wasted(read, given int) int { return max(read-given-freeBytes, 0) }
