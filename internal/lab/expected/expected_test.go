package expected

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
)

type spy struct {
	name         string
	logs, errors []string
}

func (*spy) Helper()                         {}
func (s *spy) Name() string                  { return s.name }
func (s *spy) Logf(text string, args ...any) { s.logs = append(s.logs, fmt.Sprintf(text, args...)) }
func (s *spy) Errorf(text string, args ...any) {
	s.errors = append(s.errors, fmt.Sprintf(text, args...))
}

func TestOnlyTheListedGoalOfTheListedTestIsExcused(t *testing.T) {
	real := List
	defer func() { List = real }()
	var err error
	List, err = parse("TestA/* settles seats late\nTestA/1 wait links slow")
	require.NoError(t, err)
	verdict := func(name string, status check.Status) *check.Verdict {
		return &check.Verdict{Promises: []check.Promise{{Name: name, Status: status}}}
	}
	for i, c := range []struct {
		test         string
		run          func(T)
		logs, errors int
	}{
		{"TestA/1", func(t T) { Promises(t, verdict("settles", check.Broken)) }, 1, 0},
		{"TestB/1", func(t T) { Promises(t, verdict("settles", check.Broken)) }, 0, 1},
		{"TestA/1", func(t T) { Promises(t, verdict("no_bouncing", check.Broken)) }, 0, 1},
		{"TestA/1", func(t T) { Promises(t, verdict("linearizable", check.Undecided)) }, 0, 1},
		{"TestA/1", func(t T) { Promises(t, verdict("linearizable", check.Unchecked)) }, 0, 0},
		{"TestA/1", func(t T) { Promises(t, verdict("linearizable", check.Unchecked), "linearizable") }, 0, 1},
		{"TestA/1", func(t T) { Promises(t, verdict("linearizable", check.Held), "linearisable") }, 0, 1},
		{"TestA/1", func(t T) { AtMost(t, Wait, 2, 1) }, 1, 0},
		{"TestA/2", func(t T) { AtMost(t, Wait, 2, 1) }, 0, 1},
		{"TestA/2", func(t T) { AtMost(t, Wait, 1, 1); AtLeast(t, Answered, 1, 1) }, 0, 0},
		{"TestA/1", func(t T) { AtLeast(t, Answered, 1, 2); AtMost(t, Cost, math.NaN(), 1) }, 0, 2},
	} {
		s := &spy{name: c.test}
		c.run(s)
		require.Equal(t, []int{c.logs, c.errors}, []int{len(s.logs), len(s.errors)}, "case %d", i)
	}
}

func TestTheListCannotExcuseAWrongAnswerOrALostWrite(t *testing.T) {
	for _, promise := range []string{
		"linearizable", "saved_writes", "valid_receipts", "whole_transactions", "strictly_serializable", "applied_once", "money_conserved",
		"unavailable_not_applied", "no_minority_answers", "no_stuck_keys", "one_lineage", "no_false_blame", "no_crashes", "*",
	} {
		_, err := parse("TestA " + promise + " seats why")
		require.ErrorContains(t, err, "cannot be excused")
	}
	for _, line := range []string{"TestA settles seats", "TestA settles later why", "TestA[ settles seats why"} {
		_, err := parse(line)
		require.Error(t, err, line)
	}
}

func TestEveryListedTestExists(t *testing.T) {
	var source strings.Builder
	require.NoError(t, filepath.WalkDir("../../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		source.Write(text)
		return err
	}))
	for _, failure := range List {
		test, _, _ := strings.Cut(failure.Test, "/")
		require.True(t, strings.Contains(source.String(), "\nfunc "+test+"("), "there is no %s", test)
	}
}
