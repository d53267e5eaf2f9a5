package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestAnExportThatIsCutAnywhereReplacesNothing(t *testing.T) {
	ring := &wholetest.Memory{}
	_, err := Import{Client: ring, Progress: quiet}.Run(t.Context(), strings.NewReader(strings.TrimSpace(accounts(3))))
	require.NoError(t, err, "a file that was written by hand needs no last newline")
	var out strings.Builder
	require.NoError(t, writeChecked(&out, func(visit func([]byte)) error {
		for line := range strings.Lines(accounts(3)) {
			visit([]byte(strings.TrimSpace(line)))
		}
		return nil
	}))
	file := out.String()
	for length := range strings.LastIndex(file, "}") { // after that, the first checksum shows that no key is missing
		cut := file[:length]
		_, err := Import{Client: ring, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(cut))
		require.ErrorIs(t, err, ringcohort.ErrInvalid, "%q", cut)
		if length > 0 {
			_, err = Import{Client: ring, Progress: quiet}.Run(t.Context(), strings.NewReader(cut))
			require.ErrorIs(t, err, ringcohort.ErrInvalid, "%q", cut)
		}
	}
}
