package transport

import (
	"maps"
	"net"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
)

// answerTime is how long after a client last used a link an answer may still be due on it.
const answerTime = host.RequestTimeout

func (k *connection) holding(amount int, rank int64) link.Holding {
	return link.Holding{Card: k.sender.Grant.Card.Key, Pass: k.sender.Grant.Pass(), Peer: k.sender.IsPeer(), Amount: amount, Rank: rank}
}

// longestUnused counts connections, not bytes.
func (k *connection) longestUnused() link.Holding { return k.holding(1, -int64(k.used)) }

// makeRoom ends a link if there are too many. Clients' links go first, and a client never displaces a
// peer. A client keeps those on which answers are due, for as long as it has sockets.
func (l *Loop) makeRoom(newcomer *connection) bool {
	for len(l.links) >= l.config.MaxLinks {
		all := slices.Collect(maps.Keys(l.links))
		if clients := slices.DeleteFunc(slices.Clone(all), func(k *connection) bool { return k.sender.IsPeer() }); len(clients) > 0 {
			all = clients
		} else if !newcomer.sender.IsPeer() {
			return false
		}
		victim := link.Spare(all, (*connection).longestUnused)
		if !l.self.IsPeer() && l.Elapsed()-victim.used < answerTime && len(l.links) < l.budget.sockets-2*l.budget.spareSockets {
			break
		}
		l.retire(victim)
	}
	return true
}

// linger keeps count of a link that has been retired, until it closes.
func (l *Loop) linger(k *connection) {
	l.lingering[k] = struct{}{}
	if len(l.lingering) > l.budget.spareSockets {
		victim := link.Spare(slices.Collect(maps.Keys(l.lingering)), (*connection).longestUnused)
		delete(l.lingering, victim)
		victim.close()
	}
	l.workers.Go(func() {
		select {
		case <-k.ended:
		case <-time.After(deadAfter):
		case <-l.ctx.Done():
		}
		k.close()
		l.Post(func() { delete(l.lingering, k) })
	})
}

// hold counts memory against a connection, from any goroutine, and reports whether all is within the budget.
func (k *connection) hold(bytes int) (fits bool) {
	l := k.loop
	k.held.Add(int64(bytes))
	fits = l.counters.heldBytes.Add(int64(bytes))-l.counters.sharedBytes.Load() <= int64(l.budget.heldBytes)
	if !fits && bytes > 0 && l.evicting.CompareAndSwap(false, true) {
		l.Post(l.evict)
	}
	return fits
}

// reserve is hold for a reader, which waits for the loop to make room before it allocates.
func (k *connection) reserve(bytes int) error {
	if k.hold(bytes) || bytes <= allowedAnywayBytes {
		return nil
	}
	decided := make(chan struct{})
	k.loop.Post(func() { close(decided) }) // which comes after evict
	select {
	case <-decided:
	case <-k.ended:
	case <-k.loop.ctx.Done():
	}
	if k.closed() {
		return net.ErrClosed
	}
	return nil
}

// evict closes connections, retired ones included, until those that are left fit the budget.
func (l *Loop) evict() {
	l.evicting.Store(false)
	open := slices.DeleteFunc(slices.AppendSeq(slices.Collect(maps.Keys(l.links)), maps.Keys(l.lingering)), (*connection).closed)
	excess := -l.counters.sharedBytes.Load() - int64(l.budget.heldBytes)
	for _, k := range open {
		excess += k.held.Load()
	}
	for excess > 0 && len(open) > 0 {
		victim := link.Spare(open, func(k *connection) link.Holding { return k.holding(int(k.held.Load()), k.held.Load()) })
		held := victim.held.Load()
		if held < allowedAnywayBytes && int64(len(open))*allowedAnywayBytes < excess {
			return // the others have drained meanwhile
		}
		excess -= held
		open = slices.DeleteFunc(open, func(k *connection) bool { return k == victim })
		l.detach(victim)
		victim.close()
	}
}
