package lineage

import (
	"math"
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
	// maxSkip bounds the search for a link to skip to. Extend has left few that can be skipped.
	maxSkip = 2 * keptWhole
	// maxLinks is the most that a stored path can decode with, decades of heavy churn. Only a captured
	// arc's grows longer, and it then loses its beginning.
	maxLinks = 1 << 16
	// clockSlack is more than voters let an ending block's time lag behind their clocks.
	clockSlack = 15 * time.Minute
	// knowingRules are the first whose paths count only the voters that are shown to know of their seats.
	knowingRules = 5
	everyone     = math.MaxUint64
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

// knowing has a bit for each voter whose later signatures speak for a cohort, given some who signed in it. One that
// never heard of its seat would sign for any cohort that retired keys made up. Paths of older rules count it all the same.
func knowing(cohort *wire.Cohort, signers uint64) uint64 {
	if cohort.Rules < knowingRules {
		return everyone
	}
	return signers
}

// vouches reports whether trusting one link's cohort justifies trusting a later link's. It does
// if it names that cohort, or if more than f of its voters signed the later certificate: one of
// them is honest, and an honest voter signs only for descendants of the seats that it knows of.
// epoch is that of the cohort which the path leads to.
func vouches(trusted, later *wire.Link, epoch uint64) bool {
	return vouchesBy(everyone, trusted, later, epoch)
}

// surelyVouches counts only the voters that signed both certificates.
func surelyVouches(trusted, later *wire.Link, epoch uint64) bool {
	return vouchesBy(knowing(&trusted.Cohort, trusted.End.Quorum.Signers), trusted, later, epoch)
}

func vouchesBy(voters uint64, trusted, later *wire.Link, epoch uint64) bool {
	if leadsTo(trusted, later.End.Vote.Cohort) {
		return true
	}
	if trusted.IsBridge() || later.IsBridge() {
		return false
	}
	from, to := &trusted.Cohort, &later.Cohort
	if !sameLine(from, to) || from.Epoch >= to.Epoch || !sameStretch(from, to) && !aged(later, epoch) {
		return false
	}
	old, shared := &Cohort{Cohort: trusted.Cohort}, 0
	for _, signer := range (&Cohort{Cohort: later.Cohort}).Signers(&later.End.Quorum) {
		if seat := old.Seat(signer); seat >= 0 && voters&(1<<seat) != 0 {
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
		case len(kept) > 0 && surelyVouches(&kept[len(kept)-1], &all[i+1], epoch):
			continue
		}
		kept = append(kept, all[i])
	}
	return kept[max(len(kept)-maxLinks, 0):]
}

// Proof is a short lineage for someone who has the checkpoint with the given serial and trusts the
// cohort known, which may be zero. It is whole, and so may fit no message.
func (p *Proved) Proof(t *identity.Trust, serial uint64, known wire.Hash) *wire.Lineage {
	return p.proofWithin(t, serial, []wire.Hash{known}, maxLinks, math.MaxInt)
}

// proofWithin stops short of p once it has so many links, or so many bytes of them.
func (p *Proved) proofWithin(t *identity.Trust, serial uint64, known []wire.Hash, links, bytes int) *wire.Lineage {
	proof := &wire.Lineage{Checkpoints: t.Since(serial), Cohort: p.Cohort.Cohort}
	if slices.Contains(known, p.ID) || anchored(t, p.ID, p.Arc.Start) {
		return proof
	}
	from := max(len(p.Links)-1, 0)
	for ; from > 0; from-- {
		link := &p.Links[from]
		if id := link.End.Vote.Cohort; slices.Contains(known, id) || anchored(t, id, link.Cohort.Arc.Start) {
			break
		}
	}
	for from < len(p.Links) && len(proof.Links) < links && bytes > 0 {
		proof.Links, bytes = append(proof.Links, p.Links[from]), bytes-p.Links[from].Msgsize()
		next := min(from+maxSkip, len(p.Links)-1)
		for next > from+1 && !surelyVouches(&p.Links[from], &p.Links[next], p.Epoch) {
			next--
		}
		from = max(next, from+1)
	}
	return proof
}
