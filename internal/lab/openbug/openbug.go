// Package openbug marks a test that shows a bug which is not yet fixed.
//
//	func TestAnOldDiskIsNoticed(t *testing.T) {
//		if openbug.Fails(t, "K3", "the saved write is gone") {
//			return
//		}
//		…
//	}
//
// The test still runs, in a process of its own so that a panic counts too, and its failure is logged.
// The mark names some text of that failure, so that a test whose set-up has broken does not pass for the bug.
// Every marked bug has a line in docs/known-issues.md, unless its test shows a limit that no fix can reach.
// With RINGCOHORT_OPEN_BUGS=fail the marks do nothing, and each such test fails like any other.
// That shows each open bug's failure in full; the gain was not measured. It is off so that the suite can pass. Turn it on
// to work on such a bug. Each has its entry, journal/bugs/ID-*.md.
package openbug

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

const variable, unmarked = "RINGCOHORT_OPEN_BUGS", "fail"

// T is the part of testing.T that is used.
type T interface {
	Helper()
	Name() string
	Deadline() (time.Time, bool)
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Fails marks a test that fails on every run: one that passes is an error, until its mark is removed.
// The test must return at once if the result is true, since it has then been run already.
func Fails(t T, id, failure string) (done bool) {
	t.Helper()
	return mark(t, id, failure, t.Errorf)
}

// MayFail is like Fails, for a test whose result depends on real time, and so may pass.
func MayFail(t T, id, failure string) (done bool) {
	t.Helper()
	return mark(t, id, failure, t.Logf)
}

func mark(t T, id, failure string, passed func(format string, args ...any)) (done bool) {
	t.Helper()
	if os.Getenv(variable) == unmarked {
		return false
	}
	output, err := runAlone(t)
	_, exited := errors.AsType[*exec.ExitError](err)
	switch {
	case err != nil && !exited, !bytes.Contains(output, []byte("=== RUN   "+t.Name()+"\n")):
		t.Errorf("the test of open bug %s did not run: %v\n%s", id, err, quote(output))
	case exited && !bytes.Contains(output, []byte(failure)):
		t.Errorf("the test of open bug %s failed without saying %q:\n%s", id, failure, quote(output))
	case exited:
		t.Logf("expected failure, for open bug %s:\n%s", id, quote(output))
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Errorf("the test of open bug %s was skipped:\n%s", id, quote(output))
	default:
		passed("the test of open bug %s passed: if the bug is fixed, remove its mark and its known issue", id)
	}
	return true
}

func runAlone(t T) ([]byte, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	child := exec.Command(self, "-test.v", "-test.run="+strings.Join(levels, "/"))
	if deadline, ok := t.Deadline(); ok {
		child.Args = append(child.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	child.Env = append(os.Environ(), variable+"="+unmarked)
	return child.CombinedOutput()
}

// quote keeps tools that read a test's log from taking the inner run's verdict for the outer one's.
func quote(output []byte) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| ")
}
