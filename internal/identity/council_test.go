package identity

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// changed is the checkpoint after old that names a council, as a steward drafts it.
func changed(old wire.Charter, threshold int, stewards ...wire.Steward) wire.Charter {
	old.Serial, old.Revoked = old.Serial+1, slices.Clone(old.Revoked)
	for _, s := range old.Council.Stewards {
		if !slices.Contains(stewards, s) {
			old.Revoked = append(old.Revoked, s.Root, s.Admission)
		}
	}
	ChangeCouncil(&old, wire.Council{Threshold: uint8(threshold), Stewards: stewards})
	return old
}

// merging takes in checkpoints in the order given, as if each had proved genuine.
func merging(t *Trust, checkpoints ...wire.Charter) *Trust {
	t = t.Fork()
	for _, c := range checkpoints {
		t.add(&offer{SignedCharter: &wire.SignedCharter{Charter: c}, digest: CharterDigest(&c)})
	}
	return t
}

func joined(a, b *Trust) *Trust {
	for _, signed := range b.Since(0) {
		a = merging(a, signed.Charter)
	}
	return a
}

// drafting makes checkpoints at three stewards, who hear of each other's only now and then.
func (r *councilRing) drafting(founded *Trust, steps int) (views [3]*Trust, all []wire.Charter) {
	views = [3]*Trust{founded, founded, founded}
	for step := range steps {
		i := r.random.IntN(3)
		if r.random.IntN(3) == 0 {
			views[i] = joined(views[i], views[r.random.IntN(3)])
		}
		next := *views[i].Charter()
		stewards, threshold := slices.Clone(next.Council.Stewards), int(next.Council.Threshold)
		if r.random.IntN(3) == 0 || len(stewards) == 0 {
			stewards = append(stewards, r.steward())
		}
		if out := r.random.IntN(len(stewards)); r.random.IntN(5) == 0 && len(stewards) > 1 {
			stewards = slices.Delete(stewards, out, out+1)
		}
		if r.random.IntN(4) == 0 || threshold > len(stewards) {
			threshold = 1 + r.random.IntN(len(stewards))
		}
		next = changed(next, threshold, stewards...)
		next.Serial, next.Issued = next.Serial+r.random.Uint64N(3), wire.Time(step)
		views[i], all = merging(views[i], next), append(all, next)
	}
	return views, all
}

func founding(t *testing.T, seed uint64) (*councilRing, *Trust) {
	r, charter := foundCouncilRing(seed)
	trust, err := NewTrust(Ed25519, charter)
	require.NoError(t, err)
	return r, trust
}

func TestCouncilsMergeAlikeInAnyOrderAndGrouping(t *testing.T) {
	overlaps := 0
	for seed := range uint64(1000) {
		r, founded := founding(t, seed)
		views, all := r.drafting(founded, 9)
		a, b, c := views[0], views[1], views[2]
		same := func(x, y *Trust, law string) {
			require.Equal(t, x.Council(), y.Council(), "%s, seed %d", law, seed)
			require.Equal(t, ChangesOf(x.Charter()), ChangesOf(y.Charter()), "%s, seed %d", law, seed)
			require.ElementsMatch(t, x.Charter().Revoked, y.Charter().Revoked, "%s, seed %d", law, seed)
		}
		whole := joined(joined(a, b), c)
		same(joined(a, b), joined(b, a), "commutative")
		same(whole, joined(a, joined(b, c)), "associative")
		same(whole, merging(whole, all...), "idempotent")
		r.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		shuffled := merging(founded, all...)
		same(whole, shuffled, "one at a time")
		whole = joined(whole, shuffled)
		require.Equal(t, whole.Fingerprint(), joined(shuffled, whole).Fingerprint(), "seed %d", seed)

		for _, named := range all {
			for _, s := range named.Council.Stewards {
				reported := slices.Contains(whole.Unseated(), s)
				require.Equal(t, !whole.Revoked(s.Root), whole.IsSteward(s.Root) || reported, "seed %d", seed)
				require.False(t, reported && len(whole.Charter().Revoked) == 0, "only an ousting overrules a seat, seed %d", seed)
			}
		}
		if whole.CouncilsOverlap() {
			overlaps++
		}
	}
	require.Greater(t, overlaps, 500)
}

