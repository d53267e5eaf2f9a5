package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func quiet(int, int) {}

func load(t *testing.T, m *wholetest.Memory, text string, overwrite bool) (Imported, error) {
	return Import{Client: m, Overwrite: overwrite, Progress: quiet}.Run(t.Context(), strings.NewReader(text))
}

func filled(t *testing.T, text string) *wholetest.Memory {
	m := &wholetest.Memory{}
	_, err := load(t, m, text, false)
	require.NoError(t, err)
	return m
}

func dump(t *testing.T, m *wholetest.Memory, spool string, live bool) (string, error) {
	if spool == "" {
		spool = filepath.Join(t.TempDir(), "spool")
	}
	file, err := os.OpenFile(spool, os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close()
	var out strings.Builder
	_, err = Export{Client: m, App: &ringcohort.App{}, Spool: file, Live: live, Progress: quiet}.Run(t.Context(), &out)
	return out.String(), err
}

func assertHolds(t *testing.T, m *wholetest.Memory, want string) {
	t.Helper()
	got, err := dump(t, m, "", false)
	require.NoError(t, err)
	assert.Equal(t, want, plain(got))
}

// plain takes an export's checksums off.
func plain(export string) string {
	return regexp.MustCompile(`(?m)[ \t]+$`).ReplaceAllString(export, "")
}

var sample = `{"key":"a","number":-9223372036854775808}
{"key":"b","value":""}
{"key":"c","value_base64":"/wA="}
{"key":"d","items":[` + strings.Repeat(`{"value":"é"},`, 420) + `{"value_base64":"/w=="}]}
{"key":"e","items":[]}
{"key_base64":"/w==","value":"not text"}
`

func accounts(n int) (text string) {
	for i := range n {
		text += fmt.Sprintf(`{"key":"account/%04d","number":100}`+"\n", i)
	}
	return text
}

func TestRoundTripOfAFileSavedOnWindows(t *testing.T) {
	assertHolds(t, filled(t, "\ufeff"+strings.ReplaceAll(sample, "\n", "\r\n \r\n")), sample)
}

func TestABadLineIsNamedAndNothingIsWritten(t *testing.T) {
	for _, line := range []string{
		`{"key":"x"`, `{"key":"x"}`, `{"key":"a","value":"again"}`, `{"key":"x","number":1.5}`, `{"value":"x"}`,
		`{"key":"x","value":"x","number":1}`, `{"key":"x","items":[{}]}`, `{"key":"x","value":"` + "\xe9" + `"}`,
	} {
		m := &wholetest.Memory{}
		_, err := load(t, m, sample+"\n"+line, false)
		assert.ErrorContains(t, err, "line 8: ", line)
		assertHolds(t, m, "")
	}
}

func TestImportOverwritesOnlyWhenAsked(t *testing.T) {
	before := `{"key":"a","value":"mine"}` + "\n" + `{"key":"d","items":[{"value":"é"}]}` + "\n"
	m := filled(t, before)
	report, err := load(t, m, sample, false)
	require.NoError(t, err)
	assert.Equal(t, Imported{Written: 4, Kept: []string{"a", "d"}, OthersKnown: true}, report)
	report, err = load(t, m, before, false)
	require.NoError(t, err)
	assert.Equal(t, Imported{Unchanged: 2, Others: []string{"b", "c", "e", "\xff"}, OthersKnown: true}, report)
	_, err = load(t, m, sample, true)
	require.NoError(t, err)
	assertHolds(t, m, sample)
}

// allow lets the next n transactions through, and counts all that come.
func allow(m *wholetest.Memory, n int64) *atomic.Int64 {
	var count atomic.Int64
	m.Before = func(ringcohort.Txn) error {
		if count.Add(1) > n {
			return errors.New("cut off")
		}
		return nil
	}
	return &count
}

func TestImportResumesFromAnyPoint(t *testing.T) {
	for n := range int64(12) {
		m := &wholetest.Memory{}
		allow(m, n)
		_, err := load(t, m, sample, false)
		require.Error(t, err)
		m.Before = nil
		_, err = load(t, m, sample, false)
		require.NoError(t, err)
		assertHolds(t, m, sample)
	}
}

func TestExportResumesFromATornSpool(t *testing.T) {
	m, spool := filled(t, accounts(100)), filepath.Join(t.TempDir(), "spool")
	allow(m, 60)
	out, err := dump(t, m, spool, false)
	require.Error(t, err)
	assert.Empty(t, out)
	info, err := os.Stat(spool)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(spool, info.Size()-5))
	reads := allow(m, 1000)
	out, err = dump(t, m, spool, false)
	require.NoError(t, err)
	assert.Equal(t, accounts(100), plain(out))
	assert.EqualValues(t, 41, reads.Load())
}

// churn runs transfers among the first busy accounts before every transaction of an export.
func churn(m *wholetest.Memory, busy int) {
	m.Before = func(ringcohort.Txn) (err error) {
		for i := 0; i < 20 && err == nil; i++ {
			amount := rand.Int64N(1e9)
			_, err = m.Apply(ringcohort.Txn{Ops: []ringcohort.Op{
				{Kind: ringcohort.OpAdd, Key: fmt.Sprintf("account/%04d", rand.N(busy)), Amount: amount},
				{Kind: ringcohort.OpAdd, Key: fmt.Sprintf("account/%04d", rand.N(busy)), Amount: -amount},
			}})
		}
		return err
	}
}

func money(t *testing.T, export string) (sum int64) {
	_, err := eachRecord(t.Context(), strings.NewReader(export), func(e *entry) error {
		sum += e.want.Number
		return nil
	})
	require.NoError(t, err)
	return sum
}

func TestExportUnderTransfersConservesMoney(t *testing.T) {
	m := filled(t, accounts(500))
	churn(m, 100)
	out, err := dump(t, m, "", false)
	require.NoError(t, err)
	assert.EqualValues(t, 50000, money(t, out))

	out, err = dump(t, m, "", true)
	require.NoError(t, err)
	assert.NotEqualValues(t, 50000, money(t, out), "the load is too light to catch a torn export")
}

func TestExportRefusesWhenItFindsNoInstant(t *testing.T) {
	m := filled(t, accounts(500))
	churn(m, 500)
	out, err := dump(t, m, "", false)
	assert.ErrorIs(t, err, ringcohort.ErrUnavailable)
	assert.Empty(t, out)
}
