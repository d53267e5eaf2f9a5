package local

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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
	// maxFields also bounds how many columns are kept for later searches.
	maxFields = 16
	// Each text of a cell lies between two bytes that UTF-8 never has, so every way to compare is a search for a part of the cell.
	edge = "\xff"
)

// test passes a row if any of some columns has the needle in its cell.
type test struct {
	columns []column
	needle  string
}

// column names a field's texts, or with no path, the whole values.
type column struct {
	path   string
	folded bool
}

// columns has a cell for each row of a chunk, in the columns that were searched lately.
type columns map[column]cells

// cells lie end to end in one text.
type cells struct {
	text string
	ends []int
}

func (col *column) code(c *codec) {
	c.text(&col.path)
	c.bool(&col.folded)
}

func compile(matches []Match) (tests []test, err error) {
	fields := 0
	for _, m := range matches {
		whole := column{folded: m.How != Equals}
		t := test{needle: string(whole.appendText(nil, m.Text))}
		switch m.How {
		case Equals:
			t.needle = edge + t.needle + edge
		case StartsWith:
			t.needle = edge + t.needle
		case Contains:
			t.needle = cmp.Or(t.needle, edge)
		default:
			return nil, client.Errorf(client.CodeInvalid, "a match is one of equals, starts with and contains")
		}
		for _, field := range m.Fields {
			if slices.Contains(strings.Split(field, "."), "") {
				return nil, client.Errorf(client.CodeInvalid, "%.100q is not a field: give a name, or several with dots between them", field)
			}
			t.columns = append(t.columns, column{field, whole.folded})
		}
		if len(m.Fields) == 0 {
			t.columns = []column{whole}
		}
		if tests, fields = append(tests, t), fields+len(t.columns); fields > maxFields {
			return nil, client.Errorf(client.CodeTooLarge, "a search has at most %d fields", maxFields)
		}
	}
	return tests, nil
}

// judge gives a function that tells whether a row passes all the tests.
func (kept *columns) judge(rows []row, tests []test) func(int) bool {
	sought := make([][]cells, len(tests))
	for i, t := range tests {
		for _, col := range t.columns {
			sought[i] = append(sought[i], kept.cells(rows, col))
		}
	}
	return func(row int) bool {
		for i := range tests {
			passed := false
			for j := 0; !passed && j < len(sought[i]); j++ {
				in := &sought[i][j]
				passed = strings.Contains(in.text[in.ends[row]:in.ends[row+1]], tests[i].needle)
			}
			if !passed {
				return false
			}
		}
		return true
	}
}

func (kept *columns) cells(rows []row, col column) cells {
	if made, ok := (*kept)[col]; ok {
		return made
	}
	if len(*kept) >= 2*maxFields || *kept == nil {
		*kept = columns{}
	}
	var all []byte
	ends := make([]int, len(rows)+1)
	for i := range rows {
		if rows[i].kind == client.KindValue {
			all = col.appendCell(all, rows[i].value)
		}
		ends[i+1] = len(all)
	}
	(*kept)[col] = cells{string(all), ends}
	return (*kept)[col]
}

func (col column) appendCell(cell []byte, value string) []byte {
	if col.path == "" {
		return col.appendFramed(cell, value)
	}
	field := fieldOf(value, col.path)
	rest, isArray := strings.CutPrefix(field, "[")
	if isArray {
		field, rest = nextValue(rest)
	} else {
		rest = ""
	}
	for ; field != ""; field, rest = nextValue(rest) {
		if text, ok := textOf(field); ok {
			cell = col.appendFramed(cell, text)
		}
	}
	return cell
}

func (col column) appendFramed(cell []byte, text string) []byte {
	return append(col.appendText(append(cell, edge...), text), edge...)
}

// appendText adds valid UTF-8. In a folded column, texts that differ only in case become equal.
func (col column) appendText(cell []byte, text string) []byte {
	for _, r := range text {
		switch {
		case !col.folded:
		case r >= utf8.RuneSelf:
			r = unicode.ToLower(unicode.ToUpper(r)) // some capitals have two small forms
		case 'A' <= r && r <= 'Z':
			r += 'a' - 'A'
		}
		cell = utf8.AppendRune(cell, r)
	}
	return cell
}
