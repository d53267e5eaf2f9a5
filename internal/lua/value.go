package lua

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

// Value is nil, a bool, a float64, a string, a *Table or a *Function.
type Value = any

// Function is a script's or a library's.
type Function struct {
	run func(Call) []Value
	// tokens is the length of its source, without the functions in it. A library's has none.
	tokens int
	serial uint32
}

// Native makes a function of one result.
func Native(run func(Call) Value) *Function {
	return Variadic(func(c Call) []Value { return []Value{run(c)} })
}

// Variadic makes a function of any number of results.
func Variadic(run func(Call) []Value) *Function { return &Function{run: run} }

// Sizes that are charged for.
const (
	valueBytes  = 32
	objectBytes = 128
)

// newObject charges for a table or a function, and gives what stands for its address.
func (m *Machine) newObject() (serial uint32) {
	m.step(8)
	m.Spend(objectBytes)
	m.objects++
	return m.objects
}

func at(values []Value, i int) Value {
	if i < len(values) {
		return values[i]
	}
	return nil
}

func truthy(value Value) bool { return value != nil && value != false }

func typeOf(value Value) string {
	switch value.(type) {
	case nil:
		return "nil"
	case bool:
		return "boolean"
	case float64:
		return "number"
	case string:
		return "string"
	case *Table:
		return "table"
	}
	return "function"
}

// BeforeNUL is as much of a string as C's functions see.
func BeforeNUL(text string) string {
	before, _, _ := strings.Cut(text, "\x00")
	return before
}

const spaces = " \t\n\v\f\r"

// These are what C's strtod reads, in lower case.
var (
	decimal     = regexp.MustCompile(`^[-+]?((\d+\.?\d*|\.\d+)(e[-+]?\d+)?|inf|infinity)$`)
	hexadecimal = regexp.MustCompile(`^[-+]?0x([\da-f]+\.?[\da-f]*|\.[\da-f]+)(p[-+]?\d+)?$`)
	notANumber  = regexp.MustCompile(`^[-+]?nan(\(\w*\))?$`)
)

// maxNumeralBytes is within the digits that strconv keeps.
const maxNumeralBytes = 700

func numeralIn(text string) string { return recase(strings.Trim(BeforeNUL(text), spaces), 'A') }

func parseNumber(text string) (number float64, valid bool) {
	switch text = numeralIn(text); {
	case decimal.MatchString(text):
	case !hexadecimal.MatchString(text):
		return math.NaN(), notANumber.MatchString(text)
	case !strings.Contains(text, "p"):
		text += "p0"
	}
	number, _ = strconv.ParseFloat(text, 64) // out of range, it is infinite
	return number, true
}

func (m *Machine) toNumber(value Value) (number float64, is bool) {
	text, isText := value.(string)
	if !isText {
		number, is = value.(float64)
		return number, is
	}
	m.step(8 + len(text))
	if number, is = parseNumber(text); is && len(text) > maxNumeralBytes {
		m.Refuse("so long a numeral")
	}
	return number, is
}

// ToText gives a string itself, and spells a number.
func (m *Machine) ToText(value Value) (text string, is bool) {
	if number, is := value.(float64); is {
		return m.Spell(number, 'g', 14), true
	}
	text, is = value.(string)
	return text, is
}

// Spell writes a number as C's printf does.
func (m *Machine) Spell(number float64, verb byte, precision int) string {
	switch {
	case math.IsNaN(number):
		m.Refuse("the text of NaN") // its sign is the processor's choice
	case math.IsInf(number, 1):
		return "inf"
	case math.IsInf(number, -1):
		return "-inf"
	}
	text := strconv.FormatFloat(number, verb, precision, 64)
	m.step(8 + len(text))
	return text
}

// ToInteger drops a number's fraction.
func (m *Machine) ToInteger(number float64) int64 {
	if inRange := number >= -(1<<63) && number < 1<<63; !inRange {
		m.Refuse("a whole number of over 64 bits")
	}
	return int64(number)
}

// recase changes only ASCII letters, of the case that a has.
func recase(text string, a byte) string {
	changed := []byte(text)
	for i, b := range changed {
		if b-a < 26 {
			changed[i] ^= 'a' - 'A'
		}
	}
	return string(changed)
}
