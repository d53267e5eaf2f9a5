package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// homes is one cohort, of which eight voters only dial out.
func homes(t *testing.T) (w *world, public, hidden []*simring.Peer) {
	peers := simring.Servers(voters)
	for i := range peers {
		peers[i].NAT = i >= 11
	}
	w = newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
	w.round()
	for _, p := range w.Voters(0) {
		if p.Addr().Dial == "" {
			hidden = append(hidden, p)
		} else {
			public = append(public, p)
		}
	}
	require.Equal(t, public[0], w.Coordinator(0))
	return w, public, hidden
}

func complaintOf(p *simring.Peer, cohort wire.Hash, term uint64) *wire.Complaint {
	return &wire.Complaint{Cohort: cohort, Term: term, Signature: p.Signer.Sign(p.Trust.Digest("complaint", &wire.TermVote{Cohort: cohort, Term: term}))}
}

// The first f coordinators lie. One shows its term end only to voters that dial out, the next shows its own to
// fewer of those, and all then fall silent. From three terms on, none has more than f honest voters.
func TestVotersThatAreSplitAcrossTermsComeTogether(t *testing.T) {
	t.Parallel()
	for name, audiences := range map[string][]int{"two terms": {6}, "three terms": {8, 4}, "five terms": {8, 6, 4, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, public, hidden := homes(t)
			gang, arc := public[:faults], w.Arc(0)
			ends := map[wire.Message]bool{}
			for _, liar := range gang {
				liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
					if _, agreement := wire.About(m); agreement && !ends[m] {
						return nil
					}
					return m
				})
			}
			shown, last := 0, arc.Term
			w.Filter(func(from, to *sim.Host, m wire.Message) bool {
				complaint, ok := m.(*wire.Complaint)
				if !ok || shown == len(audiences) {
					return true
				}
				heir, audience := gang[shown+1], hidden[:audiences[shown]]
				if asker := audience[len(audience)-1]; to == heir.Host && from == asker.Host && asker.Holding(0).Term == last {
					end := &wire.TermEnd{Cohort: arc.Cohort, Term: complaint.Term}
					for seat, p := range w.Voters(0) {
						if p.Host == from || slices.Contains(gang, p) {
							end.Complaints.Signers |= 1 << seat
							end.Complaints.Signatures = append(end.Complaints.Signatures, complaintOf(p, arc.Cohort, end.Term).Signature)
						}
					}
					for _, p := range audience {
						w.After(0, func() { heir.Process().Send(p.Addr(), end) })
					}
					ends[end], shown, last = true, shown+1, end.Term
				}
				return false
			})
			w.writer.Go(putAll("", "v", "k"))
			require.True(t, w.Await(time.Minute, func() bool { return shown == len(audiences) }))
			require.Less(t, w.round(), 15*time.Second)
		})
	}
}
