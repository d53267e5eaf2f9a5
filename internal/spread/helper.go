package spread

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// reach is how many rounds from the last that it took a helper passes a proposal on.
const reach = 4 * safety.Window

// Helper is a voter's side of a Tree.
type Helper struct {
	Config
	// rounds is the last that it has passed on.
	rounds []wire.Round
	// Source is the voter that last passed this one a proposal, unless it has since sent a false one.
	Source wire.Key
}

// Take reports whether a proposal is its coordinator's own, and passes it on if that asks it to. seen is the last
// round whose proposal this voter took.
func (h *Helper) Take(from wire.Key, m *wire.Forward, seen wire.Round) bool {
	round := m.Proposal.Block.Round
	if coordinator := h.Cohort.Coordinator(round.Term); from != coordinator {
		signed := h.Trust.Verify(identity.Claim{Key: coordinator, Digest: h.Trust.Digest(Purpose, &m.Proposal), Signature: m.Signature})
		if signed {
			h.Source = from
		} else if h.Source == from {
			h.Source = wire.Key{}
		}
		return signed
	}
	// A lying coordinator must not fill this uplink, which other arcs need too.
	near := round.Term == seen.Term && max(round.Step, seen.Step)-min(round.Step, seen.Step) < reach
	if near && !slices.Contains(h.rounds, round) && m.Proposal.Msgsize() <= maxBytes && h.Backlog() < safety.Window*h.QuorumRTT() {
		h.rounds = append(h.rounds[max(len(h.rounds)+1-4*reach, 0):], round)
		h.Broadcast(&wire.Forward{Proposal: m.Proposal, Signature: m.Signature}, ^m.To)
	}
	return true
}
