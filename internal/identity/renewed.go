package identity

import (
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A checkpoint may leave any anchor as it was, so its own date does not say how long ago cohorts were last retired.
// These dates do. They decide what is warned of and surveyed first, and nothing about whom anybody trusts.

// Renewed says, for each of a checkpoint's anchors, when the stewards last brought it up to date.
func Renewed(charter *wire.Charter) []wire.Time {
	usual, listed := charter.Issued, map[wire.ID]wire.Time{}
	for _, clause := range charter.Clauses {
		if clause.Kind != wire.ClauseRenewed {
			continue
		}
		date := wire.Time(min(clause.Number, uint64(charter.Issued)))
		if len(clause.IDs) == 0 {
			usual = date
		}
		for _, id := range clause.IDs {
			listed[id] = date
		}
	}
	dates := slices.Repeat([]wire.Time{usual}, len(charter.Anchors))
	for i, anchor := range charter.Anchors {
		if date, ok := listed[ArcID(anchor.Arc.Arc)]; ok {
			dates[i] = date
		}
	}
	return dates
}

// OldestAnchor is the earliest of Renewed.
func OldestAnchor(charter *wire.Charter) wire.Time {
	oldest := uint64(charter.Issued)
	for _, clause := range charter.Clauses {
		if clause.Kind == wire.ClauseRenewed {
			oldest = min(oldest, clause.Number)
		}
	}
	return wire.Time(oldest)
}

// SetRenewed gives each of a new checkpoint's anchors its date. The commonest date lists no arcs.
func SetRenewed(charter *wire.Charter, dates []wire.Time) {
	arcs, usual := map[wire.Time][]wire.ID{}, charter.Issued
	for i, date := range dates {
		if arcs[date] = append(arcs[date], ArcID(charter.Anchors[i].Arc.Arc)); len(arcs[date]) > len(arcs[usual]) {
			usual = date
		}
	}
	if arcs[usual] = nil; usual == charter.Issued {
		delete(arcs, usual)
	}
	charter.Clauses = slices.DeleteFunc(slices.Clone(charter.Clauses), func(c wire.Clause) bool { return c.Kind == wire.ClauseRenewed })
	for _, date := range slices.Sorted(maps.Keys(arcs)) {
		charter.Clauses = append(charter.Clauses, wire.Clause{Kind: wire.ClauseRenewed, IDs: arcs[date], Number: uint64(date)})
	}
}
