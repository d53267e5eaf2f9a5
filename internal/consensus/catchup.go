package consensus

import (
	"math/bits"
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// starvedAfter is how many fetches fail in about two minutes.
const starvedAfter = 36

type catchUp struct {
	alarm *host.Alarm
	// wanted is the highest round known to be certified, whose block may not be here.
	wanted  wire.Round
	proof   *wire.Cert
	waiting bool
	// misses counts the fetches in a row that brought nothing in time.
	misses int
	// turn picks the next voter to ask.
	turn int
	// pruned has a bit for each voter that said it no longer has the blocks needed.
	pruned uint64
}

func (r *Replica) behind() bool { return r.catchUp.wanted.After(roundOf(r.safety.High)) }

// Starved reports whether the blocks that the replica lacks have long been asked for in vain.
func (r *Replica) Starved() bool { return r.catchUp.misses >= starvedAfter }

// want notes a certified round whose block is missing, and asks a peer that should have it.
func (r *Replica) want(from wire.Key, cert *wire.Cert) {
	c := &r.catchUp
	if cert.Vote.Round.After(c.wanted) {
		c.wanted, c.proof = cert.Vote.Round, cert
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
	r.catchUp.waiting = true
	r.catchUp.alarm.Clear()
	r.catchUp.alarm.Within(r.patience()<<min(r.catchUp.misses, 2) + sendTime(r.root.size))
	r.sendFetch(from)
}

func (r *Replica) sendFetch(to wire.Key) {
	if to != r.self {
		r.send(to, &wire.Fetch{Cohort: r.cohort.ID, Arc: r.cohort.Arc, Height: r.root.Height, High: roundOf(r.safety.High)})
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
	if c.waiting = false; !r.behind() {
		return
	}
	c.misses++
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
	high := r.safety.High
	if r.lead != nil && r.cohort.Seat(from) >= 0 {
		clear(r.lead.lineages) // a voter that lags has missed some
	}
	if r.promised() > max(fetch.High.Term, roundOf(high).Term) {
		r.send(from, r.safety.End)
	}
	if fetch.Height >= r.root.Height && !roundOf(high).After(fetch.High) {
		if fetch.High.After(roundOf(high)) && r.cohort.Seat(from) >= 0 {
			r.lag(from)
		}
		return
	}
	chain := &wire.Chain{Cohort: r.cohort.ID}
	if fetch.Height < r.root.Height {
		chain = r.journal.committedChain(r.Disk, fetch.Height, r.root.Height)
	}
	if chain.Commit == nil {
		chain.Commit = r.commit
	}
	chain.High = high
	if tip := r.certified(high); tip != nil && !chain.Pruned && !chain.More {
		size := chain.Msgsize()
		for _, b := range r.uncommitted(tip) {
			if size += b.Msgsize(); size > maxChainBytes && len(chain.Blocks) > 0 {
				chain.More = true
				break
			}
			if b.Height > fetch.Height {
				chain.Blocks = append(chain.Blocks, *b.Block)
			}
		}
	}
	r.sendEntries(from, chain)
}

func (r *Replica) onChain(from wire.Key, chain *wire.Chain) {
	height, high := r.root.Height, r.safety.High
	r.takeChain(from, chain)
	if r.closed {
		return
	}
	c := &r.catchUp
	if seat := r.cohort.Seat(from); chain.Pruned && seat >= 0 && r.behind() && c.pruned&(1<<seat) == 0 {
		// One voter's word is not enough to give up a whole copy for one that is being mended.
		if c.pruned |= 1 << seat; bits.OnesCount64(c.pruned) >= min(r.cohort.Faults()+1, len(r.sources())) {
			r.Owner.Stranded(r)
			return
		}
		r.fetch(r.nextSource())
	}
	if r.root.Height == height && r.safety.High == high {
		return
	}
	c.pruned, c.waiting, c.misses = 0, false, 0
	if c.alarm.Clear(); chain.More || r.behind() {
		r.fetch(from)
	}
	r.finishRecovery()
	r.reconsider()
	if r.lead != nil {
		r.lead.wake.Within(0)
	}
}

// takeChain runs the blocks that the chain's certificates prove. They need no other check: a
// super-majority has judged them.
func (r *Replica) takeChain(from wire.Key, chain *wire.Chain) {
	var certs []*wire.Cert
	for _, cert := range []*wire.Cert{chain.Commit, chain.High} {
		if !r.isNews(cert) || len(certs) == 1 && certs[0].Vote.Round == cert.Vote.Round {
			continue
		}
		if r.cohort.CheckCert(r.Trust, cert) != nil {
			return
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 {
		return
	}
	blocks := chain.Blocks
	for len(blocks) > 0 && blocks[0].Height <= r.root.Height {
		blocks = blocks[1:]
	}
	hashes, committed, proved := provedBy(certs, blocks)
	for i := range blocks[:proved] {
		b, parent := r.find(hashes[i]), r.find(blocks[i].Parent)
		if parent == nil {
			break
		}
		if b == nil {
			b = r.execute(&blocks[i], hashes[i], parent)
			r.keep(b)
		}
		// Applying as it goes keeps layers shallow. The last is left for its certificate.
		if i+1 < committed {
			for _, ancestor := range r.uncommitted(b) {
				r.apply(ancestor, nil)
			}
		}
	}
	for _, cert := range certs {
		if !r.closed {
			r.absorb(from, cert)
		}
	}
}

// provedBy hashes blocks as far as each follows the last. It counts how many of them the
// certificates commit, and how many they commit or certify.
func provedBy(certs []*wire.Cert, blocks []wire.Block) (hashes []wire.Hash, committed, proved int) {
	for i := range blocks {
		if i > 0 && blocks[i].Parent != hashes[i-1] {
			break
		}
		hashes = append(hashes, hashBlock(&blocks[i]))
		for _, cert := range certs {
			if commit := cert.Vote.Commit; commit != nil && commit.Block == hashes[i] {
				committed, proved = i+1, i+1
			} else if cert.Vote.Block == hashes[i] {
				proved = i + 1
			}
		}
	}
	return hashes, committed, proved
}
