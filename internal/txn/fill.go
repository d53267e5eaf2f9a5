package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// blockTxns and blockCerts bound the signatures that a block makes its voters check. One
	// transaction has at most two certificates for each arc that has held one of its keys.
	blockTxns  = 4096
	blockCerts = 1024
	// drainWait is how long a vote waits for younger intents, or is kept from placing one in a waiter's
	// way. The intents already there must have time to end, or a key that is always being added to
	// is never read.
	drainWait = 1200 * time.Millisecond
	// intentTrips is about how many rounds an intent lasts.
	intentTrips = 3
)

// Fill picks the next block's entries and runs them, exactly as Execute would.
func (p *Pool) Fill(layer *kv.Layer, at Context, now time.Duration, waitingReads []*wire.Query) ([]wire.Entry, Effect) {
	defer Blame(at.Arc)
	f := filling{block: begin(layer, at, min(p.Len(), blockTxns), true), now: now, cited: map[wire.Hash]bool{}}
	f.queue.partners, f.queue.intentLife = p.Partners, min(cmp.Or(intentTrips*p.fastest, patience), patience)
	f.queue.stalls = p.stalls.beginBlock(now)
	p.readsSince = f.queue.addReads(waitingReads, p.readsSince, now)
	if entry, due := p.clockEntry(&at); due {
		f.addChore(entry)
	}
	f.choreRoom = p.chores.allowance(now)
	if p.census = p.census && !slices.Equal(at.Tally.Census, censusOver); p.census && f.choreRoom > 0 {
		f.addChore(Unsigned(wire.StepCensus, wire.Txn{}))
		f.hasChores = true
	}
	p.demote()
	for tried := true; tried && !f.full; {
		tried = false
		for _, l := range p.lanes {
			tried = p.takeTurn(l, &f) || tried
		}
	}
	if p.addLapses(&f); f.hasChores {
		p.chores.proposed(now)
	}
	p.tidy()
	p.noteBacklog(now)
	f.queue.tell(f.results)
	return f.entries, f.end()
}

// Pace takes in how long the last block took to be certified, and the least that any has.
func (p *Pool) Pace(took, fastest time.Duration) {
	p.fastest = fastest
	p.chores.certified(took - fastest)
}

// HasVotes reports whether an app's own transaction is queued. No client's answer waits for the other steps.
func (p *Pool) HasVotes() bool {
	return slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.owner.signed && len(l.waiters) > 0 })
}

// filling is a block that is being picked.
type filling struct {
	*block
	now     time.Duration
	queue   queue
	cited   map[wire.Hash]bool
	entries []wire.Entry
	bytes   int
	held    int
	// wasted is the work that went into steps which were then left for later.
	wasted int
	full   bool
	// choreRoom is the work that chores may yet begin.
	choreRoom int
	hasChores bool
}

func (f *filling) addChore(entry wire.Entry) {
	f.step(&entry, &entry.Signed.Txns[0], entry.Signed.Txns[0].Hash(), nil, nil)
	f.entries = Pack(f.entries, &entry)
}

// fits reports whether the block can take one more waiter, which would add so many bytes.
func (f *filling) fits(w *waiter, bytes int) bool {
	return f.bytes+f.held+bytes+w.held <= MaxBlockBytes && len(f.results) < blockTxns &&
		len(f.cited)+len(w.entry.Evidence) <= blockCerts && !f.exhausted() && !f.overworked() && f.wasted < blockWork
}

// try runs a waiter, unless it should stay queued. Voters never do the work for one that does.
func (f *filling) try(w *waiter) bool {
	before, dated := f.layer.work, f.dated
	if f.step(&w.entry, &w.entry.Signed.Txns[0], w.body, nil, &f.queue) {
		return true
	}
	f.wasted, f.layer.work, f.dated = f.wasted+f.layer.work-before, before, dated
	return false
}

// repeatedBytes is the size of the signatures that Thin will drop from an entry's evidence.
func (f *filling) repeatedBytes(entry *wire.Entry) (bytes int) {
	for i := range entry.Evidence {
		if cert := &entry.Evidence[i].Cert; f.cited[voteOf(cert)] {
			bytes += cert.Quorum.Msgsize()
		}
	}
	return bytes
}

// takeTurn tries a batch of a lane's waiters, and reports whether there were any. Lanes get equal bytes, whatever their entries' sizes.
func (p *Pool) takeTurn(l *lane, f *filling) bool {
	first, turn := l.next, p.turnBytes()
	if f.full || first == len(l.waiters) {
		return false
	}
	end := f.bytes + f.held + turn - l.ahead
	for ; l.next < min(len(l.waiters), first+MaxBatch) && f.bytes+f.held < end; l.next++ {
		w := l.waiters[l.next]
		bytes := w.bytes - f.repeatedBytes(&w.entry)
		if !joins(f.entries, &w.entry) {
			bytes += headerBytes(&w.entry)
		}
		f.full = f.full || passes(p.BlockBytes, f.bytes, bytes) || passes(p.HeldBytes, f.held, w.held) || !f.fits(w, bytes)
		if f.full {
			break
		}
		f.queue.waited, w.tried = f.now-w.since, true
		if chore := isChore(&w.entry); chore && f.tryChore(w) || !chore && f.try(w) {
			entry, saved := f.lightened(w)
			f.entries, f.bytes, f.held = Pack(f.entries, entry), f.bytes+bytes-saved, f.held+w.held
			l.waiters[l.next] = nil
			cite(f.cited, &w.entry)
			p.forget(l, w)
		}
	}
	l.ahead = min(max(f.bytes+f.held-end, 0), MaxBatch*turn/4)
	return true
}

// passes reports whether more bytes would take a block past a limit, if one is set. The first always go in.
func passes(limit, has, more int) bool { return limit > 0 && has > 0 && more > 0 && has+more > limit }

// turnBytes lets every lane into every block. With a block for each in turn, a light app would wait for all the heavy ones.
func (p *Pool) turnBytes() int {
	const most = 256 << 10
	if p.BlockBytes == 0 {
		return most
	}
	return min(p.BlockBytes/len(p.lanes)+1, most)
}

// tidy drops what was taken, and moves the lanes that had no turn to the front.
func (p *Pool) tidy() {
	rank := func(l *lane) int {
		switch {
		case l.next == 0:
			return 0
		case !l.owner.signed:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(p.lanes, func(a, b *lane) int { return rank(a) - rank(b) })
	p.lanes = slices.DeleteFunc(p.lanes, func(l *lane) bool {
		l.skipped = l.next == 0
		l.waiters, l.next = slices.DeleteFunc(l.waiters, func(w *waiter) bool { return w == nil }), 0
		if len(l.waiters) == 0 {
			delete(p.byOwner, l.owner)
		}
		return len(l.waiters) == 0
	})
}
