package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var trust = &identity.Trust{Scheme: identity.Ed25519, Ring: wire.Hash{1}}

func signer(n int) identity.Signer { return identity.Ed25519.Signer(identity.Seed{byte(n)}) }

func TestNeglectNeedsMoreThanFVoters(t *testing.T) {
	var record wire.Cohort
	for n := range 7 {
		record.Voters = append(record.Voters, wire.Member{ID: signer(n).Key(), Public: true})
	}
	cohort, err := lineage.NewCohort(record)
	require.NoError(t, err)
	word := func(by, against int) wire.Witness {
		w := wire.Witness{Cohort: cohort.ID, Accused: signer(against).Key(), Voter: signer(by).Key(), Time: wire.Time(100 - by)}
		w.Signature = signer(by).Sign(WitnessClaim(trust, w).Digest)
		return w
	}
	at, err := CheckNeglect(trust, cohort, &wire.Neglect{Witnesses: []wire.Witness{word(1, 0), word(3, 0), word(2, 0)}})
	require.NoError(t, err)
	require.EqualValues(t, 97, at)

	altered := word(3, 0)
	altered.Time++
	for name, third := range map[string][]wire.Witness{
		"none": nil, "a repeat": {word(2, 0)}, "a stranger": {word(9, 0)}, "another accused": {word(3, 4)}, "a forgery": {altered},
	} {
		_, err := CheckNeglect(trust, cohort, &wire.Neglect{Witnesses: append([]wire.Witness{word(1, 0), word(2, 0)}, third...)})
		require.Error(t, err, name)
	}
}
