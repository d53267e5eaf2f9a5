// Package expected is the one list of goals that the product is known to miss, failures.txt.
//
//	expected.Promises(t, verdict, "settles")
//	expected.AtMost(t, expected.Wait, p99, 450*time.Millisecond)
//
// A listed test still runs, with its limits unchanged, and logs its miss. Any other miss fails.
// The list can name only what costs time or bytes, so it never excuses a wrong answer or a lost write.
package expected

import (
	"cmp"
	_ "embed"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/lab/check"
)

// Measure is a kind of figure that a test holds to a limit.
type Measure string

// The measures.
const (
	// Wait is how long something took.
	Wait Measure = "wait"
	// Answered is how many requests got an answer, or what share.
	Answered Measure = "answered"
	// Cost is bytes, messages or changes.
	Cost Measure = "cost"
)

// excusable leaves out no_stuck_keys, since a key that cannot be read back may hide a lost write.
var excusable = []string{string(Wait), string(Answered), string(Cost), "settles", "cohort_changes", "no_bouncing", "refusals_on_time"}

// works are the kinds of work that can mend a failure.
var works = []string{"seats", "copies", "links", "waits", "overload", "devices"}

// Failure is one line of the list.
type Failure struct {
	// Test is a pattern for the full names of tests, and Goal a promise or a Measure.
	Test, Goal string
	Work, Why  string
}

//go:embed failures.txt
var text string

// List is the expected failures.
var List = func() []Failure {
	list, err := parse(text)
	if err != nil {
		panic(err)
	}
	return list
}()

func parse(text string) (list []Failure, err error) {
	for number, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		if err := validate(fields); err != nil {
			return nil, fmt.Errorf("failures.txt:%d: %w", number+1, err)
		}
		list = append(list, Failure{Test: fields[0], Goal: fields[1], Work: fields[2], Why: strings.Join(fields[3:], " ")})
	}
	return list, nil
}

func validate(fields []string) error {
	switch {
	case len(fields) < 4:
		return fmt.Errorf("want a test, a goal, a kind of work and what goes wrong, not %q", fields)
	case !slices.Contains(excusable, fields[1]):
		return fmt.Errorf("%s cannot be excused, only %v", fields[1], excusable)
	case !slices.Contains(works, fields[2]):
		return fmt.Errorf("%s is not one of %v", fields[2], works)
	}
	_, err := path.Match(fields[0], "")
	return err
}

// T is the part of testing.TB that is used.
type T interface {
	Helper()
	Name() string
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Promises requires that a run kept every promise, and put the named ones to the test.
func Promises(t T, verdict *check.Verdict, exercised ...string) {
	t.Helper()
	for _, name := range exercised {
		if !slices.ContainsFunc(verdict.Promises, func(p check.Promise) bool { return p.Name == name }) {
			t.Errorf("%s is not a promise", name)
		}
	}
	for _, p := range verdict.Promises {
		p.Exercised = p.Exercised || slices.Contains(exercised, p.Name)
		if p.Failed() {
			missed(t, p.Name, fmt.Sprintf("%s is %s: %q", p.Name, p.Status, p.Examples))
		}
	}
}

// AtMost requires a figure to be no more than its limit.
func AtMost[N cmp.Ordered](t T, measure Measure, got, limit N) {
	t.Helper()
	if met := got <= limit; !met { // so that NaN misses
		missed(t, string(measure), fmt.Sprintf("%s is %v, and may be at most %v", measure, got, limit))
	}
}

// AtLeast requires a figure to be no less than its limit.
func AtLeast[N cmp.Ordered](t T, measure Measure, got, limit N) {
	t.Helper()
	if met := got >= limit; !met {
		missed(t, string(measure), fmt.Sprintf("%s is %v, and must be at least %v", measure, got, limit))
	}
}

func missed(t T, goal, how string) {
	t.Helper()
	for _, failure := range List {
		if named, _ := path.Match(failure.Test, t.Name()); named && failure.Goal == goal { // parse checked the pattern
			t.Logf("expected failure, for work on %s: %s", failure.Work, how)
			return
		}
	}
	t.Errorf("%s", how)
}
