package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

func TestADeviceWithAnOutlineLearnsWhichPeersAreRevoked(t *testing.T) {
	if openbug.Fails(t, "E12") {
		return
	}
	trust := grownTrust(t)
	device := deviceOf(t, trust)
	require.NoError(t, device.AdoptAll(trust.Since(0)))
	require.True(t, device.Revoked(trust.Charter().Revoked[0]))
}
