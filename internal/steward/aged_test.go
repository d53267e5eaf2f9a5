package steward

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// agedRing stands in for a ring with a made-up past, and two stewards who must both sign. It is one peer that has every
// voter's key. Each arc has handed off every 14 minutes, and no voter that left has come back.
type agedRing struct {
	ada, bo *Steward
	access  Access
	depth   uint8
	loop    *transport.Loop
	trust   *identity.Trust
	self    wire.Hint
	signers map[wire.Key]identity.Signer
	// pattern is the lineage that every arc's is made from, unsigned.
	pattern wire.Lineage

	mu sync.Mutex
	// signed has the lineages of the arcs that have been asked for one, and have not served since.
	signed map[ring.Arc]func() *lineage.Proved
	served []ring.Arc
	silent []ring.Arc
	// wantedLineage is set by a lookup that would take no bridge.
	wantedLineage atomic.Bool
}

func newAgedRing(t testing.TB, depth uint8, age time.Duration) *agedRing {
	r := &agedRing{depth: depth, signers: map[wire.Key]identity.Signer{}, signed: map[ring.Arc]func() *lineage.Proved{}}
	var err error
	for _, s := range []**Steward{&r.ada, &r.bo} {
		*s, err = Create(t.TempDir(), identity.NewSeed(), identity.NewSeed())
		require.NoError(t, err)
	}
	council, err := NewCouncil("", 2, []wire.Steward{r.ada.public, r.bo.public})
	require.NoError(t, err)
	seed, issued := identity.NewSeed(), wire.TimeOf(time.Now().Add(-age))
	first := wire.Cohort{Rules: lineage.Rules, Voters: []wire.Member{r.member(seed)}}
	first.Start.Time, first.Voters[0].Public = issued, true
	for range 25 {
		first.Voters = append(first.Voters, r.member(identity.NewSeed()))
	}
	first.Voters, first.Standbys = first.Voters[:19], first.Voters[19:]
	signed := wire.SignedCharter{Charter: wire.Charter{Ring: identity.RingID(council), Issued: issued, Council: *council, Settings: wire.NarrowSettings}}
	for _, arc := range ring.Divide(depth) {
		moveTo(&first, arc)
		signed.Charter.Anchors = append(signed.Charter.Anchors, wire.Anchor{Arc: first.Arc, Cohort: first.Hash()})
	}
	for _, s := range []*Steward{r.ada, r.bo} {
		_, err = s.endorse(council, &signed)
		require.NoError(t, err)
	}
	r.trust, err = identity.NewTrust(identity.Ed25519, signed)
	require.NoError(t, err)
	for _, s := range []*Steward{r.ada, r.bo} {
		s.trust, _ = identity.NewTrust(identity.Ed25519, signed) // a fork would share what has been verified
	}
	r.live(first)
	r.listen(t, seed)
	return r
}

// moveTo gives a cohort an arc, and that arc's own standbys.
func moveTo(cohort *wire.Cohort, arc ring.Arc) {
	id := identity.ArcID(arc)
	cohort.Arc.Arc, cohort.Standbys = arc, slices.Clone(cohort.Standbys)
	for i := range cohort.Standbys {
		copy(cohort.Standbys[i].ID[:], id[:])
	}
}

func (r *agedRing) member(seed identity.Seed) wire.Member {
	signer := identity.Ed25519.Signer(seed)
	r.signers[signer.Key()] = signer
	return wire.Member{ID: signer.Key()}
}

// live gives ten seats to peers that stay a day on average, and nine to peers that stay two hours.
func (r *agedRing) live(cohort wire.Cohort) {
	const gap = 14 * time.Minute
	random := rand.New(rand.NewPCG(1, 2))
	var links []wire.Link
	for cohort.Start.Time.Add(gap) < wire.TimeOf(time.Now()) {
		link := wire.Link{Cohort: cohort, End: wire.Cert{Vote: wire.Vote{Cohort: cohort.Hash()}}}
		cohort.Epoch, cohort.Start.Time, cohort.Voters = cohort.Epoch+1, cohort.Start.Time.Add(gap), slices.Clone(cohort.Voters)
		for seat := 1; seat < len(cohort.Voters); seat++ {
			if random.Float64() < gap.Hours()/[]float64{24, 2}[seat/10] {
				cohort.Voters[seat] = r.member(identity.NewSeed())
			}
		}
		for _, seat := range random.Perm(19)[:13] {
			link.End.Quorum.Signers |= 1 << seat
		}
		link.End.Vote.Commit = &wire.Commit{Next: []wire.Hash{cohort.Hash()}}
		links = append(links, link)
	}
	r.pattern = wire.Lineage{Links: slices.Clone(lineage.Extend(r.trust, nil, links...)), Cohort: cohort}
}

