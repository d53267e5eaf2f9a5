package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestLeavingItsSeatEmptyDoesNotMakeABlankVoterWhole(t *testing.T) {
	w := restarted(t, wire.Safety{Blank: true})
	config := w.config(w.Cohort.Cohort)
	config.Halted = true
	w.Voter = safety.Open(config)
	w.hear(3, nil)
	w.recover(nil)
	require.True(t, w.Promises().Blank)
}
