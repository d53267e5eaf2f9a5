package mobile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

// The command line takes the same card.
func TestBugF15AcceptTakesACardWithAByteOrderMark(t *testing.T) {
	if openbug.MayFail(t, "F15") {
		return
	}
	ring, home := peertest.Start(t, peertest.Config{}), t.TempDir()
	require.NoError(t, mobile.Accept(home, "\ufeff"+bugFCard(t, ring, home)))
}
