package consensus

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// doubtedAfter is how many fetches fail before a certified block is taken to be lost, and
	// starvedAfter how many fail in about two minutes.
	doubtedAfter = 3
	starvedAfter = 36
)

type catchUp struct {
	alarm *host.Alarm
	// wanted is the highest round known to be certified, whose block may not be here.
	wanted wire.Round
	proof  *wire.Cert
	// committed is the greatest height known to be committed.
	committed uint64
	waiting   bool
	// misses counts the fetches in a row that brought nothing in time.
	misses int
	// turn picks the next voter to ask, and source is the last one asked.
	turn   int
	source wire.Key
	// pruned has a bit for each voter that said it no longer has the blocks needed.
	pruned uint64
	// tail is proved blocks whose ancestors are still to come. A source may replace it once in its
	// turn, since it may be a liar's dead end, and tailed says that it has.
	tail   stretch
	tailed bool
}

func (r *Replica) lacksBlock() bool { return r.catchUp.wanted.After(safety.RoundOf(r.safety.High())) }

// expectsBlock reports whether a certified block is missing and likely to come. Nothing may wait
// longer than this for one: if a liar hid its certificate, every signer may have shed it.
func (r *Replica) expectsBlock() bool { return r.lacksBlock() && r.catchUp.misses < doubtedAfter }

func (r *Replica) behind() bool { return r.expectsBlock() || r.catchUp.committed > r.root.Height }

// Starved reports whether the blocks that the replica lacks have long been asked for in vain.
func (r *Replica) Starved() bool { return r.catchUp.misses >= starvedAfter }

// want notes a certified round whose block is missing, and asks a peer that should have it.
func (r *Replica) want(from wire.Key, cert *wire.Cert) {
	c := &r.catchUp
	if !r.lacksBlock() {
		c.misses = 0
	}
	if cert.Vote.Round.After(c.wanted) {
		c.wanted, c.proof = cert.Vote.Round, cert
	}
	if cert.Vote.Commit != nil {
		c.committed = max(c.committed, cert.Vote.Height-1)
	}
	r.lag(from)
}

// lag fetches from a peer that is ahead. While proposals are coming in, the missing ones are most
// likely queued behind them, so another voter's word gets them a moment to arrive.
func (r *Replica) lag(from wire.Key) {
	c, patience := &r.catchUp, r.patience()
	switch {
	case c.waiting:
	case from != r.Coordinator() && r.voting.heard > 0 && r.Host.Elapsed()-r.voting.heard < patience && r.root.size > largeBytes:
		c.alarm.Within(2 * patience)
	default:
		r.fetch(from)
	}
}

func (r *Replica) fetch(from wire.Key) {
	c := &r.catchUp
	c.waiting, c.source = true, from
	c.alarm.Clear()
	c.alarm.Within(r.patience()<<min(c.misses, 2) + sendTime(max(r.root.size, c.tail.bytes())))
	r.sendFetch(from)
}

func (r *Replica) sendFetch(to wire.Key) {
	if to != r.self {
		r.send(to, &wire.Fetch{
			Cohort: r.cohort.ID, Arc: r.cohort.Arc, Height: r.root.Height, High: safety.RoundOf(r.safety.High()), Missing: r.catchUp.tail.parent(),
		})
	}
}

// sources are the other voters that can be dialled and may be up.
func (r *Replica) sources() []wire.Key {
	all := slices.DeleteFunc(r.cohort.Coordinators(), func(id wire.Key) bool { return id == r.self })
	if up := slices.DeleteFunc(slices.Clone(all), r.down); len(up) > 0 {
		return up
	}
	for _, voter := range r.cohort.Voters {
		if !voter.Public && voter.ID != r.self {
			all = append(all, voter.ID) // reachable if it has dialled this peer
		}
	}
	return all
}

func (r *Replica) nextSource() wire.Key {
	sources := r.sources()
	if len(sources) == 0 {
		return r.self
	}
	r.catchUp.turn++
	return sources[(r.catchUp.turn+max(r.seat, 0))%len(sources)]
}

// CatchUp asks a voter for anything newer.
func (r *Replica) CatchUp() {
	if !r.catchUp.waiting {
		r.sendFetch(r.nextSource())
	}
}

// Compare has holders check with each other now and then, which finds one that missed the last
// message before an arc fell idle, or that has lost its disk.
func (r *Replica) Compare() {
	r.callRoll()
	if r.lead == nil {
		r.CatchUp()
		return
	}
	for _, member := range r.cohort.Members() {
		r.sendFetch(member.ID)
	}
}

