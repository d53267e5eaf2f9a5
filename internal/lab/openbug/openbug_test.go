package openbug

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// witness keeps what a mark says of the test that it wraps.
type witness struct {
	*testing.T
	logged, failed string
}

func (w *witness) Logf(format string, args ...any)   { w.logged += fmt.Sprintf(format, args...) }
func (w *witness) Errorf(format string, args ...any) { w.failed += fmt.Sprintf(format, args...) }

func TestAMarkJudgesItsTest(t *testing.T) {
	const inner = "OPENBUG_TEST_INNER"
	for name, c := range map[string]struct {
		mark           func(T, string, string) bool
		body           func(*testing.T)
		logged, failed string
	}{
		"a failure is logged":  {mark: Fails, body: func(t *testing.T) { t.Error("lost a write") }, logged: "lost a write"},
		"a panic is logged":    {mark: Fails, body: func(*testing.T) { panic("lost a write") }, logged: "panic: lost a write"},
		"another is an error":  {mark: MayFail, body: func(t *testing.T) { t.Error("no ring") }, failed: "failed without saying"},
		"a pass is an error":   {mark: Fails, body: func(*testing.T) {}, failed: "remove its mark"},
		"a skip is an error":   {mark: MayFail, body: func(t *testing.T) { t.SkipNow() }, failed: "was skipped"},
		"a pass may be chance": {mark: MayFail, body: func(*testing.T) {}, logged: "passed"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(inner) == "" {
				t.Setenv(inner, "yes")
				t.Setenv(variable, "")
			}
			w := &witness{T: t}
			if !c.mark(w, "A1", "lost a write") {
				c.body(t)
				return
			}
			require.Contains(t, w.logged, c.logged)
			require.Contains(t, w.failed, c.failed)
			require.Equal(t, c.failed == "", w.failed == "", w.failed)
		})
	}
}
