package genesis

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestHostsThatSignOnlyTheirOwnPastsFoundTheSameRing(t *testing.T) {
	found := func(furnishes func(wire.Key) bool) *Ring {
		r := New(identity.Ed25519, 1)
		r.Age, r.Furnishes = Age{Checkpoint: 6 * time.Hour, Cohorts: time.Hour}, furnishes
		var founders []wire.Founder
		for i := range 200 {
			founders = append(founders, wire.Founder{Card: r.Admit(identity.Seed{byte(i)}), Addr: fmt.Sprint("peer:", i), Reach: 1})
		}
		require.NoError(t, r.Found(wire.DefaultSettings, founders, 3, time.Unix(1_800_000_000, 0)))
		return r
	}
	whole := found(nil)
	own := whole.Present.Cohorts[2].Standbys[0].ID
	part := found(func(peer wire.Key) bool { return peer == own })

	assert.Equal(t, whole.Founding, part.Founding)
	assert.Equal(t, whole.Present, part.Present)
	assert.Equal(t, whole.aged[2], part.aged[2])
	assert.NotEmpty(t, part.aged[2].links)
	assert.True(t, slices.ContainsFunc(part.aged, func(past paths) bool { return past.links == nil }), "some past is not signed")
}

func TestAPastsSignaturesAreTrueOnes(t *testing.T) {
	for i := range byte(50) {
		signer, digest := New(identity.Ed25519, 1).pastSigner(identity.Seed{i}), wire.Hash{i, 1}
		key, signature := signer.Key(), signer.Sign(digest)
		require.True(t, ed25519.Verify(key[:], digest[:], signature[:]))
	}
}
