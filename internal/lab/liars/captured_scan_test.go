package liars_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The captured arc answers only for itself. Its page says that the sequel begins at the end of the ring.
func TestACapturedArcCannotHideAnothersKeysFromAScan(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		r.capture()
		s := r.speaker
		s.takes = func(from host.Sender, m wire.Message) bool {
			read, ok := m.(*wire.Read)
			if !ok {
				return false
			}
			if read.Cohort != r.own.ID {
				s.host.Send(from.Addr, r.located())
				return false
			}
			for i := range read.Queries {
				answer := wire.Answer{Query: read.Queries[i].Hash(), Ops: []wire.OpResult{{More: true, Item: math.MaxUint64}}, Erasures: &wire.Erasures{}}
				vote := wire.ReadVote{Cohort: r.own.ID, Answers: merkle.New([]wire.Hash{answer.Hash()}).Root(), Count: 1}
				quorum := wire.Quorum{Signers: 1, Signatures: []wire.Signature{s.peer.Signer.Sign(s.peer.Trust.Digest(lineage.PurposeRead, &vote))}}
				s.host.Send(from.Addr, &wire.Answers{Vote: vote, Quorum: quorum, Answers: []wire.ProvenAnswer{{Answer: answer}}})
			}
			return true
		}
		_, _ = r.app.Get(r.near) // the speaker coordinates this key's arc, and sends its lineage
		r.Run(time.Second)

		var keys []string
		var page client.Page
		for pages := 0; pages == 0 || page.Next != ""; pages++ {
			require.Less(t, pages, 100)
			var err error
			done := false
			r.app.Process().After(0, func() {
				r.app.Client.Scan(page.Next, 0, 5*time.Second, func(got client.Page, failed error) { page, err, done = got, failed, true })
			})
			require.True(t, r.Await(time.Minute, func() bool { return done }))
			if err != nil && len(r.liars) > faults {
				return // a captured arc may make a scan fail
			}
			require.NoError(t, err)
			for _, entry := range page.Entries {
				keys = append(keys, entry.Key)
			}
		}
		require.Contains(t, keys, r.far, "the scan ended with no error, and this key's arc is wholly honest")
	})
}
