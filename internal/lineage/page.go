package lineage

import (
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A path grows for as long as the stewards are away. So a message carries a long one's last link,
// which does for a receiver that knows the cohort before, and any other asks for the rest in pages.

const (
	// ridingLinks is the longest proof that travels whole with entries, and briefLinks with an answer.
	ridingLinks = 2
	briefLinks  = 16
	// ridingBridged is ridingLinks for a path with bridges: some months' worth.
	ridingBridged = 4
	// wholeBytes is the longest proof that is sent in one piece, and pageBytes ends a page.
	wholeBytes = 2 << 20
	pageBytes  = 1 << 20
	// recentLinks is how much of a known path an asker offers as places to begin from.
	recentLinks = 32
)

// Brief is the known cohort of a lookup that knows none. It asks several peers at once, and needs a
// long proof from only one.
var Brief = wire.Hash{1}

// ShortProof is the whole of the shortest proof, for someone who has the checkpoint with the given serial.
func (p *Proved) ShortProof(t *identity.Trust, serial uint64) *wire.Lineage {
	return p.byShortPath(t).Proof(t, serial, wire.Hash{})
}

func (p *Proved) byShortPath(t *identity.Trust) *Proved {
	if path := p.ShortPath(t); path != nil {
		return &Proved{Cohort: p.Cohort, Links: path}
	}
	return p
}

// Answer is the proof that a message carries to someone who trusts the cohort known. A long one is cut to its end.
// It is nil if p has none of the kind that is wanted.
func (p *Proved) Answer(t *identity.Trust, serial uint64, known wire.Hash, wants wire.Wants) *wire.Lineage {
	switch {
	case wants == wire.WantsShort:
		return p.shortOrEnd(t, serial, known, briefLinks, briefLinks)
	case wants != wire.WantsLineage || p.bridged:
		return nil
	case known != wire.Hash{}: // it may be off this path, and its asker may have asked every holder
		return p.proofOrLastLink(t, serial, known, briefLinks)
	}
	return p.proofOrLastLink(t, serial, known, maxLinks)
}

// ProofFor is the Answer to a lookup, with the checkpoints and anchors that its asker lacks.
func (p *Proved) ProofFor(t *identity.Trust, m *wire.Locate) *wire.Lineage {
	proof := p.Answer(t, m.Serial, m.Known, m.Wants)
	if proof != nil {
		if proof.Checkpoints = identity.Page(proof.Checkpoints); m.LacksAnchor {
			proof.Anchors = t.AnchorPaths(m.Position, m.Serial)
		}
	}
	return proof
}

// shortOrEnd bounds a lineage by links, and a path with bridges by bridged. It sends all of that even to one who knows
// a part, and otherwise begins at the last bridge, whose start stays the same for weeks.
func (p *Proved) shortOrEnd(t *identity.Trust, serial uint64, known wire.Hash, links, bridged int) *wire.Lineage {
	path := p.ShortPath(t)
	last := lastBridge(path)
	switch {
	case last < 0 || known == p.ID:
		return p.proofOrLastLink(t, serial, known, links)
	case len(path)-last > bridged:
		path = path[len(path)-1:]
	case len(path) > bridged:
		path = path[last:]
	}
	return &wire.Lineage{Checkpoints: t.Since(serial), Links: path, Cohort: p.Cohort.Cohort}
}

func (p *Proved) proofOrLastLink(t *identity.Trust, serial uint64, known wire.Hash, links int) *wire.Lineage {
	proof := p.proofWithin(t, serial, []wire.Hash{known}, links, wholeBytes)
	if len(proof.Links) > 0 && !names(proof.Links, p.ID) {
		proof.Links = slices.Clip(p.Links[len(p.Links)-1:])
	}
	return proof
}

// Page answers a request for p's lineage. p is nil if the cohort is unknown.
func (p *Proved) Page(t *identity.Trust, ask *wire.LineageAsk) *wire.LineagePage {
	page := &wire.LineagePage{Cohort: ask.Cohort}
	if p != nil && (ask.Wants == wire.WantsShort || !p.bridged) {
		if ask.Wants == wire.WantsShort && ask.Serial <= t.Charter().Serial { // the bridges may pass over a newer anchor
			p = p.byShortPath(t)
		}
		// An asker that has p only as a link in a later path still needs the link that names it.
		known := slices.DeleteFunc(slices.Clone(ask.Known), func(id wire.Hash) bool { return id == p.ID })
		page.Lineage = p.proofWithin(t, ask.Serial, known, maxLinks, pageBytes)
		page.Lineage.Checkpoints = identity.Page(page.Lineage.Checkpoints)
	}
	return page
}

// Transfer is one lineage on its way from one sender. Holders' paths differ, so pages do not mix.
type Transfer struct {
	Cohort wire.Hash
	// Arc is where the sender says that the cohort is.
	Arc ring.Arc
	// Wants falls back to the lineage once a short proof has failed.
	Wants wire.Wants
	// links have been checked, from an anchor of the checkpoint with this serial.
	links  []wire.Link
	serial uint64
}

// FallBack starts a transfer again without bridges, and reports whether it had allowed them.
func (x *Transfer) FallBack() bool {
	if x.Wants == wire.WantsLineage {
		return false
	}
	x.Wants, x.links = wire.WantsLineage, nil
	return true
}

// Wants is the shortest kind of proof that lets the owner act on a cohort.
func (d *Directory) Wants(cohort *wire.Cohort) wire.Wants {
	if known := d.Get(cohort.Hash()); known != nil && known.sought || d.needsLineage(&Cohort{Cohort: *cohort}) {
		return wire.WantsLineage
	}
	return wire.WantsShort
}

// Has reports whether a transfer has become needless.
func (d *Directory) Has(x *Transfer) bool {
	known := d.Get(x.Cohort)
	return known != nil && (x.Wants == wire.WantsShort || !known.bridged || d.accepts(known))
}

// Locate asks who holds a position, for as little proof as will do.
func (d *Directory) Locate(at ring.Position) *wire.Locate {
	m := &wire.Locate{Position: at, Serial: d.trust.Charter().Serial, Known: Brief, Wants: wire.WantsShort, LacksAnchor: d.trust.LacksAnchor(at)}
	likely := &Cohort{Cohort: wire.Cohort{Arc: wire.Arc{Arc: ring.ArcAt(at, ring.MaxDepth)}}}
	if known := d.At(at); known != nil {
		m.Known, likely = known.ID, known.Cohort
	}
	if d.needsLineage(likely) {
		m.Wants = wire.WantsLineage
	}
	return m
}

// Ask is the request for a transfer's next page.
func (d *Directory) Ask(x *Transfer) *wire.LineageAsk {
	ask, links := &wire.LineageAsk{Cohort: x.Cohort, Serial: d.trust.Charter().Serial, Wants: x.Wants}, x.links
	if x.serial != ask.Serial {
		x.links, links = nil, nil
	}
	ask.Known = []wire.Hash{d.trust.AnchorAt(x.Arc.Start).Cohort} // the sender may lack the checkpoint
	if newest := d.At(x.Arc.Start); links == nil && newest != nil && (x.Wants == wire.WantsShort || !newest.bridged) {
		ask.Known, links = append(ask.Known, newest.ID), newest.Links
	}
	for _, link := range recent(links) {
		ask.Known = append(ask.Known, link.End.Vote.Cohort)
	}
	return ask
}

func recent(links []wire.Link) []wire.Link { return links[max(len(links)-recentLinks, 0):] }

// LearnPage takes in a transfer's next page. It gives no cohort and no error if more must follow.
func (d *Directory) LearnPage(x *Transfer, page *wire.Lineage) (*Proved, error) {
	if page == nil || page.Cohort.Hash() != x.Cohort {
		return nil, errors.New("the sender has no lineage of the cohort")
	}
	proved, path, err := d.learn(page, x)
	switch {
	case proved != nil || err != nil:
		return proved, err
	case page.Msgsize() < pageBytes: // or a liar could keep its turn for next to nothing
		return nil, errElsewhere
	case len(x.links) > 0 && x.serial == d.trust.Charter().Serial && lastOf(path).Cohort.Epoch <= lastOf(x.links).Cohort.Epoch:
		return nil, ErrRepeated
	}
	x.links, x.serial = path, d.trust.Charter().Serial
	return nil, nil
}
