package planted

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/variant"
)

// internal is the folder that removals name their files and packages from.
const internal = "../.."

// removal is a safety rule, the code that enforces it, and a test that fails without that code.
type removal struct {
	rule string
	// code occurs once in file, and overlaps no other removal's.
	file, code string
	as         form
	test       string
}

// form is what the code becomes. Its arguments are whether the rule is removed, and the code.
type form string

const (
	// alwaysTrue and alwaysFalse are for a condition, and skipped for statements that declare nothing.
	alwaysTrue  form = "(%s || (%s))"
	alwaysFalse form = "(!%s && (%s))"
	skipped     form = "if !%s { %s }"
	// calledAtOnce is for a function that takes only a callback.
	calledAtOnce form = "func(f func()) { if %s { f() } else { %s(f) } }"
	// noError is for a call that returns only an error.
	noError form = "func() error { if %s { return nil }; return %s }()"
)

// expectCaught runs each removal's test with only that rule removed.
func expectCaught(t *testing.T, pkg string, removals []removal) {
	t.Parallel()
	runWithout := buildWithSwitches(t, pkg, removals)
	for _, r := range removals {
		t.Run(r.rule, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runWithout(r.rule, r.test), "--- FAIL: "+r.test+" ", "%s does not need this rule", r.test)
		})
	}
}

// buildWithSwitches builds one package's tests once, with every removal behind its rule's switch.
func buildWithSwitches(t *testing.T, pkg string, removals []removal) (runWithout func(rule, test string, flags ...string) string) {
	var edits []variant.Edit
	switched := map[string]bool{}
	for _, r := range removals {
		source, err := os.ReadFile(filepath.Join(internal, r.file))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), r.code), "%s must have %q once", r.file, r.code)
		if dir := path.Dir(r.file); !switched[dir] {
			switched[dir] = true
			edits = append(edits, declareSwitch(r.file, source)...)
		}
		edits = append(edits, variant.Edit{File: r.file, Old: r.code, New: fmt.Sprintf(string(r.as), fmt.Sprintf("ruleRemoved(%q)", r.rule), r.code)})
	}
	dir := filepath.Join(internal, pkg)
	program := variant.BuildTests(t, dir, internal, edits...)
	return func(rule, test string, flags ...string) string {
		run := exec.CommandContext(t.Context(), program, append(flags, "-test.failfast", "-test.run", "^"+test+"$")...)
		run.Dir, run.Env = dir, append(os.Environ(), "RULE_REMOVED="+rule)
		output, _ := run.CombinedOutput() // the verdict is in the output, and a crash gives none
		return string(output)
	}
}

// declareSwitch gives a file's package the function ruleRemoved.
func declareSwitch(file string, source []byte) []variant.Edit {
	_, rest, _ := strings.Cut("\n"+string(source), "\npackage ")
	name, body, _ := strings.Cut(rest, "\n")
	return []variant.Edit{{
		File: file, Old: "package " + rest,
		New: "package " + name + "\nimport plantedOS \"os\"\n" + body +
			"\nvar removedRule = plantedOS.Getenv(\"RULE_REMOVED\")\nfunc ruleRemoved(rule string) bool { return rule == removedRule }\n",
	}}
}
