package simrun_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// These seeds broke a promise in a sweep. Any change to the protocol plays a seed differently, so a pass alone shows no fix.

func TestEveryAppIsServedByASoundArcThroughAWideCut(t *testing.T) {
	t.Parallel()
	replay(t, "audit-healing", 430024)
}

func TestANewClientWhoseClockIsFarBehindCanWriteAcrossArcs(t *testing.T) {
	t.Parallel()
	replay(t, "audit-clocks", 430039)
}

func TestAWipedVoterIsNotSeatedAgainLateAmongSwingingBudgets(t *testing.T) {
	t.Parallel()
	replay(t, "audit-budgets", 430028)
}

func TestAnOrderIsFoundForTheTransfersOfATinyRing(t *testing.T) {
	t.Parallel()
	replay(t, "audit-tiny", 63565)
}

func replay(t *testing.T, name string, seed uint64) {
	s, err := scenario.Load("../../../scenarios/"+name+".json", scenario.Overrides{Width: scenario.Narrow, Seed: &seed})
	require.NoError(t, err)
	requirePromises(t, s)
}
