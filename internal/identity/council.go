package identity

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A checkpoint lists the changes of council that it follows, and its council gives way only to one that follows all of those
// and more. So neither a high serial nor a long list undoes a change that it missed. A count of changes would not do: two
// that missed a third would outnumber it. See journal/merging-councils.md.
//
// Checkpoints of version 0.3 and earlier list none. Among those, merge picks the council by serial.

// ousting is the first byte of the id of a change that puts a steward out.
const ousting = 1

// ChangesOf has the ids of the changes of council that a checkpoint follows or makes.
func ChangesOf(charter *wire.Charter) []wire.ID {
	return FindClause(charter, wire.ClauseCouncil, wire.Key{}).IDs
}

// ChangeCouncil gives a copy of the newest checkpoint another council, and lists the change.
func ChangeCouncil(next *wire.Charter, council wire.Council) {
	if RingID(&council) == RingID(&next.Council) {
		return
	}
	earlier := FindClause(next, wire.ClauseCouncil, wire.Key{})
	sum := wire.Sum("change of council", &wire.Charter{Council: council, Clauses: []wire.Clause{earlier}})
	var id wire.ID
	copy(id[1:], sum[:])
	if !includes(council.Stewards, next.Council.Stewards) {
		id[0] = ousting
	}
	next.Council = council
	listChanges(next, slices.Concat(earlier.IDs, []wire.ID{id}))
}

func listChanges(charter *wire.Charter, ids []wire.ID) {
	slices.SortFunc(ids, func(a, b wire.ID) int { return bytes.Compare(a[:], b[:]) })
	others := slices.DeleteFunc(slices.Clone(charter.Clauses), func(c wire.Clause) bool { return c.Kind == wire.ClauseCouncil })
	charter.Clauses = slices.Insert(others, 0, wire.Clause{Kind: wire.ClauseCouncil, IDs: slices.Compact(ids)})
}

// heads are the checkpoints whose councils have not given way. There is one, unless changes missed each other.
type heads []*wire.Charter

// with gives the same councils in whatever order checkpoints are added, and however often.
func (h heads) with(next *wire.Charter) heads {
	if len(ChangesOf(next)) == 0 || slices.ContainsFunc(h, func(head *wire.Charter) bool { return supersedes(head, next) }) {
		return h
	}
	return append(slices.DeleteFunc(slices.Clone(h), func(head *wire.Charter) bool { return supersedes(next, head) }), next)
}

// supersedes reports whether a's council follows b's, or repeats it.
func supersedes(a, b *wire.Charter) bool {
	return includes(ChangesOf(a), ChangesOf(b)) && (RingID(&a.Council) == RingID(&b.Council) || !includes(ChangesOf(b), ChangesOf(a)))
}

func (h heads) changes() (ids []wire.ID) {
	for _, head := range h {
		ids = append(ids, ChangesOf(head)...)
	}
	return ids
}

// council seats the stewards of every head, with the highest threshold. But a steward who was put out may have signed a
// head that missed it, so such a head seats nobody. If that is true of all, those sit on whom they agree, unless they are too few to sign.
func (h heads) council(revoked []wire.Key) wire.Council {
	oustings := slices.DeleteFunc(h.changes(), func(id wire.ID) bool { return id[0] != ousting })
	informed := slices.DeleteFunc(slices.Clone(h), func(head *wire.Charter) bool { return !includes(ChangesOf(head), oustings) })
	if len(informed) > 0 {
		return withoutRevoked(informed.union(), revoked)
	}
	all := withoutRevoked(h.union(), revoked)
	agreed := slices.DeleteFunc(slices.Clone(all.Stewards), func(s wire.Steward) bool {
		return slices.ContainsFunc(h, func(head *wire.Charter) bool { return !slices.Contains(head.Council.Stewards, s) })
	})
	if slices.ContainsFunc(h, func(head *wire.Charter) bool { return len(agreed) >= int(head.Council.Threshold) }) {
		all.Stewards = agreed
	}
	return withoutRevoked(all, revoked)
}

func (h heads) union() wire.Council {
	all := h[0].Council
	if len(h) == 1 {
		return all
	}
	for _, head := range h[1:] {
		all.Stewards, all.Threshold = slices.Concat(all.Stewards, head.Council.Stewards), max(all.Threshold, head.Council.Threshold)
		if bytes.Compare(head.Council.Nonce[:], all.Nonce[:]) > 0 {
			all.Nonce = head.Council.Nonce
		}
	}
	slices.SortFunc(all.Stewards, func(a, b wire.Steward) int {
		return cmp.Or(bytes.Compare(a.Root[:], b.Root[:]), bytes.Compare(a.Admission[:], b.Admission[:]))
	})
	all.Stewards = slices.CompactFunc(all.Stewards, func(a, b wire.Steward) bool { return a.Root == b.Root })
	return all
}

// CouncilsOverlap reports whether changes of council have missed each other, and no checkpoint follows them all yet.
func (t *Trust) CouncilsOverlap() bool { return t.current.Load().overlap }

// Unseated lists the stewards whose seats another change of council overruled, and whose keys have not been revoked.
func (t *Trust) Unseated() (stewards []wire.Steward) {
	for _, signed := range t.Chain() {
		for _, s := range signed.Charter.Council.Stewards {
			if len(ChangesOf(&signed.Charter)) > 0 && !t.Revoked(s.Root) && !t.Revoked(s.Admission) &&
				!slices.Contains(t.Council().Stewards, s) && !slices.Contains(stewards, s) {
				stewards = append(stewards, s)
			}
		}
	}
	return stewards
}

func includes[T comparable](all, some []T) bool {
	set := setOf(all)
	return !slices.ContainsFunc(some, func(item T) bool { return !set[item] })
}
