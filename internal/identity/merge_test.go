package identity

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func revoking(keys ...wire.Key) func(*wire.Charter) {
	return func(c *wire.Charter) { c.Revoked = keys }
}

// adopting also checks that a newcomer who is given the chain arrives at the same trust.
func adopting(t *testing.T, checkpoints ...*wire.SignedCharter) *Trust {
	trust := newTrust(t)
	for _, next := range checkpoints {
		require.NoError(t, trust.Adopt(next))
	}
	newcomer, err := NewTrust(Ed25519, trust.Chain()...)
	require.NoError(t, err)
	require.Equal(t, CharterDigest(trust.Charter()), CharterDigest(newcomer.Charter()))
	return trust
}

func TestNoLaterCheckpointDropsARevocation(t *testing.T) {
	revocation := charter(1, revoking(wire.Key{1}), 2, 3)
	for name, stale := range map[string]*wire.SignedCharter{
		"a later draft":    charter(2, nil, 1, 2),
		"the same serial":  charter(1, nil, 1, 2),
		"another's revoke": charter(1, revoking(wire.Key{2}), 1, 2),
	} {
		a, b := adopting(t, revocation, stale), adopting(t, stale, revocation)
		require.True(t, a.Revoked(wire.Key{1}), name)
		require.True(t, b.Revoked(wire.Key{1}), name)
		require.Equal(t, len(stale.Charter.Revoked) > 0, a.Revoked(wire.Key{2}), name)

		whole := charter(3, revoking(wire.Key{1}, wire.Key{2}), 1, 2)
		require.Len(t, adopting(t, revocation, stale, whole, revocation, stale).Chain(), 2, name)
	}
}

func TestNoLaterCheckpointBringsBackARetiredCohort(t *testing.T) {
	halves := ring.Arc{}.Halves()
	anchor := func(arc ring.Arc, generation uint32, epoch uint64) wire.Anchor {
		return wire.Anchor{Arc: wire.Arc{Arc: arc}, Generation: generation, Epoch: epoch}
	}
	naming := func(anchors ...wire.Anchor) func(*wire.Charter) { return func(c *wire.Charter) { c.Anchors = anchors } }
	recovered, moved := anchor(halves[0], 1, 6), anchor(halves[1], 0, 9)
	first := charter(1, naming(recovered, anchor(halves[1], 0, 5)), 1, 2)
	require.Equal(t, first.Charter.Anchors, adopting(t, first, charter(2, nil, 1, 2)).Charter().Anchors, "from before the split")
	stale := charter(2, naming(anchor(halves[0], 0, 8), moved), 1, 2)
	require.Equal(t, []wire.Anchor{recovered, moved}, adopting(t, first, stale).Charter().Anchors)
	require.Equal(t, []wire.Anchor{recovered, moved}, adopting(t, stale, first).Charter().Anchors)
}

func TestNoLaterCheckpointBringsBackARetiredSteward(t *testing.T) {
	retirement := charter(1, func(c *wire.Charter) { c.Council, c.Revoked = council(2, 2, 3, 4), []wire.Key{signer(1).Key()} }, 2, 3)
	stale := charter(2, nil, 2, 3)
	for _, trust := range []*Trust{adopting(t, retirement, stale), adopting(t, stale, retirement)} {
		require.False(t, trust.IsSteward(signer(1).Key()))
		require.Error(t, trust.Adopt(charter(3, nil, 1, 2)))
		require.NoError(t, trust.Adopt(charter(3, func(c *wire.Charter) { *c = *trust.Charter(); c.Serial = 3 }, 3, 4)))
	}
}

func TestStewardsWhoHaveLeftOfficeAddNoLateCheckpoint(t *testing.T) {
	handover := charter(5, func(c *wire.Charter) { c.Council, c.Revoked = council(1, 4), []wire.Key{signer(1).Key()} }, 1, 2)
	require.False(t, adopting(t, handover, charter(1, revoking(wire.Key{1}), 1, 2)).Revoked(wire.Key{1}))

	// A late change of council holds, and does not void what has been signed since.
	trust := adopting(t, charter(9, revoking(wire.Key{1}), 1, 2), handover)
	require.True(t, trust.Revoked(wire.Key{1}))
	require.False(t, trust.IsSteward(signer(1).Key()))
	require.Equal(t, handover.Charter.Council, *trust.Council())
	require.Error(t, trust.Adopt(charter(10, nil, 1, 2)))
}

