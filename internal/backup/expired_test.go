package backup

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

const expiring = `{"key":"counter","number":1,"expires_at":"2200-01-01T00:00:00.001Z"}
{"key":"list","items":[{"value":"a"}],"expires_at":"2200-01-01T00:00:00Z"}
{"key":"value","value":"v","expires_at":"2200-01-01T00:00:00Z"}
`

// timeless is a ring whose time an import cannot learn, as if the importer's clock were slow.
type timeless struct{ *ringcohort.Client }

func (timeless) NewRequestID(context.Context) (string, error) { return "", ringcohort.ErrUnavailable }

func TestABackupKeepsExpiriesAndBringsNoKeyBack(t *testing.T) {
	client := importedRing(t, expiring)
	const past = `"expires_at":"2001-01-01T00:00:00Z"}` + "\n"
	file := expiring + `{"key":"old","value":"v",` + past +
		`{"key":"old list","items":[` + strings.Repeat(`{"value":"a"},`, batchItems) + `{"value":"z"}],` + past
	for skipped, via := range map[int]Client{2: client, 1: timeless{client}} {
		report, err := Import{Client: via, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		require.NoError(t, err)
		require.Equal(t, []int{3, skipped}, []int{report.Unchanged, report.Expired})
		require.Equal(t, expiring, exportRing(t, client))
	}

	_, err := client.Persist(t.Context(), "value")
	require.NoError(t, err)
	_, err = Import{Client: client, Overwrite: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	require.NoError(t, err)
	require.Equal(t, expiring, exportRing(t, client))

	for _, date := range []string{`"tomorrow"`, `5`, `"0001-01-01T00:00:00Z"`} {
		_, err = Import{Client: client, Progress: quiet}.Run(t.Context(), strings.NewReader(`{"key":"k","value":"v","expires_at":`+date+"}\n"))
		require.ErrorIs(t, err, ringcohort.ErrInvalid, date)
	}
}
