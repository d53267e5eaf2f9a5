package steward

import (
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc hands off every 14 minutes. A draft is made, lies about for three weeks, and is then signed.
func TestADraftThatIsSignedLateLeavesItsArcProvable(t *testing.T) {
	const gap, before, after = 14 * time.Minute, 100, 2200
	r, err := MakeRing(Plan{
		Dir: filepath.Join(t.TempDir(), "ring"), Addrs: []string{"127.0.0.1:1", "", "", ""}, Random: rand.NewChaCha8([32]byte{}),
	})
	require.NoError(t, err)
	signers, seeds := map[wire.Key]identity.Signer{}, rand.NewChaCha8([32]byte{})
	for range 2 + len(r.Peers) {
		var seed identity.Seed
		_, _ = io.ReadFull(seeds, seed[:])
		signers[identity.Ed25519.Signer(seed).Key()] = identity.Ed25519.Signer(seed)
	}
	s, holder := r.Steward, r.Steward.trust.Fork()
	first, err := lineage.NewCohort(r.Founding.Cohorts[0])
	require.NoError(t, err)
	held, clock := &lineage.Proved{Cohort: first}, time.Now().Add(-(before+after)*gap)
	handOff := func(times int) {
		for range times {
			clock = clock.Add(gap)
			record := held.Cohort.Cohort
			record.Epoch, record.Previous, record.Start.Time = held.Epoch+1, held.ID, wire.TimeOf(clock)
			next, err := lineage.NewCohort(record)
			require.NoError(t, err)
			end := wire.Cert{Vote: wire.Vote{Cohort: held.ID, Commit: &wire.Commit{Next: []wire.Hash{next.ID}}}}
			for seat := range held.Quorum() {
				end.Quorum.Signers |= 1 << seat
				end.Quorum.Signatures = append(end.Quorum.Signatures, signers[held.Voters[seat].ID].Sign(holder.Digest(lineage.PurposeVote, &end.Vote)))
			}
			held = &lineage.Proved{Cohort: next, Links: lineage.Extend(holder, held.Links, wire.Link{Cohort: held.Cohort.Cohort, End: end})}
		}
	}
	provable := func() error {
		_, err := lineage.NewDirectory(s.trust.Fork(), 16).Learn(held.Proof(holder, 0, wire.Hash{}))
		return err
	}

	handOff(before)
	named, next := held.Lasting(0), *s.trust.Charter()
	next.Serial, next.Issued, next.Anchors = 1, wire.TimeOf(clock), []wire.Anchor{named.Anchor()}
	draft := &Draft{Checkpoint: wire.SignedCharter{Charter: next}, Earlier: s.trust.Chain(), Proofs: Pack(*named.Proof(holder, 0, wire.Hash{}))}
	handOff(after)
	require.NoError(t, provable(), "set-up: the arc can be proved before the signature")

	if _, err := s.SignCheckpoint(draft); err == nil { // a refusal is a right outcome too
		require.NoError(t, holder.Adopt(&draft.Checkpoint))
	}
	handOff(10)
	require.NoError(t, provable(), "no new client, newcomer or steward can verify the arc any more")
}
