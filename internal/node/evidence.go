package node

import (
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (n *Node) onNeglect(m *wire.Neglect) {
	if len(m.Witnesses) == 0 {
		return
	}
	word := m.Witnesses[0]
	if cohort := n.pastOrPresent(word.Cohort); cohort != nil && n.env.Evidence.AddNeglect(cohort, m) {
		n.Log.Warn("a voter does not vote, and loses its seat", "peer", word.Accused, "arc", cohort.Arc.Arc)
		n.spread(word.Accused, m)
	}
}

// pastOrPresent finds a cohort that this peer holds, or that one of those descends from.
func (n *Node) pastOrPresent(id wire.Hash) *lineage.Cohort {
	for _, h := range n.holdings {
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
func (n *Node) spread(culprit wire.Key, m wire.Message) {
	told := map[wire.Key]bool{n.self: true}
	for _, h := range n.holdings {
		if !h.cohort.Has(culprit) || n.env.Evidence.Against(culprit, h.arc()) == nil {
			continue
		}
		for _, member := range h.cohort.Members() {
			if !told[member.ID] {
				told[member.ID] = true
				n.send(member.ID, m)
			}
		}
	}
	n.peerChanged(culprit)
}
