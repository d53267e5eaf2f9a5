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
	// ridingLinks is the longest proof that travels whole with entries, and briefLinks with a Brief answer.
	ridingLinks = 2
	briefLinks  = 16
	// wholeBytes is the longest proof that is sent in one piece, and pageBytes ends a page.
	wholeBytes = 2 << 20
	pageBytes  = 1 << 20
	// recentLinks is how much of a known path an asker offers as places to begin from.
	recentLinks = 32
)

// Brief is the known cohort of a lookup that knows none. It asks several peers at once, and needs a
// long proof from only one.
var Brief = wire.Hash{1}

// ShortProof is Proof, cut to its last link if it is long.
func (p *Proved) ShortProof(t *identity.Trust, serial uint64, known wire.Hash) *wire.Lineage {
	if known == Brief {
		return p.proofOrLastLink(t, serial, known, briefLinks)
	}
	return p.proofOrLastLink(t, serial, known, maxLinks)
}

func (p *Proved) proofOrLastLink(t *identity.Trust, serial uint64, known wire.Hash, links int) *wire.Lineage {
	proof := p.proofWithin(t, serial, []wire.Hash{known}, links, wholeBytes)
	if len(proof.Links) > 0 && !names(proof.Links, p.ID) {
		proof.Links = slices.Clip(p.Links[len(p.Links)-1:])
	}
	return proof
}

// ProofsFor gives a cohort's voters short proofs, once each, of the other cohorts that signed the
// entries' evidence. It leaves out those that skip, which may be nil, accepts.
func (d *Directory) ProofsFor(to *Cohort, entries []wire.Entry, skip func(cohort wire.Hash) bool) (proofs []wire.Lineage) {
	seen := map[wire.Hash]bool{to.ID: true}
	for i := range entries {
		for j := range entries[i].Evidence {
			id := entries[i].Evidence[j].Cert.Vote.Cohort
			if seen[id] || skip != nil && skip(id) {
				continue
			}
			seen[id] = true
			if cohort := d.Get(id); cohort != nil {
				proofs = append(proofs, *cohort.proofOrLastLink(d.trust, d.trust.Charter().Serial, wire.Hash{}, ridingLinks))
			}
		}
	}
	return proofs
}

// Page answers a request for p's lineage. p is nil if the cohort is unknown.
func (p *Proved) Page(t *identity.Trust, ask *wire.LineageAsk) *wire.LineagePage {
	page := &wire.LineagePage{Cohort: ask.Cohort}
	if p != nil {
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
	// links have been checked, from an anchor of the checkpoint with this serial.
	links  []wire.Link
	serial uint64
}

// Ask is the request for a transfer's next page.
func (d *Directory) Ask(x *Transfer) *wire.LineageAsk {
	ask, links := &wire.LineageAsk{Cohort: x.Cohort, Serial: d.trust.Charter().Serial}, x.links
	if x.serial != ask.Serial {
		x.links, links = nil, nil
	}
	ask.Known = []wire.Hash{AnchorAt(d.trust, x.Arc.Start).Cohort} // the sender may lack the checkpoint
	if newest := d.At(x.Arc.Start); links == nil && newest != nil {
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
