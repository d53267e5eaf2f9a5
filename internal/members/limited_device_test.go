package members_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

func TestALimitedDevicesWriteOutsideItsGroupsIsDenied(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	file, err := c.owner.File.Device(sim.Scheme, []string{"board"}, false, time.Time{})
	require.NoError(t, err)
	device := c.Connect(&file, sim.HostConfig{})
	c.must(device.Do(put("{board}note", "milk")))
	_, err = device.Do(put("{diary}monday", "rain"))
	require.ErrorIs(t, err, errDenied)
	_, err = device.Do(put("{board}note", "tea"), put("{diary}monday", "rain"))
	require.ErrorIs(t, err, errDenied)
}
