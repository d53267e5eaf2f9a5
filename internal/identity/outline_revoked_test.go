package identity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeviceWithAnOutlineLearnsWhichPeersAreRevoked(t *testing.T) {
	trust := grownTrust(t)
	device := deviceOf(t, trust)
	require.NoError(t, device.AdoptAll(trust.Since(0)))
	require.True(t, device.Revoked(trust.Charter().Revoked[0]))
}

func TestNoOtherCheckpointTakesAnOutlinesPlace(t *testing.T) {
	trust := grownTrust(t)
	device, forged := deviceOf(t, trust), trust.Since(0)[len(trust.Since(0))-1]
	forged.Charter.Revoked = forged.Charter.Revoked[:1]
	_ = device.Adopt(&forged)
	require.False(t, device.Revoked(forged.Charter.Revoked[0]))
}
