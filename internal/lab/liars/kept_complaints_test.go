package liars_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One lying coordinator proposes nothing. It asks to renew its term, keeps the complaints that this
// earns it, and makes a term end of them only once the voters have replaced it.
func TestKeptComplaintsDoNotGiveALiarTheRoleForEver(t *testing.T) {
	t.Parallel()
	for _, keeps := range []bool{false, true} {
		t.Run(fmt.Sprint("keeps complaints: ", keeps), func(t *testing.T) {
			w := quietWorld(t, 1)
			liar, seats, arc := w.Coordinator(0), w.Voters(0), w.Arc(0)
			own := map[wire.Message]bool{}
			tell := func(m wire.Message) {
				own[m] = true
				for _, v := range seats {
					if v != liar {
						liar.Process().Send(v.Addr(), m)
					}
				}
			}
			// Its own peer goes on following the arc, but never leads.
			liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
				switch m.(type) {
				case *wire.Proposal, *wire.Pass, *wire.TermEnd:
					if !own[m] {
						return nil
					}
				}
				return m
			})
			next, kept, returned := arc.Term+voters, map[*sim.Host]wire.Signature{}, false
			takeBack := func() {
				end := &wire.TermEnd{Cohort: arc.Cohort, Term: next}
				for seat, v := range seats {
					if signature, ok := kept[v.Host]; ok {
						end.Complaints.Signers |= 1 << seat
						end.Complaints.Signatures = append(end.Complaints.Signatures, signature)
					}
				}
				if len(end.Complaints.Signatures) > faults {
					clear(kept)
					next += voters
					tell(end)
					w.After(5*time.Millisecond, func() { tell(&wire.Pass{Cohort: arc.Cohort, Term: next}) })
				}
			}
			w.Filter(func(from, to *sim.Host, m wire.Message) bool {
				if to != liar.Host || from == liar.Host {
					return true
				}
				switch m := m.(type) {
				case *wire.Complaint:
					if m.Term == next {
						kept[from] = m.Signature
					}
					return false
				case *wire.Timeout:
					returned = true
				case *wire.TermEnd:
					if keeps && m.Term%voters != next%voters {
						w.After(0, takeBack)
					}
				}
				return true
			})
			tell(&wire.Pass{Cohort: arc.Cohort, Term: next})
			w.Run(time.Second)

			height := w.Arc(0).Height
			saved, tried, err := writeFor(w, 10*time.Minute)
			_, readErr := w.reader.Get("{g}value")
			t.Logf("%d of %d writes saved in 10 minutes; the liar took the role back: %v; %d blocks committed; last error: %v; a read: %v",
				saved, tried, returned, w.Arc(0).Height-height, err, readErr)
			require.GreaterOrEqual(t, saved, tried-1, "one liar of 19 should cost one failover")
			require.False(t, returned, "a voter left its term for one of the liar's")
		})
	}
}