// retryFetch shows the certificate too, because a voter serves only blocks that it knows to be
// certified. It also tries a signer, since those that have the block may all be behind NAT.
func (r *Replica) retryFetch() {
	c := &r.catchUp
	c.waiting, c.tailed = false, false
	if !r.lacksBlock() {
		c.tail = stretch{}
		return
	}
	c.misses++
	if c.misses == doubtedAfter {
		r.recovery.alarm.Within(0)
		r.terms.alarm.Within(0)
		r.Owner.Moved(r)
	}
	source, signers := r.nextSource(), r.cohort.Signers(&c.proof.Quorum)
	news := &wire.Chain{Cohort: r.cohort.ID, High: c.proof}
	r.send(source, news)
	r.fetch(source)
	if signer := signers[c.turn%len(signers)]; !slices.Contains(r.cohort.Coordinators(), signer) {
		r.send(signer, news)
		r.sendFetch(signer)
	}
}

func (r *Replica) onFetch(from wire.Key, fetch *wire.Fetch) {
	high := r.safety.High()
	if r.lead != nil && r.cohort.Seat(from) >= 0 {
		clear(r.lead.lineages) // a voter that lags has missed some
	}
	if r.safety.Promised() > max(fetch.High.Term, safety.RoundOf(high).Term) {
		r.send(from, r.safety.Promises().End)
	}
	if fetch.Height >= r.root.Height && !safety.RoundOf(high).After(fetch.High) {
		if fetch.High.After(safety.RoundOf(high)) && r.cohort.Seat(from) >= 0 {
			r.lag(from)
		}
		return
	}
	chain := &wire.Chain{Cohort: r.cohort.ID}
	if r.Owner.Admits(r.cohort.Cohort, from) {
		chain = r.journal.chain(r.Disk, fetch, r.root.Height, high)
	}
	chain.Commit, chain.High = cmp.Or(chain.Commit, r.commit), high
	r.sendEntries(from, chain)
}

func (r *Replica) onChain(from wire.Key, chain *wire.Chain) {
	c, height, high := &r.catchUp, r.root.Height, r.safety.High()
	tailGrew := r.takeChain(from, chain)
	if r.closed {
		return
	}
	// Only a committed block is ever pruned, so a voter's word counts only beside proof of one.
	if seat := r.cohort.Seat(from); chain.Pruned && seat >= 0 && c.committed > r.root.Height && c.pruned&(1<<seat) == 0 {
		c.pruned |= 1 << seat
		if bits.OnesCount64(c.pruned) >= min(r.cohort.Faults()+1, len(r.sources())) {
			r.Owner.Stranded(r)
			return
		}
		r.fetch(r.nextSource())
	}
	if r.root.Height == height && r.safety.High() == high {
		if tailGrew {
			r.fetch(from)
		}
		return
	}
	c.pruned, c.waiting, c.misses, c.tail = 0, false, 0, stretch{}
	c.alarm.Clear()
	if chain.More || r.lacksBlock() {
		r.fetch(from)
	}
	r.finishRecovery()
	r.reconsider()
	if r.lead != nil {
		r.lead.wake.Within(0)
	}
}

// takeChain runs the blocks that the chain's certificates prove. They need no other check: a
// super-majority has judged them. It reports whether it kept them as a tail instead.
func (r *Replica) takeChain(from wire.Key, chain *wire.Chain) (tailGrew bool) {
	c := &r.catchUp
	var certs []safety.Cert
	for _, cert := range []*wire.Cert{chain.Commit, chain.High} {
		if !r.isNews(cert) || len(certs) == 1 && certs[0].Record().Vote.Round == cert.Vote.Round {
			continue
		}
		checked, err := r.safety.Check(cert)
		if err != nil {
			return false
		}
		certs = append(certs, checked)
	}
	if len(certs) == 0 {
		return false
	}
	linked := link(chain.Blocks, r.root.Height)
	proved, extends := linked.before(c.tail)
	if !extends {
		proved = linked.provedBy(certs)
	}
	proved.certs = slices.Concat(proved.certs, certs)
	switch {
	case len(proved.blocks) == 0:
	case r.find(proved.blocks[0].Record().Parent) != nil:
		r.run(proved)
	case !chain.Tail:
	case extends && proved.bytes() > maxTailBytes:
		c.tail = stretch{}
	case extends:
		c.tail.blocks, tailGrew = proved.blocks, true
	case len(c.tail.blocks) == 0 || from == c.source && !c.tailed:
		c.tail, c.tailed, tailGrew = proved, true, true
	}
	for _, cert := range proved.certs {
		if !r.closed {
			r.absorb(from, cert)
		}
	}
	return tailGrew
}

// run adds proved blocks, the first of whose parents is here.
func (r *Replica) run(proved stretch) {
	committed := proved.committed()
	for i, named := range proved.blocks {
		b := r.find(named.Hash())
		if b == nil {
			parent := r.find(named.Record().Parent)
			r.shedForks(parent)
			b = r.execute(named, parent)
			r.keep(b)
		}
		// Applying as it goes keeps layers shallow. The last is left for its certificate.
		if i+1 < committed {
			for _, ancestor := range r.uncommitted(b) {
				r.apply(ancestor, nil)
			}
		}
	}
}
