package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func apply(t *testing.T, m *wholetest.Memory, ops ...ringcohort.Op) {
	_, err := m.Apply(ringcohort.Txn{Ops: ops})
	assert.NoError(t, err)
}

func add(key string, amount int64) ringcohort.Op {
	return ringcohort.Op{Kind: ringcohort.OpAdd, Key: key, Amount: amount}
}

func TestAnExportNeverHidesHalfOfATransactionInAShortLivedKey(t *testing.T) {
	for _, payments := range []int{3, 1000} {
		m := filled(t, accounts(2))
		inFlight, left := false, payments
		m.Before = func(ringcohort.Txn) error {
			if len(m.Keys()) == 2 && left > 0 {
				apply(t, m, add("account/0000", -1), add("escrow", 1))
				inFlight, left = true, left-1
			}
			return nil
		}
		m.BeforeScan = func() {
			if inFlight {
				apply(t, m, ringcohort.Op{Kind: ringcohort.OpDelete, Key: "escrow"}, add("account/0001", 1))
				inFlight = false
			}
		}
		out, err := dump(t, m, "", false)
		if payments > maxRounds {
			require.ErrorIs(t, err, ringcohort.ErrUnavailable)
			continue
		}
		require.NoError(t, err)
		require.EqualValues(t, 200, money(t, out))
	}
}

func TestALongListThatChangesWhileItIsReadIsOfTheInstantOrRefused(t *testing.T) {
	list := `{"key":"list","items":[` + strings.Repeat(`{"value":"x"},`, 399) + `{"value":"x"}]}` + "\n" + `{"key":"n","number":400}`
	for _, removing := range []bool{false, true} {
		m := filled(t, list)
		m.Before = func(ringcohort.Txn) error {
			apply(t, m, ringcohort.Op{Kind: ringcohort.OpAppend, Key: "list", Value: []byte("x")}, add("n", 1))
			if items := m.Keys()["list"].Items; removing {
				apply(t, m, ringcohort.Op{Kind: ringcohort.OpRemove, Key: "list", Item: items[len(items)-9].ID}, add("n", -1))
			}
			return nil
		}
		out, err := dump(t, m, "", false)
		if removing {
			require.ErrorIs(t, err, ringcohort.ErrUnavailable)
			continue
		}
		require.NoError(t, err)
		require.EqualValues(t, money(t, out), strings.Count(out, `"x"`))
	}
}

func TestALiveExportHoldsEachListAsItOnceWas(t *testing.T) {
	list := `{"key":"list","items":[{"value":"first"},` + strings.Repeat(`{"value":"x"},`, 200) + `{"value":"last"}]}` + "\n"
	for _, rewrites := range []int{2, 1000} {
		m := filled(t, list)
		left := rewrites
		m.Before = func(ringcohort.Txn) error {
			if left--; left >= 0 {
				ops := []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "list"}}
				for _, item := range m.Keys()["list"].Items {
					ops = append(ops, ringcohort.Op{Kind: ringcohort.OpAppend, Key: "list", Value: item.Value})
				}
				apply(t, m, ops...)
			}
			return nil
		}
		out, err := dump(t, m, "", true)
		if left > 0 {
			require.ErrorIs(t, err, ringcohort.ErrUnavailable)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, list, plain(out))
	}
}

func TestADamagedExportIsRefused(t *testing.T) {
	export, err := dump(t, filled(t, accounts(5)), "", false)
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(export))
	damaged := []string{strings.Replace(export, "100", "700", 1), export + `{"key":"more","number":1}`}
	for i := range lines {
		damaged = append(damaged, strings.Join(slices.Delete(slices.Clone(lines), i, i+1), ""))
		if i > 0 {
			damaged = append(damaged, strings.Join(lines[:i], ""), strings.Join(lines[i:], ""))
		}
	}
	for _, text := range damaged {
		m := &wholetest.Memory{}
		_, err := load(t, m, text, false)
		require.ErrorContains(t, err, "fails its checksum", text)
		require.Empty(t, m.Keys())
		_, err = Import{Client: m, Edited: true, Progress: quiet}.Run(t.Context(), strings.NewReader(text))
		require.NoError(t, err)
	}
}

func TestAnExportIsStillPlainJSONLinesAndSurvivesWindows(t *testing.T) {
	export, err := dump(t, filled(t, accounts(3)), "", false)
	require.NoError(t, err)
	for line := range strings.Lines(export) {
		strict := json.NewDecoder(strings.NewReader(line))
		strict.DisallowUnknownFields()
		require.NoError(t, strict.Decode(new(struct {
			Key    string
			Number int
		})))
	}
	windows := "\ufeff" + strings.ReplaceAll(export, "\n", "\r\n") + "\r\n"
	var wide bytes.Buffer
	for _, unit := range utf16.Encode([]rune(windows)) {
		wide.Write([]byte{byte(unit), byte(unit >> 8)})
	}
	for _, text := range []string{export, strings.TrimSpace(export), windows, wide.String()} {
		report, err := load(t, &wholetest.Memory{}, text, false)
		require.NoError(t, err)
		require.True(t, report.Checked)
		require.Equal(t, 3, report.Written)
	}
}

func TestARestoreGivesTheBackupOrSaysWhatElseRemains(t *testing.T) {
	m := filled(t, accounts(3))
	apply(t, m, add("account/0000", -60), add("newer", 60))
	report, err := load(t, m, accounts(3), true)
	require.NoError(t, err)
	require.Equal(t, []string{"newer"}, report.Others)

	replace := Import{Client: m, Replace: true, Progress: quiet}
	_, err = replace.Run(t.Context(), strings.NewReader("\n"))
	require.ErrorContains(t, err, "the file is empty")
	apply(t, m, add("account/0001", 5))
	report, err = replace.Run(t.Context(), strings.NewReader(accounts(3)))
	require.NoError(t, err)
	require.Equal(t, Imported{Written: 1, Unchanged: 2, Deleted: 1, OthersKnown: true}, report)
	assertHolds(t, m, accounts(3))
}

func TestASpoolIsSealedAndAnUnsealedOneIsEmptied(t *testing.T) {
	spool := filepath.Join(t.TempDir(), "spool")
	zeros := "unfinished ringcohort export 1 of " + strings.Repeat("0", 32) + " in " + strings.Repeat("0", 64) + "\n"
	require.NoError(t, os.WriteFile(spool, []byte(zeros+strings.Repeat(`7 {"key":"account/old","number":1}`+"\n", 1000)), 0o600))
	m := filled(t, accounts(100))
	allow(m, 60)
	_, err := dump(t, m, spool, false)
	require.Error(t, err)
	left, err := os.ReadFile(spool)
	require.NoError(t, err)
	require.Greater(t, len(left), 60*len(accounts(1)))
	require.NotContains(t, string(left), "account")
}
