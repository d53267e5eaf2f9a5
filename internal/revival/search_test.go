package revival_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Two stewards draft from random members in turn. The liars are among those that both reach: they hide the first draft, and vote in both cohorts.
func TestNoLiarsThatARecoveryBearsCanMakeARivalServe(t *testing.T) {
	a := newArc(t)
	all, random := a.say(a.Members(), 5), rand.New(rand.NewPCG(1, 2))
	besideARival := 0
	for range 250 {
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		end, start := 10+random.IntN(17), random.IntN(17)
		first, err := revival.NewPlan(a.trust, a.Cohort, all[:end])
		require.NoError(t, err)
		if first.Weigh(a.trust, a.testify(all[:end], first.Revived.ID), nil) != nil {
			continue
		}
		second, err := revival.NewPlan(a.trust, a.Cohort, all[start:])
		require.NoError(t, err)
		shared := all[start:max(start, end)]
		liars := min(random.IntN(4), len(shared))
		testimony := slices.Concat(
			a.testify(slices.Concat(shared[:liars], all[max(start, end):]), second.Revived.ID),
			a.testify(shared[liars:], first.Revived.ID, second.Revived.ID))
		var rivals []wire.Cohort
		if liars < len(shared) {
			rivals = append(rivals, first.Revived.Cohort)
		}
		if second.Weigh(a.trust, testimony, rivals) != nil || liars > min(second.Bears, second.MayHide) || second.Revived.ID == first.Revived.ID {
			continue
		}
		besideARival++
		voters := map[wire.Key]bool{}
		for _, voter := range slices.Concat(first.Revived.Voters, second.Revived.Voters) {
			voters[voter.ID] = true
		}
		require.Less(t, len(voters)+liars, first.Revived.Quorum()+second.Revived.Quorum(), "both can have a super-majority")
	}
	require.Greater(t, besideARival, 25)
}
