package check

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// The history is the hottest account's first 13 s, from a real run of target-storm on an overloaded machine.
func TestAnOrderIsFoundForTheHottestAccountOfAnOverloadedRun(t *testing.T) {
	t.Parallel()
	r, err := record.Load("testdata/undecided-hot.gob.gz")
	require.NoError(t, err)
	h := newHistory(r.Scenario, pointersTo(r.Keys), pointersTo(r.Ops))
	require.True(t, h.ordersAlone(h.byKey[record.Key{Data: 1}], 1))
}

// The history is a hot account's first minute, from a simulated ring whose peers were paused half of the time. Hundreds of
// adds are open at once, and some balances are only a few versions apart.
func TestASweepLeavesFewAddsBetweenCloseVersions(t *testing.T) {
	t.Parallel()
	r, err := record.Load("testdata/undecided-close-versions.gob.gz")
	require.NoError(t, err)
	h := newHistory(r.Scenario, pointersTo(r.Keys), pointersTo(r.Ops))
	require.True(t, h.ordersAlone(h.byKey[record.Key{}], 0))
}

// Each of 4,000 requests overlaps 300 others.
func TestABusyAccountIsDecidedEitherWay(t *testing.T) {
	t.Parallel()
	for want, lost := range map[Status]int64{Held: 0, Broken: 5000} {
		s, p := newStory(t), Promise{}
		if bank(s, rand.New(rand.NewPCG(1, 0)), 3, 4000, 300, 500); lost > 0 {
			s.do(20, 21, add(ada, lost))
		}
		checkLinearizable(historyOf(s), &p)
		p.conclude()
		require.Equal(t, want, p.Status, "%q", p.Examples)
	}
}

// A search cannot rule out every order of so many requests, so it alone would leave these undecided.
func TestABusyAccountThatIsSaidNotToExistIsBroken(t *testing.T) {
	t.Parallel()
	for name, wrong := range map[string]action{"an add": {Step: add(ada, 1).Step}, "a read": got(ada, 0, 0)} {
		s, p := newStory(t), Promise{}
		bank(s, rand.New(rand.NewPCG(1, 0)), 3, 4000, 300, 500)
		s.do(20, 21, wrong)
		checkLinearizable(historyOf(s), &p)
		p.conclude()
		require.Equal(t, Broken, p.Status, "%s: %q", name, p.Examples)
	}
}
