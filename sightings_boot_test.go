package ringcohort

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Another machine's uptime says nothing of the time that has passed, so its times could hide a sleep.
func TestTimesFromAnotherMachineAreNotUsed(t *testing.T) {
	m := &memory{path: filepath.Join(t.TempDir(), "seen")}
	saved := m.sightings()
	saved.Arcs = map[string]client.Sighting{ring.Arc{}.String(): {Time: 1, Clock: 1}}
	require.NoError(t, jsonfile.Write(m.path+sightingsSuffix, saved, jsonfile.Public))
	require.Equal(t, saved, m.sightings())

	saved.Boot = "another"
	require.NoError(t, jsonfile.Write(m.path+sightingsSuffix, saved, jsonfile.Public))
	require.Empty(t, m.sightings().Arcs)
}
