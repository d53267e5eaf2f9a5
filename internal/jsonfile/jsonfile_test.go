package jsonfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

type sample struct{ N int }

func TestAFileIsReadWholeOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.json")
	for text, why := range map[string]string{
		"\ufeff{\"N\": 1}\r\n\r\n": "",
		`{"N": 1} {"N": 2}`:        "more follows",
		`{"N": 1}, "M": 2}`:        "more follows",
		`{"M": 1}`:                 "unknown field",
		"\n":                       "it is empty",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), Secret))
		got, err := Read[sample](path)
		if why != "" {
			require.ErrorContains(t, err, why, text)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, 1, got.N)
	}
}
