package formats

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestTheFirstReleasesCharterCanStillBeSignedAndFounded(t *testing.T) {
	w, _ := unpack(t, filepath.Join("testdata", "v1.zip"))
	founding, err := jsonfile.Read[wire.Founding](filepath.Join(w.dir, steward.StewardDir, steward.CharterFile))
	require.NoError(t, err)
	require.NoError(t, steward.CheckFounding(founding))
	founding.Charter.Endorsements = nil
	require.NoError(t, steward.CheckFounding(founding), "while it is still going round the stewards")
}
