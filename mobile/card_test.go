package mobile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

// The command line takes the same card.
func TestAcceptTakesACardWithAByteOrderMark(t *testing.T) {
	ring, home := peertest.Start(t, peertest.Config{}), t.TempDir()
	require.NoError(t, mobile.Accept(home, "\ufeff"+cardFor(t, ring, home)))
}
