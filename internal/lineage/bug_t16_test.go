package lineage_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The churn is that of history_test.go, for four years with no checkpoint. Signatures are blank, since only sizes count.
func TestBugT16AColdProofFitsAMessageHoweverLongTheStewardsAreAway(t *testing.T) {
	if openbug.Fails(t, "T16") {
		return
	}
	const gap, perDay = 14 * time.Minute, 103
	r, random := couriertest.New(), rand.New(rand.NewPCG(1, 2))
	stranger := func() (m wire.Member) {
		binary.BigEndian.PutUint64(m.ID[:], random.Uint64())
		m.Position, m.Public = 1<<63, true
		return m
	}
	cohort := r.At(0).Cohort.Cohort
	cohort.Voters, cohort.Standbys = nil, nil
	for range 19 {
		cohort.Voters = append(cohort.Voters, stranger())
	}
	for range 7 {
		cohort.Standbys = append(cohort.Standbys, stranger())
	}
	var path []wire.Link
	for year := 1; year <= 4; year++ {
		var links []wire.Link
		for range 365 * perDay {
			next := cohort
			next.Epoch, next.Previous, next.Start.Time, next.Voters = cohort.Epoch+1, cohort.Hash(), cohort.Start.Time.Add(gap), slices.Clone(cohort.Voters)
			for seat := range next.Voters {
				if session := []time.Duration{24 * time.Hour, 2 * time.Hour}[seat/10]; random.Float64() < gap.Seconds()/session.Seconds() {
					next.Voters[seat] = stranger()
				}
			}
			end := wire.Cert{Vote: wire.Vote{Cohort: next.Previous, Commit: &wire.Commit{Next: []wire.Hash{next.Hash()}}}}
			for _, seat := range random.Perm(19)[:13] {
				end.Quorum.Signers, end.Quorum.Signatures = end.Quorum.Signers|1<<seat, append(end.Quorum.Signatures, wire.Signature{})
			}
			cohort, links = next, append(links, wire.Link{Cohort: cohort, End: end})
		}
		path = lineage.Extend(r.Trust, path, links...)
		present, err := lineage.NewCohort(cohort)
		require.NoError(t, err)
		began := time.Now()
		proof := (&lineage.Proved{Cohort: present, Links: path}).Proof(r.Trust, 0, wire.Hash{})
		t.Logf("year %d: %d links and %d bytes, made in %v", year, len(proof.Links), len(wire.Bytes(proof)), time.Since(began))
		require.LessOrEqual(t, len(wire.Bytes(proof)), wire.MaxMessageBytes, "no new client can find the arc")
	}
}
