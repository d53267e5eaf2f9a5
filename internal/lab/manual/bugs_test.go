package manual

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "write the known issues and the index of bugs anew")

// A bug concerns losses if it loses data or gives a wrong answer, and holes if someone can do what they may not.
const losses, holes = "saved data", "security"

// sections orders the known issues by whom they concern.
var sections = []struct{ concerns, heading string }{
	{losses, "Losses and wrong answers"}, {holes, "Security"},
	{"apps", "For apps"}, {"volunteers", "For volunteers"}, {"stewards", "For stewards"}, {"the lab", "In the lab"},
}

// A bug is a file of journal/bugs. Its index says which paragraphs give these fields.
type bug struct {
	id, file, title        string
	issue, concerns, limit string
	test                   string
	hasFix, pastBound      bool
}

func (b bug) state() string {
	switch {
	case b.issue != "":
		return "**open**"
	case b.limit != "" && !b.hasFix:
		return "a limit"
	case b.limit != "":
		return "fixed, with a limit"
	}
	return "fixed"
}

// paragraph gives the rest of the paragraph that opens with these words in bold.
func paragraph(markdown, opening string) string {
	_, rest, _ := strings.Cut(markdown, "\n\n**"+opening+"** ")
	rest, _, _ = strings.Cut(rest, "\n\n")
	return strings.TrimSuffix(strings.Join(strings.Fields(rest), " "), ".")
}

// inTests gives what a pattern's group matches in any test file.
func inTests(t *testing.T, pattern string) map[string]bool {
	found, search := map[string]bool{}, regexp.MustCompile(pattern)
	for _, name := range files(t, project) {
		if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".test.ts") {
			for _, match := range search.FindAllStringSubmatch(read(t, project, name), -1) {
				found[match[1]] = true
			}
		}
	}
	return found
}

func readBugs(t *testing.T) (bugs []bug) {
	names, err := fs.Glob(project, "journal/bugs/*-*.md")
	require.NoError(t, err)
	exists, testName := inTests(t, `\nfunc (Test\w+)\(`), regexp.MustCompile(`\bTest\w+`)
	for _, name := range names {
		content := read(t, project, name)
		b := bug{file: path.Base(name), issue: paragraph(content, "Open."), concerns: paragraph(content, "Concerns"), limit: paragraph(content, "Limit.")}
		b.hasFix = strings.Contains(content, "\n**Fix")
		b.pastBound = paragraph(content, "Past the bound.") != ""
		b.id, _, _ = strings.Cut(b.file, "-")
		heading, _, _ := strings.Cut(content, "\n")
		b.title = strings.TrimPrefix(heading, "# "+b.id+": ")
		assert.NotEqual(t, heading, b.title, "the title of %s must begin with its id", name)
		for _, test := range testName.FindAllString(content, -1) {
			if exists[test] {
				b.test = "`" + test + "`"
				break
			}
		}
		bugs = append(bugs, b)
	}
	slices.SortFunc(bugs, func(a, b bug) int {
		return cmp.Or(cmp.Compare(a.id[0], b.id[0]), cmp.Compare(len(a.id), len(b.id)), cmp.Compare(a.id, b.id))
	})
	return bugs
}

func expectPage(t *testing.T, name, want string) {
	if *update {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(want), 0o644))
	}
	assert.True(t, want == read(t, project, name), "%s is out of date: run go test ./internal/lab/manual -update", name)
}

func TestTheKnownIssuesAreTheMarkedBugs(t *testing.T) {
	marked := inTests(t, `openbug\.\w+\(\w+, "(\w+)"[,)]`)
	for _, b := range readBugs(t) {
		switch {
		case b.issue != "" && !marked[b.id]:
			t.Errorf("%s is open, and has no marked test", b.id)
		case b.issue == "" && marked[b.id]:
			t.Errorf("%s has a marked test, and its file tells of nothing open", b.id)
		}
		delete(marked, b.id)
	}
	assert.Empty(t, marked, "these marks have no file in journal/bugs")
}

func openBugs(t *testing.T) []bug {
	return slices.DeleteFunc(readBugs(t), func(b bug) bool { return b.issue == "" })
}