func TestAChangeOfCouncilOutlastsAnyNumberThatMissedIt(t *testing.T) {
	r, founded := founding(t, 1)
	missed := *founded.Charter()
	di := r.steward()
	all := []wire.Charter{changed(missed, 3, append(slices.Clone(missed.Council.Stewards), di)...)}
	for range 5 {
		missed = changed(missed, 1, append(slices.Clone(missed.Council.Stewards), r.steward())...)
		all = append(all, missed)
	}
	trust := merging(founded, all...)
	require.ElementsMatch(t, append(missed.Council.Stewards, di), trust.Council().Stewards)
	require.EqualValues(t, 3, trust.Council().Threshold)
	require.True(t, trust.CouncilsOverlap())

	trust = merging(trust, changed(*trust.Charter(), 2, trust.Council().Stewards...))
	require.EqualValues(t, 2, trust.Council().Threshold, "one that follows them all can lower the threshold")
	require.False(t, trust.CouncilsOverlap())
}

// Bo signs alone, and some peers take his checkpoints before they hear that Ada has put him out.
func TestAStewardWhoIsPutOutGainsNothingByChangesThatMissedIt(t *testing.T) {
	r, founded := founding(t, 1)
	old := *founded.Charter()
	ada, bo, cy, friend, alias := old.Council.Stewards[0], old.Council.Stewards[1], old.Council.Stewards[2], r.steward(), r.steward()
	removal := changed(old, 2, ada, cy)
	for name, his := range map[string]wire.Charter{
		"he seats a friend":       changed(old, 1, ada, bo, cy, friend),
		"he raises the threshold": changed(old, 3, ada, bo, cy),
		"he takes new keys":       changed(old, 1, ada, alias, cy),
		"he does all three":       changed(old, 4, ada, alias, cy, friend),
	} {
		for range 2 {
			for _, trust := range []*Trust{merging(founded, removal, his), merging(founded, his, removal)} {
				require.ElementsMatch(t, removal.Council.Stewards, trust.Council().Stewards, name)
				require.Equal(t, removal.Council.Threshold, trust.Council().Threshold, name)
			}
			his.Serial, name = 1000, name+", and invents changes"
			listChanges(&his, slices.Concat(ChangesOf(&his), []wire.ID{{0, 1}, {0, 2}, {ousting, 3}}))
		}
	}
	claim := changed(removal, 1, ada, bo, cy)
	require.False(t, merging(founded, claim, removal).IsSteward(bo.Root), "he claims to follow his own removal")
	require.Error(t, merging(founded, removal).Adopt(new(r.sign(changed(removal, 1, alias), bo))))
}

// formerCouncil is the merge of version 0.3.
func formerCouncil(chain []wire.SignedCharter) wire.Council {
	council, revoked := chain[0].Charter.Council, []wire.Key{}
	for _, next := range chain[1:] {
		if !slices.ContainsFunc(next.Charter.Council.Stewards, func(s wire.Steward) bool {
			return (slices.Contains(revoked, s.Root) || slices.Contains(revoked, s.Admission)) && !slices.Contains(council.Stewards, s)
		}) {
			council = next.Charter.Council
		}
		revoked = append(revoked, next.Charter.Revoked...)
	}
	return council
}

func TestEarlierVersionsCheckpointsMergeAsTheyDid(t *testing.T) {
	for seed := range uint64(300) {
		r, trust := founding(t, seed)
		_, all := r.drafting(trust, 9)
		for _, next := range all {
			next.Clauses = nil
			trust = merging(trust, next)
			require.Equal(t, formerCouncil(trust.Chain()), trust.Charter().Council, "seed %d", seed)
			require.Empty(t, trust.Charter().Clauses)
		}
		late, di := *trust.Charter(), r.steward()
		change := changed(late, 1, append(slices.Clone(trust.Council().Stewards), di)...)
		late.Serial += 500
		require.True(t, merging(trust, change, late).IsSteward(di.Root), "one of theirs undid a listed change, seed %d", seed)
	}
}
