package backup

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// heldUp is a client whose writes stay on their way until they are let go.
type heldUp struct {
	Client
	mu     sync.Mutex
	writes []ringcohort.Txn
}

func (h *heldUp) Do(ctx context.Context, sent ringcohort.Txn) (ringcohort.Reply, error) {
	if !sent.Writes() {
		return h.Client.Do(ctx, sent)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.writes = append(h.writes, sent)
	return ringcohort.Reply{}, errors.New("interrupted")
}

func (h *heldUp) letGo(ctx context.Context) {
	for _, sent := range h.writes {
		_, _ = h.Client.Do(ctx, sent)
	}
}

func interruptedImport(t *testing.T, client Client, file string) *heldUp {
	held := &heldUp{Client: client}
	_, err := Import{Client: held, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	require.ErrorContains(t, err, "interrupted")
	return held
}

var longList = `{"key":"k","items":[` + strings.Repeat(`{"value":"x"},`, 149) + `{"value":"x"}]}` + "\n"

func TestAnInterruptedImportsLateWritesUndoNothingAfterItsRerun(t *testing.T) {
	const old, value, other = `{"key":"k","value":"old"}` + "\n", `{"key":"k","value":"backup"}` + "\n", `{"key":"other","value":"old"}` + "\n"
	for name, c := range map[string]struct {
		before, file string
		then         ringcohort.Op
	}{
		"a list":        {old, longList, ringcohort.Op{Kind: ringcohort.OpAppend, Key: "k", Value: []byte("new")}},
		"a value":       {old, value, ringcohort.Op{Kind: ringcohort.OpPut, Key: "k", Value: []byte("new")}},
		"a new key":     {"", value, ringcohort.Op{Kind: ringcohort.OpDelete, Key: "k"}},
		"a deleted key": {value + other, value, ringcohort.Op{Kind: ringcohort.OpPut, Key: "other", Value: []byte("new")}},
	} {
		t.Run(name, func(t *testing.T) {
			client := importedRing(t, c.before)
			held := interruptedImport(t, client, c.file)
			_, err := Import{Client: client, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(c.file))
			require.NoError(t, err)
			_, err = whole.One(t.Context(), client, c.then)
			require.NoError(t, err)
			want := exportRing(t, client)
			held.letGo(t.Context())
			assert.Equal(t, want, exportRing(t, client))
		})
	}
}

func TestARerunCarriesOnWhenALateWriteLandsInIt(t *testing.T) {
	for name, before := range map[string]string{"new": "", "overwritten": `{"key":"k","value":"old"}` + "\n", "deleted": `{"key":"other","value":"old"}` + "\n"} {
		t.Run(name, func(t *testing.T) {
			m := filled(t, before)
			held := interruptedImport(t, m, longList)
			m.Before = func(sent ringcohort.Txn) error {
				if sent.Writes() {
					m.Before = nil
					for _, late := range held.writes {
						_, _ = m.Apply(late)
					}
				}
				return nil
			}
			_, err := Import{Client: m, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(longList))
			require.NoError(t, err)
			assertHolds(t, m, longList)
		})
	}
}

func TestAnImportNamesAKeyThatNeverHoldsStill(t *testing.T) {
	m := &wholetest.Memory{}
	m.Before = func(ringcohort.Txn) error {
		_, err := m.Apply(ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpAdd, Key: "k", Amount: 1}}})
		return err
	}
	_, err := load(t, m, longList, true)
	require.ErrorIs(t, err, ringcohort.ErrUnavailable)
	require.ErrorContains(t, err, `"k" kept changing`)
}

// markless is a ring on which no mark holds, as beside an app that deletes fast.
type markless struct {
	*wholetest.Memory
	refusals int
}

func (m *markless) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if len(t.Checks) > 0 && t.Checks[0].AbsentSince != nil {
		m.refusals++
		return ringcohort.Reply{}, ringcohort.ErrCheckFailed
	}
	return m.Memory.Do(ctx, t)
}

// A write that checked only for absence could land after a rerun, and after the app had deleted the key.
func TestAnImportMakesNoKeyWithoutAMark(t *testing.T) {
	m := &markless{Memory: &wholetest.Memory{}}
	_, err := Import{Client: m, Progress: quiet}.Run(t.Context(), strings.NewReader(longList))
	require.ErrorIs(t, err, ringcohort.ErrUnavailable)
	assertHolds(t, m.Memory, "")
	assert.GreaterOrEqual(t, m.refusals, stillTries)
}

// Unavailable says that nothing changed.
func TestAnImportThatStopsHalfwayIsNotCalledUnavailable(t *testing.T) {
	for writes, want := range []error{ringcohort.ErrUnavailable, ringcohort.ErrOutcomeUnknown} {
		m := &wholetest.Memory{}
		ctx, stop := context.WithCancel(t.Context())
		m.Before = func(sent ringcohort.Txn) error {
			if !sent.Writes() {
				return nil
			}
			if writes--; writes >= 0 {
				return nil
			}
			stop()
			return &ringcohort.Error{Code: "unavailable", RequestID: "drawn"}
		}
		_, err := Import{Client: m, Progress: quiet}.Run(ctx, strings.NewReader(longList))
		stop()
		problem := txnjson.ProblemOf(err)
		assert.Equal(t, txnjson.ProblemOf(want).Exit, problem.Exit)
		assert.NotContains(t, problem.Detail, "request id")
	}
}
