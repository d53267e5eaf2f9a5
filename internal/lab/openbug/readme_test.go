package openbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheKnownIssuesAreTheMarkedBugs(t *testing.T) {
	project, mark, marked := os.DirFS("../../.."), regexp.MustCompile(`openbug\.\w+\(\w+, "(\w+)"\)`), map[string]bool{}
	require.NoError(t, fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, match := range mark.FindAllSubmatch(source, -1) {
			marked[string(match[1])] = true
		}
		return err
	}))
	readme, err := fs.ReadFile(project, "README.md")
	require.NoError(t, err)
	_, issues, _ := strings.Cut(string(readme), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	var listed []string
	for _, match := range regexp.MustCompile(`(?m)^\| \[(\w+)\]\((\S+)\)`).FindAllStringSubmatch(issues, -1) {
		listed = append(listed, match[1])
		_, err := fs.Stat(project, match[2])
		require.NoError(t, err)
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(marked)), listed)
}