func (r *agedRing) listen(t testing.TB, seed identity.Seed) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r.self = wire.Hint{ID: identity.Ed25519.Signer(seed).Key(), Addr: free.Addr().String()}
	admission, err := r.ada.Admit(&Request{Peer: &r.self.ID, Addr: r.self.Addr}, 0)
	require.NoError(t, err)
	require.NoError(t, free.Close())
	r.loop, err = transport.New(transport.Config{Trust: r.trust, Seed: seed, Grant: &wire.Grant{Card: admission.Card}, Listen: r.self.Addr, Network: transport.TCP})
	require.NoError(t, err)
	r.loop.Start(func() host.Machine { return r })
	t.Cleanup(func() { r.loop.Close() })
	r.access = Access{Via: []string{r.self.Addr}, Patience: time.Minute, Network: transport.TCP}
}

// unsigned gives an arc's present cohort, with a path that lacks only its signatures.
func (r *agedRing) unsigned(arc ring.Arc) *lineage.Proved {
	links := append(slices.Clone(r.pattern.Links), wire.Link{Cohort: r.pattern.Cohort})
	for i := range links {
		link := &links[i]
		moveTo(&link.Cohort, arc)
		if i > 0 && links[i-1].Cohort.Epoch+1 == link.Cohort.Epoch {
			link.Cohort.Previous = links[i-1].End.Vote.Cohort
			links[i-1].End.Vote.Commit = &wire.Commit{Next: []wire.Hash{link.Cohort.Hash()}}
		}
		link.End.Vote.Cohort = link.Cohort.Hash()
	}
	last := links[len(links)-1]
	return &lineage.Proved{Cohort: &lineage.Cohort{Cohort: last.Cohort, ID: last.End.Vote.Cohort}, Links: links[:len(links)-1]}
}

func (r *agedRing) sign(links []wire.Link) {
	for i := range links {
		end := &links[i].End
		digest := r.trust.Digest(lineage.PurposeVote, &end.Vote)
		for _, voter := range (&lineage.Cohort{Cohort: links[i].Cohort}).Signers(&end.Quorum) {
			end.Quorum.Signatures = append(end.Quorum.Signatures, r.signers[voter].Sign(digest))
		}
	}
}

func (r *agedRing) Receive(from host.Sender, m wire.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch m := m.(type) {
	case *wire.Locate:
		r.wantedLineage.CompareAndSwap(false, m.Wants == wire.WantsLineage)
		if arc := ring.ArcAt(m.Position, r.depth); !slices.Contains(r.silent, arc) {
			proof := r.unsigned(arc).Answer(r.trust, m.Serial, m.Known, wire.WantsLineage)
			r.sign(proof.Links)
			r.loop.Send(from.Addr, &wire.Located{Position: m.Position, Lineage: proof, Holds: true, Hints: []wire.Hint{r.self}})
		}
	case *wire.LineageAsk:
		anchors := r.trust.Charter().Anchors
		arc := anchors[slices.IndexFunc(anchors, func(a wire.Anchor) bool { return a.Cohort == m.Known[0] })].Arc.Arc
		if r.signed[arc] == nil {
			r.signed[arc] = sync.OnceValue(func() *lineage.Proved {
				cohort := r.unsigned(arc)
				r.sign(cohort.Links)
				return cohort
			})
		}
		go func(signed func() *lineage.Proved) {
			page := signed().Page(r.trust, m)
			r.loop.Post(func() { r.loop.SendBulk(from.Addr, page) })
		}(r.signed[arc])
	case *wire.Submit:
		arc := ring.ArcAt(m.Position, r.depth)
		if delete(r.signed, arc); !slices.Contains(r.served, arc) {
			r.served = append(r.served, arc)
		}
		r.loop.Send(from.Addr, r.receipt(r.unsigned(arc), &m.Entries[0]))
	}
}

func (*agedRing) LinkDown(wire.Key) {}

func (r *agedRing) receipt(cohort *lineage.Proved, entry *wire.Entry) *wire.Receipt {
	result := wire.Result{Ticket: wire.Ticket{Body: entry.Signed.Txns[0].Hash(), Step: entry.Step}, Arc: cohort.Arc}
	commit := &wire.Commit{Time: wire.TimeOf(time.Now()), Results: merkle.New([]wire.Hash{result.Hash()}).Root(), ResultCount: 1}
	link := []wire.Link{{Cohort: cohort.Cohort.Cohort, End: wire.Cert{Vote: wire.Vote{Cohort: cohort.ID, Commit: commit}, Quorum: wire.Quorum{Signers: 1<<13 - 1}}}}
	r.sign(link)
	return &wire.Receipt{Cert: link[0].End, Results: []wire.Proven{{Result: result}}}
}

// takeServed lists the arcs that have shown a steward that they serve, since the last call.
func (r *agedRing) takeServed() (arcs []ring.Arc) {
	r.mu.Lock()
	defer r.mu.Unlock()
	arcs, r.served = r.served, nil
	return arcs
}

func (r *agedRing) silence(arcs ...ring.Arc) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silent = arcs
}
