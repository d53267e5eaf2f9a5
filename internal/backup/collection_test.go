package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

func TestACollectionComesBackAsOne(t *testing.T) {
	var entries []string
	for i := range 1100 {
		entries = append(entries, fmt.Sprintf(`{"value":"%d"}`, i))
	}
	file := `{"key":"empty","kind":"collection","items":[]}
{"key":"long","kind":"collection","items":[` + strings.Join(entries, ",") + `]}
{"key":"short","kind":"collection","items":[{"value":"a"}],"expires_at":"2200-01-01T00:00:00Z"}
`
	client := importedRing(t, file)
	require.Equal(t, file, exportRing(t, client))
	run := func(file string) (Imported, error) {
		return Import{Client: client, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	}
	report, err := run(strings.Replace(file, `"kind":"collection",`, "", 1))
	require.NoError(t, err)
	require.Equal(t, []any{2, []string{"empty"}}, []any{report.Unchanged, report.Kept})
	for _, rest := range []string{`"set","items":[]`, `"collection","value":"v"`} {
		_, err = run(`{"key":"k","kind":` + rest + "}\n")
		require.ErrorIs(t, err, ringcohort.ErrInvalid)
	}
}
