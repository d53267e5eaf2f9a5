package identity

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type councilRing struct {
	random  *rand.Rand
	signers map[wire.Key]Signer
}

func (r *councilRing) steward() wire.Steward {
	var seed Seed
	for i := range seed {
		seed[i] = byte(r.random.Uint32())
	}
	root := Ed25519.Signer(seed)
	r.signers[root.Key()] = root
	return wire.Steward{Root: root.Key(), Admission: wire.Key(seed)}
}

func (r *councilRing) sign(charter wire.Charter, by ...wire.Steward) wire.SignedCharter {
	signed := wire.SignedCharter{Charter: charter}
	for _, s := range by {
		signed.Endorsements = append(signed.Endorsements, Endorse(r.signers[s.Root], &charter))
	}
	return signed
}

func foundCouncilRing(seed uint64) (*councilRing, wire.SignedCharter) {
	r := &councilRing{rand.New(rand.NewPCG(seed, 1)), map[wire.Key]Signer{}}
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{r.steward(), r.steward(), r.steward()}}
	return r, r.sign(wire.Charter{Ring: RingID(&council), Council: council, Settings: wire.NarrowSettings, Anchors: []wire.Anchor{{}}}, council.Stewards[0])
}

// replacing is the checkpoint after old in which a new steward has the i-th place.
func (r *councilRing) replacing(old *wire.Charter, i int) wire.Charter {
	next, gone := *old, old.Council.Stewards[i]
	next.Serial, next.Revoked = next.Serial+1, append(slices.Clone(next.Revoked), gone.Root, gone.Admission)
	next.Council.Stewards = slices.Clone(next.Council.Stewards)
	next.Council.Stewards[i] = r.steward()
	return next
}

// Bo replaces Ada while Cy replaces Bo. Everyone merges the two, and Bo's root key is revoked.
func TestARevokedRootKeySignsNothing(t *testing.T) {
	r, charter := foundCouncilRing(1)
	bo, cy := charter.Charter.Council.Stewards[1], charter.Charter.Council.Stewards[2]
	withoutBo := r.replacing(&charter.Charter, 1)
	withoutBo.Serial++
	trust, err := NewTrust(Ed25519, charter, r.sign(r.replacing(&charter.Charter, 0), bo), r.sign(withoutBo, cy))
	require.NoError(t, err)
	require.True(t, trust.Revoked(bo.Root))

	coup := *trust.Charter()
	coup.Serial, coup.Council = coup.Serial+1, wire.Council{Threshold: 1, Stewards: []wire.Steward{r.steward()}}
	require.Error(t, trust.Adopt(new(r.sign(coup, bo))), "a revoked root key has handed the ring to a council of its own")
}

// At each start a peer adopts its stored checkpoints on top of those in its card.json, and takes an error for a corrupt store.
func TestStoredCheckpointsLoadAgain(t *testing.T) {
	for seed := range uint64(3000) {
		r, charter := foundCouncilRing(seed)
		peer, err := NewTrust(Ed25519, charter)
		require.NoError(t, err)
		stewards, card := []*Trust{peer.Fork(), peer.Fork(), peer.Fork()}, peer.Chain()
		for step := range 8 {
			drafter := stewards[r.random.IntN(3)]
			if r.random.IntN(2) == 0 {
				_ = drafter.AdoptAll(stewards[r.random.IntN(3)].Chain())
			}
			old := drafter.Charter()
			next := r.replacing(old, r.random.IntN(3))
			if r.random.IntN(2) == 0 {
				next.Council, next.Revoked = old.Council, append(slices.Clone(old.Revoked), wire.Key{byte(step), 1})
			}
			next.Serial += uint64(r.random.IntN(2))
			_ = drafter.Adopt(new(r.sign(next, old.Council.Stewards[r.random.IntN(3)])))
			if step == 2 { // the peer is admitted now
				card = drafter.Chain()
				peer = drafter.Fork()
			}
			_ = peer.AdoptAll(stewards[r.random.IntN(3)].Chain())
			restarted, err := NewTrust(Ed25519, card...)
			require.NoError(t, err)
			require.NoError(t, restarted.Fork().AdoptAll(peer.Since(0)), "seed %d, step %d", seed, step)
			require.NoError(t, restarted.Restore(peer.Since(0)...), "seed %d, step %d", seed, step)
			require.Subset(t, restarted.Charter().Revoked, peer.Charter().Revoked, "seed %d, step %d", seed, step)
		}
	}
}