func TestAnEndedKeyKeepsOnlyTheListedCards(t *testing.T) {
	issuer := signer(101)
	card := func(role wire.Role, key byte, quota uint64) *wire.Card {
		return new(Admit(RingID(&first), issuer, wire.Card{Role: role, Key: signer(key).Key(), QuotaBytes: quota}))
	}
	peer, app, late := card(wire.RolePeer, 50, 0), card(wire.RoleApp, 51, 5), card(wire.RolePeer, 52, 0)
	ending := func(serial uint64, kept ...*wire.Card) *wire.SignedCharter {
		return charter(serial, func(c *wire.Charter) {
			c.Revoked, c.Clauses = []wire.Key{issuer.Key()}, []wire.Clause{{Kind: wire.ClauseKeep, Key: issuer.Key()}}
			for _, card := range kept {
				c.Clauses[0].IDs = append(c.Clauses[0].IDs, CardID(card))
			}
		}, 2, 3)
	}
	for name, later := range map[string]*wire.SignedCharter{"a stale draft": charter(2, nil, 2, 3), "a longer list": ending(2, peer, app, late)} {
		trust := adopting(t, ending(1, peer, app), later)
		require.NoError(t, trust.CheckCard(peer), name)
		require.NoError(t, trust.CheckCard(app), name)
		for _, forged := range []*wire.Card{late, card(wire.RoleApp, 51, 0), card(wire.RolePeer, 50, 1)} {
			require.ErrorIs(t, trust.CheckCard(forged), ErrRevoked, name)
		}
	}
	require.ErrorIs(t, adopting(t, ending(1, peer), charter(2, revoking(issuer.Key()), 2, 3)).CheckCard(peer), ErrRevoked)
}

func TestAnyOrderOfCheckpointsGivesOneTrust(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		var all []*wire.SignedCharter
		var revoked []wire.Key
		for range 5 {
			key := wire.Key{byte(random.IntN(4))}
			revoked = append(revoked, key)
			all = append(all, charter(1+random.Uint64N(4), func(c *wire.Charter) {
				c.Revoked, c.Anchors[0].Epoch = []wire.Key{key}, random.Uint64N(4)
			}, 1, 2))
		}
		a := adopting(t, all...)
		slices.Reverse(all)
		b := adopting(t, all...)
		for _, key := range revoked {
			require.True(t, a.Revoked(key) && b.Revoked(key))
		}
		require.Equal(t, a.Charter().Anchors, b.Charter().Anchors)
		require.NoError(t, a.AdoptAll(b.Chain()))
		require.NoError(t, b.AdoptAll(a.Chain()))
		require.Equal(t, a.Fingerprint(), b.Fingerprint(), "or two peers would ask each other for ever")
	}
}

func TestAClauseOfAnUnknownKindIsSignedAndPassedOn(t *testing.T) {
	clauses := []wire.Clause{{Kind: "later", Number: 7, Text: "example.org"}}
	var got wire.SignedCharter
	require.NoError(t, wire.Parse(wire.Bytes(charter(1, func(c *wire.Charter) { c.Clauses = clauses }, 1, 2)), &got))
	require.Equal(t, "example.org", adopting(t, &got).Charter().Clauses[0].Text)
	got.Charter.Clauses = nil
	require.Error(t, newTrust(t).Adopt(&got))
}

func TestADismissalOutlastsACheckpointThatEndsItsKeyAndKeepsTheCards(t *testing.T) {
	issuer := wire.Key{1}
	dismissal := charter(1, func(c *wire.Charter) { c.Clauses = []wire.Clause{{Kind: wire.ClauseDismiss, Key: issuer}} }, 1, 2)
	ending := charter(2, func(c *wire.Charter) {
		c.Revoked, c.Clauses = []wire.Key{issuer}, []wire.Clause{{Kind: wire.ClauseKeep, Key: issuer}}
	}, 1, 2)
	require.True(t, adopting(t, dismissal, ending).Dismissed(&wire.Card{Issuer: issuer}))
	require.True(t, adopting(t, ending, dismissal).Dismissed(&wire.Card{Issuer: issuer}))
}

func TestNoCheckpointThatMissedAnAcceptedOutageDropsIt(t *testing.T) {
	accepting := func(at wire.Time) func(*wire.Charter) {
		return func(c *wire.Charter) { c.Issued = at; Resume(c) }
	}
	accepted := charter(2, accepting(2000), 2, 3)
	for name, stale := range map[string]*wire.SignedCharter{
		"with none":           charter(3, nil, 1, 2),
		"with an earlier one": charter(3, func(c *wire.Charter) { accepting(1000)(c); c.Issued = 3000 }, 1, 2),
	} {
		require.EqualValues(t, 2000, Resumed(adopting(t, accepted, stale).Charter()), name)
		require.EqualValues(t, 2000, Resumed(adopting(t, stale, accepted).Charter()), name)
	}
	require.EqualValues(t, 1000, Resumed(adopting(t, accepted, charter(3, accepting(1000), 1, 2)).Charter()), "the first steward's clock was ahead")
}
