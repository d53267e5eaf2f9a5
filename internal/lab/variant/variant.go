// Package variant builds a program from edited source, with the compiler's -overlay, so that a test
// can run a product that differs from this one and the product needs no switch for it.
package variant

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Edit replaces every occurrence of some text in a file.
type Edit struct{ File, Old, New string }

// Build compiles a main package with edits to files under root. It changes none of them.
func Build(t *testing.T, main, root string, edits ...Edit) (program string) {
	return compile(t, []string{"build"}, main, root, edits)
}

// BuildTests is Build for the tests of a package.
func BuildTests(t *testing.T, pkg, root string, edits ...Edit) (program string) {
	return compile(t, []string{"test", "-c", "-vet=off"}, pkg, root, edits)
}

func compile(t *testing.T, command []string, pkg, root string, edits []Edit) (program string) {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join(root, e.File))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replaced[path], path))
		require.NoError(t, err)
		require.True(t, strings.Contains(string(source), e.Old), "%s no longer has %q: make this edit in its new form", e.File, e.Old)
		replaced[path] = filepath.Join(dir, strings.ReplaceAll(e.File, "/", "-"))
		require.NoError(t, os.WriteFile(replaced[path], []byte(strings.ReplaceAll(string(source), e.Old, e.New)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	require.NoError(t, err)
	overlayFile, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, filepath.Base(pkg))
	require.NoError(t, os.WriteFile(overlayFile, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", append(command, "-overlay", overlayFile, "-ldflags=-w", "-o", program, pkg)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}