// Digests order two checkpoints of one serial, and this seed's suit.
func TestARevocationAndAChangeOfCouncilMergeInAnyOrder(t *testing.T) {
	revokeWhileReplaced(t, 1, false)
}

func TestARevocationAndAChangeOfCouncilMergeWhicheverDigestIsLess(t *testing.T) {
	for seed := range uint64(32) {
		revokeWhileReplaced(t, seed, true)
	}
}

// Ada revokes a device while Cy replaces her. Some hear of one first, and some of the other. Version 0.3 listed no change of council.
func revokeWhileReplaced(t *testing.T, seed uint64, listed bool) {
	for _, serials := range [][2]uint64{{1, 1}, {1, 2}, {2, 1}} {
		r, charter := foundCouncilRing(seed)
		ada, cy := charter.Charter.Council.Stewards[0], charter.Charter.Council.Stewards[2]
		revocation, change := charter.Charter, r.replacing(&charter.Charter, 0)
		if listed {
			council := change.Council
			change.Council = charter.Charter.Council
			ChangeCouncil(&change, council)
		}
		revocation.Serial, change.Serial, revocation.Revoked = serials[0], serials[1], []wire.Key{{7}}
		early, err := NewTrust(Ed25519, charter, r.sign(revocation, ada))
		require.NoError(t, err)
		late, err := NewTrust(Ed25519, charter, r.sign(change, cy))
		require.NoError(t, err)
		client := early.Fork()
		require.NoError(t, early.AdoptAll(late.Since(0)))

		var witnesses Witnesses
		two := func(have map[wire.Key]bool) bool { return len(have) >= 2 }
		witnesses.Hear(late, wire.Key{1}, early.Since(0), two)
		witnesses.Hear(late, wire.Key{1}, early.Since(0), two)
		require.False(t, late.Revoked(wire.Key{7}), "one peer with Ada's old key could have made that")
		witnesses.Hear(late, wire.Key{2}, early.Since(0), two)
		require.True(t, late.Revoked(wire.Key{7}) && late.Revoked(ada.Root))
		require.Equal(t, early.Fingerprint(), late.Fingerprint())

		next := *late.Charter()
		next.Serial++
		require.NoError(t, late.Adopt(new(r.sign(next, change.Council.Stewards[0]))))
		require.NoError(t, client.AdoptAll(late.Since(client.Charter().Serial)), "a client that has only the revocation, on seed %d", seed)
		require.Equal(t, late.Fingerprint(), client.Fingerprint(), serials)
	}
}

// Each puts the two others out, and each checkpoint reaches some peers first.
func TestRemovalsOfWhichNoNoticeStandsLeaveASteward(t *testing.T) {
	if openbug.Fails(t, "FG1", "no steward is left") {
		return
	}
	r, charter := foundCouncilRing(1)
	alone := func(i int) wire.SignedCharter {
		next, all := charter.Charter, charter.Charter.Council.Stewards
		next.Serial, next.Revoked = 100, []wire.Key{all[(i+1)%3].Root, all[(i+2)%3].Root}
		ChangeCouncil(&next, wire.Council{Threshold: 1, Stewards: all[i : i+1]})
		return r.sign(next, all[i])
	}
	trust, err := NewTrust(Ed25519, charter, alone(0), alone(1))
	require.NoError(t, err)
	require.NotEmpty(t, trust.Council().Stewards, "no steward is left")
}
