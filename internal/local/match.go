package local

import (
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"github.com/lanternfield/ringcohort/internal/client"
)

// How says how a Match compares.
type How string

// Only Equals heeds case.
const (
	Equals     How = "equals"
	StartsWith How = "starts_with"
	Contains   How = "contains"
)

// Match is a test of a key's value. It passes if the text of any of its fields does, or of any element of one that is an array.
// A field is a name in a JSON object, or several with dots between them. With no field, the whole value is the text.
type Match struct {
	Fields []string
	How    How
	Text   string
}

const (
	maxFields = 16
	// maxColumns bounds how many are kept for later searches.
	maxColumns = 8
	// Each text of a cell lies between two bytes that UTF-8 never has, so every way to compare is a search for a part of the cell.
	edge = "\xff"
)

// test passes a row if any of some columns has the needle in its cell.
type test struct {
	columns []column
	needle  string
}

// column names a field's texts, by its path for gjson.
type column struct {
	path   string
	folded bool
}

// columns has a cell for each row of a chunk, in the columns that were searched lately.
type columns map[column][]string

func compile(matches []Match) (tests []test, err error) {
	fields := 0
	for _, m := range matches {
		t := test{needle: strings.ToValidUTF8(m.Text, "\ufffd")}
		switch m.How {
		case Equals:
			t.needle = edge + t.needle + edge
		case StartsWith:
			t.needle = edge + fold(t.needle)
		case Contains:
			if t.needle = fold(t.needle); t.needle == "" {
				t.needle = edge
			}
		default:
			return nil, client.Errorf(client.CodeInvalid, "a match is one of equals, starts with and contains")
		}
		for _, field := range m.Fields {
			names := strings.Split(field, ".")
			if slices.Contains(names, "") {
				return nil, client.Errorf(client.CodeInvalid, "%.100q is not a field: give a name, or several with dots between them", field)
			}
			for i := range names {
				names[i] = gjson.Escape(names[i])
			}
			t.columns = append(t.columns, column{strings.Join(names, "."), m.How != Equals})
		}
		if len(m.Fields) == 0 {
			t.columns = []column{{folded: m.How != Equals}}
		}
		if tests, fields = append(tests, t), fields+len(t.columns); fields > maxFields {
			return nil, client.Errorf(client.CodeTooLarge, "a search has at most %d fields", maxFields)
		}
	}
	return tests, nil
}

// fold makes texts equal that differ only in case.
func fold(text string) string {
	for i := range len(text) {
		if text[i] > unicode.MaxASCII {
			return strings.ToLower(strings.ToUpper(text)) // some capitals have two small forms
		}
	}
	return strings.ToLower(text)
}

// judge gives a function that tells whether a row passes all the tests.
func (kept *columns) judge(rows []row, tests []test) func(int) bool {
	cells := make([][][]string, len(tests))
	for i, t := range tests {
		for _, col := range t.columns {
			cells[i] = append(cells[i], kept.cells(rows, col))
		}
	}
	return func(row int) bool {
		for i := range tests {
			passed := false
			for j := 0; !passed && j < len(cells[i]); j++ {
				passed = strings.Contains(cells[i][j][row], tests[i].needle)
			}
			if !passed {
				return false
			}
		}
		return true
	}
}

func (kept *columns) cells(rows []row, col column) []string {
	if cells, ok := (*kept)[col]; ok {
		return cells
	}
	if len(*kept) >= maxColumns || *kept == nil {
		*kept = columns{}
	}
	cells := make([]string, len(rows))
	for i := range rows {
		if rows[i].kind == client.KindValue {
			cells[i] = col.cell(rows[i].value)
		}
	}
	(*kept)[col] = cells
	return cells
}

func (col column) cell(value string) (cell string) {
	if col.path == "" {
		return col.framed(value)
	}
	field := gjson.Get(value, col.path)
	if !field.IsArray() {
		return col.text(field)
	}
	var all strings.Builder
	field.ForEach(func(_, element gjson.Result) bool {
		all.WriteString(col.text(element))
		return true
	})
	return all.String()
}

// text is empty for an object, an array, null and a missing field. A number is as it was written.
func (col column) text(field gjson.Result) string {
	switch field.Type {
	case gjson.String:
		return col.framed(field.Str)
	case gjson.Number, gjson.True, gjson.False:
		return col.framed(field.Raw)
	}
	return ""
}

func (col column) framed(text string) string {
	if text = strings.ToValidUTF8(text, "\ufffd"); col.folded {
		text = fold(text)
	}
	return edge + text + edge
}