// lines lists the bugs that match, a line each, for a page in the manual's top folder.
func lines(bugs []bug, match func(bug) bool) string {
	var out strings.Builder
	for _, b := range bugs {
		if match(b) {
			out.WriteString(fromDocs(fmt.Sprintf("- [%s](%s): %s.\n", b.id, b.file, b.issue)))
		}
	}
	return out.String()
}

func TestTheKnownIssuesAreCurrent(t *testing.T) {
	open := openBugs(t)
	var out strings.Builder
	out.WriteString("# Known issues\n\nOnly the first two sections have bugs that lose data, give a wrong answer or let someone do what they may not.\n" +
		"The rest cost time, room or a margin of safety. Each has a test that is marked as expected to fail, and `RINGCOHORT_OPEN_BUGS=fail go test ./...` shows the failures.\n" +
		"Suspected faults that no test has shown are in the journal's [reviews](../journal/README.md#reviews).\n")
	for _, section := range sections {
		list := lines(open, func(b bug) bool { return b.concerns == section.concerns && !b.pastBound })
		var past []string
		for _, b := range open {
			if b.concerns == section.concerns && b.pastBound {
				past = append(past, b.id)
			}
		}
		if len(past) > 0 {
			list += "- [Past the fault bound](threat-model.md#open-bugs-past-the-bound): " + strings.Join(past, ", ") + ".\n"
		}
		if list != "" {
			out.WriteString("\n## " + section.heading + "\n\n" + list)
		}
		open = slices.DeleteFunc(open, func(b bug) bool { return b.concerns == section.concerns })
	}
	for _, b := range open {
		t.Errorf("%s must say whom it concerns", b.file)
	}
	expectPage(t, "docs/known-issues.md", out.String())
}

func TestTheThreatModelHasTheBugsPastTheBound(t *testing.T) {
	const name, heading = "docs/threat-model.md", "\n## Open bugs past the bound\n\n"
	before, _, found := strings.Cut(read(t, project, name), heading)
	require.True(t, found, "%s must end with that section", name)
	expectPage(t, name, before+heading+lines(openBugs(t), func(b bug) bool { return b.pastBound }))
}

// fromDocs rewrites the links of a bug's file for a page in the manual's top folder.
func fromDocs(markdown string) string {
	for _, link := range parse(markdown).links {
		markdown = strings.ReplaceAll(markdown, "]("+link+")", "]("+strings.TrimPrefix(path.Join("../journal/bugs", link), "../docs/")+")")
	}
	return markdown
}

// Whoever opens or closes one of these must then look at the README's account of them too.
func TestTheReadmeCountsEveryOpenLoss(t *testing.T) {
	open := map[string]int{}
	for _, b := range readBugs(t) {
		if b.issue != "" {
			open[b.concerns]++
		}
	}
	readme, count := read(t, project, "README.md"), regexp.MustCompile(`\d+ open losses and wrong answers, and \d+ security holes`)
	require.Regexp(t, count, readme)
	expectPage(t, "README.md", count.ReplaceAllString(readme, fmt.Sprintf("%d open losses and wrong answers, and %d security holes", open[losses], open[holes])))
}

func TestTheIndexOfBugsIsCurrent(t *testing.T) {
	var out strings.Builder
	out.WriteString("# Bugs\n\nEach file tells how a bug showed, its cause, and what was tried. `go test ./internal/lab/manual -update` makes this index\n" +
		"and the [known issues](../../docs/known-issues.md) from their titles, and from paragraphs that open with these words in bold:\n\n" +
		"| Opening | What follows |\n|---|---|\n| Open. | what a user sees while the bug is open, in a line |\n" +
		"| Past the bound. | the conditions in full, if it takes more faults than the promises bear. The threat model then has its line |\n" +
		"| Concerns | for an open bug: `saved data` if it is a loss or a wrong answer, `security` if it is a hole, or else `apps`, `volunteers`, `stewards` or `the lab` |\n" +
		"| Limit. | a case that no fix can reach, and why |\n\n" +
		"| Bug | Title | State | First test that its file names |\n|---|---|---|---|\n")
	for _, b := range readBugs(t) {
		fmt.Fprintf(&out, "| [%s](%s) | %s | %s | %s |\n", b.id, b.file, b.title, b.state(), b.test)
	}
	expectPage(t, "journal/bugs/README.md", out.String())
}
