package lineage

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// keptWhole is how many recent links a path keeps without shortening, for holders that lag.
	keptWhole = 8
	// stretch cuts time into lengths whose first and last cohorts no path may skip. A checkpoint
	// names one of those, so every holder can begin a proof from it although it is signed late.
	stretch = 6 * time.Hour
	// draftEpochs is how many epochs that lasts, some weeks in a busy arc. Older links may be skipped
	// across stretches, or a path would grow with time alone while the stewards are away.
	draftEpochs = 2048
	// stretchEpochs is about the most that a stretch holds. A verifier allows for them, since the
	// path to a Lasting cohort is cut from that of a later one.
	stretchEpochs = 512
	// clockSlack is more than voters let an ending block's time lag behind their clocks.
	clockSlack = 15 * time.Minute
)

func stretchOf(t wire.Time) int64 { return int64(t) / stretch.Milliseconds() }

func sameLine(a, b *wire.Cohort) bool { return a.Arc == b.Arc && a.Generation == b.Generation }

func sameStretch(a, b *wire.Cohort) bool {
	return sameLine(a, b) && stretchOf(a.Start.Time) == stretchOf(b.Start.Time)
}

// aged reports whether a link is too far behind the given epoch for a new checkpoint to name it.
func aged(link *wire.Link, epoch uint64) bool { return link.Cohort.Epoch+draftEpochs < epoch }

// Lasting is the newest cohort, p or one before it, that every later path must have. servedAt is
// when p last proved that it was in office, or zero.
func (p *Proved) Lasting(servedAt wire.Time) *Proved {
	if stretchOf(servedAt.Add(-clockSlack)) > stretchOf(p.Start.Time) {
		return p
	}
	first := len(p.Links)
	for first > 0 && sameStretch(&p.Links[first-1].Cohort, &p.Cohort.Cohort) {
		first--
	}
	if first == len(p.Links) {
		return p
	}
	cohort, _ := NewCohort(p.Links[first].Cohort) // it was checked with its link
	return &Proved{Cohort: cohort, Links: p.Links[:first:first]}
}

// vouches reports whether trusting one link's cohort justifies trusting a later link's. It does
// if it names that cohort, or if more than f of its voters signed the later certificate: one of
// them is honest, and an honest peer signs only for a real cohort.
// epoch is that of the cohort which the path leads to.
func vouches(trusted, later *wire.Link, epoch uint64) bool {
	if slices.Contains(trusted.End.Vote.Commit.Next, later.End.Vote.Cohort) {
		return true
	}
	from, to := &trusted.Cohort, &later.Cohort
	if !sameLine(from, to) || from.Epoch >= to.Epoch || !sameStretch(from, to) && !aged(later, epoch) {
		return false
	}
	old, shared := &Cohort{Cohort: trusted.Cohort}, 0
	for _, signer := range (&Cohort{Cohort: later.Cohort}).Signers(&later.End.Quorum) {
		if old.Seat(signer) >= 0 {
			shared++
		}
	}
	return shared > old.Faults()
}

// Extend adds checked links to a path, and drops the old links that the path can do without: those
// before the newest checkpoint's anchor, and those that it can skip.
func Extend(t *identity.Trust, path []wire.Link, links ...wire.Link) []wire.Link {
	all := slices.Concat(path, links)
	epoch, old := all[len(all)-1].Cohort.Epoch+1, len(all)-keptWhole
	kept := all[:0]
	for i := range all {
		switch link := &all[i]; {
		case i >= old:
		case anchored(t, link.End.Vote.Cohort, link.Cohort.Arc.Start):
			kept = kept[:0]
		case len(kept) > 0 && vouches(&kept[len(kept)-1], &all[i+1], epoch):
			continue
		}
		kept = append(kept, all[i])
	}
	return kept
}

// Proof is the shortest lineage for someone who has the checkpoint with the given serial and
// trusts the cohort known, which may be zero.
func (p *Proved) Proof(t *identity.Trust, serial uint64, known wire.Hash) *wire.Lineage {
	proof := &wire.Lineage{Checkpoints: t.Since(serial), Cohort: p.Cohort.Cohort}
	if known == p.ID || anchored(t, p.ID, p.Arc.Start) {
		return proof
	}
	from := 0
	for i := range p.Links {
		link := &p.Links[i]
		if id := link.End.Vote.Cohort; id == known || anchored(t, id, link.Cohort.Arc.Start) {
			from = i
		}
	}
	for from < len(p.Links) {
		proof.Links = append(proof.Links, p.Links[from])
		next := len(p.Links) - 1
		for next > from+1 && !vouches(&p.Links[from], &p.Links[next], p.Epoch) {
			next--
		}
		from = max(next, from+1)
	}
	return proof
}
