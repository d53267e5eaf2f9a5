package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// One that passed for whole would be renamed over the last whole export.
func TestAPartialExportThatAnEditorHasSavedIsStillNotWhole(t *testing.T) {
	const heading, key = `{"partial":{"group":"g"}}` + "\n", `{"key":"{g}k","value":"v"}` + "\n"
	for _, file := range []string{heading + key, "\ufeff" + heading + key, "\n" + heading + key, key + heading, "", "\n"} {
		assert.False(t, IsWhole(strings.NewReader(file)), "%q", file)
	}
	assert.True(t, IsWhole(strings.NewReader(key)))
}
