package placement

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// someFounders makes founders of which every nth accepts connections.
func someFounders(count, nth int) []wire.Founder {
	founders := make([]wire.Founder, count)
	for i := range founders {
		binary.BigEndian.PutUint32(founders[i].Card.Key[:], uint32(i))
		binary.BigEndian.PutUint32(founders[i].Card.Signature[:], uint32(i))
		if i%nth == 0 {
			founders[i].Addr = "somewhere:1"
		}
	}
	slices.SortFunc(founders, byPosition)
	return founders
}

func TestFoundAgreesWithIdeal(t *testing.T) {
	for _, count := range []int{1, 4, 20, 32, 300} {
		for _, nth := range []int{1, 9} {
			founders := someFounders(count, nth)
			var members []wire.Member
			for _, f := range founders {
				members = append(members, wire.Member{ID: f.Card.Key, Position: identity.Position(&f.Card), Public: f.Addr != ""})
			}
			cohorts, err := Found(standard, founders, Depth(count, standard), 0)
			require.NoError(t, err)
			for i, c := range cohorts {
				voters, standbys := Ideal(standard, c.Arc.Arc, members)
				require.True(t, slices.Equal(voters, c.Voters) && slices.Equal(standbys, c.Standbys))
				require.Len(t, voters, min(count, 19))
				require.GreaterOrEqual(t, countPublic(voters), min(keptSeats(len(voters)), countPublic(members)))
				if count >= 32 && i > 0 {
					require.NotEqual(t, nearestFirst(c.Arc.Arc, cohorts[i-1].Voters), c.Voters)
				}
			}
		}
	}
	require.EqualValues(t, 2, Depth(32, standard))
	require.EqualValues(t, 12, Depth(40_000, standard))
}

func TestFoundFillsVotesThatNobodyOffersFor(t *testing.T) {
	founders := someFounders(40, 1)
	for i := range founders {
		founders[i].Reach = 0.1
	}
	cohorts, err := Found(standard, founders, 1, 0)
	require.NoError(t, err)
	require.Len(t, cohorts[0].Voters, 19)
	require.Empty(t, cohorts[0].Standbys)
}

func TestFoundRefusesBadFounders(t *testing.T) {
	founders := someFounders(5, 1)
	_, err := Found(standard, append(founders, founders[4]), 0, 0)
	require.ErrorContains(t, err, "each listed once")
	_, err = Found(standard, []wire.Founder{{}}, 0, 0)
	require.ErrorContains(t, err, "accepts connections")
}

func BenchmarkFound40000(b *testing.B) {
	founders := someFounders(40_000, 2)
	for b.Loop() {
		_, err := Found(standard, founders, 12, 0)
		require.NoError(b, err)
	}
}
