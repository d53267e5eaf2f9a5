package steward

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func seededRing(t *testing.T, peers int) *Ring {
	addrs := make([]string, peers)
	addrs[0] = "127.0.0.1:1"
	r, err := MakeRing(Plan{Dir: filepath.Join(t.TempDir(), "ring"), Addrs: addrs, Settings: wire.NarrowSettings, Random: rand.NewChaCha8([32]byte{})})
	require.NoError(t, err)
	return r
}

func TestASeedRepeatsARing(t *testing.T) {
	require.Equal(t, seededRing(t, 3).Founding.Founders, seededRing(t, 3).Founding.Founders)
}

func TestThirtyTwoPeersGetFourDifferentCohorts(t *testing.T) {
	cohorts := map[wire.Hash]bool{}
	for _, cohort := range seededRing(t, 32).Founding.Cohorts {
		slices.SortFunc(cohort.Voters, func(a, b wire.Member) int { return slices.Compare(a.ID[:], b.ID[:]) })
		cohorts[wire.Sum("voters", &wire.Cohort{Voters: cohort.Voters})] = true
	}
	require.Len(t, cohorts, 4)
}

func TestACharterWithAPickedCohortIsRefused(t *testing.T) {
	founding := seededRing(t, 4).Founding
	require.NoError(t, CheckFounding(founding))
	founding.Cohorts[0].Voters = founding.Cohorts[0].Voters[:1]
	founding.Charter.Charter.Anchors[0].Cohort = founding.Cohorts[0].Hash()
	require.ErrorContains(t, CheckFounding(founding), "is not the one")
	founding.Cohorts[0].Rules = firstRules
	founding.Charter.Charter.Anchors[0].Cohort = founding.Cohorts[0].Hash()
	require.ErrorContains(t, CheckFounding(founding), "is not the one", "nor does naming old rules help a drafter")
}

func TestAStewardSignsNoDraftWithSomethingSlippedIn(t *testing.T) {
	s := seededRing(t, 1).Steward
	draft := func(change func(*wire.Charter)) *Draft {
		next := *s.trust.Charter()
		next.Serial, next.Anchors = next.Serial+1, slices.Clone(next.Anchors)
		change(&next)
		return &Draft{Checkpoint: wire.SignedCharter{Charter: next}, Earlier: s.trust.Chain()}
	}
	stale := draft(func(*wire.Charter) {})
	missing, err := s.SignCheckpoint(draft(func(c *wire.Charter) { c.Revoked = []wire.Key{{1}} }))
	require.NoError(t, err)
	require.Zero(t, missing)
	require.True(t, s.trust.Revoked(wire.Key{1}))
	for want, bad := range map[string]*Draft{
		"does not follow": stale,
		"without proof":   draft(func(c *wire.Charter) { c.Anchors[0].Cohort[0]++ }),
		"settings":        draft(func(c *wire.Charter) { c.Settings.Voters = 1 }),
		"in a way that":   draft(func(c *wire.Charter) { c.Settings.Standbys-- }),
		"leaves out":      draft(func(c *wire.Charter) { c.Revoked = nil }),
		"far beyond":      draft(func(c *wire.Charter) { c.Serial = 1 << 63 }),
		"in the future":   draft(func(c *wire.Charter) { c.Issued = c.Issued.Add(24 * time.Hour) }),
		"would not draft": draft(func(c *wire.Charter) { c.Clauses = []wire.Clause{{Kind: "other"}} }),
		"root key":        draft(func(c *wire.Charter) { c.Revoked = []wire.Key{{1}, s.public.Root} }),
		"no steward able": draft(func(c *wire.Charter) { c.Revoked = []wire.Key{{1}, s.public.Admission} }),
	} {
		_, err := s.SignCheckpoint(bad)
		require.ErrorContains(t, err, want)
	}
	_, err = s.Admit(&Request{Peer: &wire.Key{1}}, 0)
	require.ErrorContains(t, err, "revoked")
}

func TestOnlyANewQuotaIsForTheWholeRing(t *testing.T) {
	s := seededRing(t, 1).Steward
	key := wire.Key{1}
	admission, err := s.signer(admissionFile)
	require.NoError(t, err)
	old := identity.Admit(s.trust.Ring, admission, wire.Card{Role: wire.RoleApp, Key: key, App: appIDOf(key), QuotaBytes: 5e6})
	for _, quota := range []uint64{5e6, 6e6} {
		admitted, err := s.Admit(&Request{App: &key, AppID: old.App, Replaces: &old}, quota)
		require.NoError(t, err)
		require.Equal(t, quota != old.QuotaBytes, admitted.Card.WholeRing)
	}
}
