package node

import (
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (rt *router) onNeglect(m *wire.Neglect) {
	if len(m.Witnesses) == 0 {
		return
	}
	word := m.Witnesses[0]
	if cohort := rt.pastOrPresent(word.Cohort); cohort != nil && rt.env.Evidence.AddNeglect(cohort, m) {
		rt.Log.Warn("a voter does not vote, and loses its seat", "peer", word.Accused, "arc", cohort.Arc.Arc)
		rt.spread(word.Accused, m)
	}
}

// pastOrPresent finds a cohort that this peer holds, or that one of those descends from.
func (rt *router) pastOrPresent(id wire.Hash) *lineage.Cohort {
	for _, h := range rt.arcs.all() {
		if h.cohort.ID == id {
			return h.cohort.Cohort
		}
		for i := range h.cohort.Links {
			if link := &h.cohort.Links[i]; link.End.Vote.Cohort == id {
				return &lineage.Cohort{Cohort: link.Cohort, ID: id}
			}
		}
	}
	return nil
}

// spread tells the members of every cohort that the culprit now has to leave. Each peer does that
// once, so the news crosses from arc to arc wherever the culprit sits.
func (rt *router) spread(culprit wire.Key, m wire.Message) {
	told := map[wire.Key]bool{rt.self: true}
	for _, h := range rt.arcs.all() {
		if !h.cohort.Has(culprit) || rt.env.Evidence.Against(culprit, h.arc()) == nil {
			continue
		}
		for _, member := range h.cohort.Members() {
			if !told[member.ID] {
				told[member.ID] = true
				rt.send(member.ID, m)
			}
		}
	}
	rt.arcs.peerChanged(culprit)
}
