package transport

import "github.com/lanternfield/ringcohort/internal/wire"

// maxHeldBytes bounds the frames that all connections have queued or half read.
const maxHeldBytes = 256 << 20

// hold counts memory against a connection, from any goroutine.
func (k *connection) hold(bytes int) {
	k.held.Add(int64(bytes))
	if l := k.loop; l.counters.heldBytes.Add(int64(bytes)) > maxHeldBytes && bytes > 0 && l.evicting.CompareAndSwap(false, true) {
		l.Post(l.evict)
	}
}

// evict ends the fullest connections of the cards that hold most, so one card's backlog costs only that card.
func (l *Loop) evict() {
	l.evicting.Store(false)
	byCard, total := map[wire.Key]int64{}, int64(0)
	for k := range l.links {
		held := k.held.Load()
		byCard[k.sender.Grant.Card.Key] += held
		total += held
	}
	for total > maxHeldBytes && len(l.links) > 0 {
		var victim *connection
		var most, held int64
		for k := range l.links {
			if ofCard := byCard[k.sender.Grant.Card.Key]; victim == nil || ofCard > most || ofCard == most && k.held.Load() > held {
				victim, most, held = k, ofCard, k.held.Load()
			}
		}
		byCard[victim.sender.Grant.Card.Key] -= held
		total -= held
		l.detach(victim)
		victim.close()
		if held == 0 {
			return // the others have drained meanwhile
		}
	}
}
