package lua

import "math"

// maxValues is how many arguments and results Redis lets a library function have together.
const maxValues = 8000

// Call is what a function is given.
type Call struct {
	*Machine
	Args []Value
}

func (c Call) require(holds bool, i int, wanted string) {
	if !holds {
		c.Stopf("bad argument #%d (%s expected, got %s)", i+1, wanted, typeOf(at(c.Args, i)))
	}
}

func (c Call) given(i int) bool { return at(c.Args, i) != nil }

func (c Call) value(i int) Value {
	c.require(i < len(c.Args), i, "value")
	return c.Args[i]
}

func (c Call) table(i int) *Table {
	t, is := at(c.Args, i).(*Table)
	c.require(is, i, "table")
	return t
}

func (c Call) text(i int) string {
	text, is := c.ToText(at(c.Args, i))
	c.require(is, i, "string")
	return text
}

func (c Call) textOr(i int, absent string) string {
	if !c.given(i) {
		return absent
	}
	return c.text(i)
}

func (c Call) number(i int) float64 {
	number, is := c.toNumber(at(c.Args, i))
	c.require(is, i, "number")
	return number
}

// integer reads what Redis would cut down to 32 bits.
func (c Call) integer(i int) int {
	n := c.ToInteger(c.number(i))
	if n < math.MinInt32 || n > math.MaxInt32 {
		c.Refuse("a count or an index of over 32 bits")
	}
	return int(n)
}

func (c Call) integerOr(i, absent int) int {
	if !c.given(i) {
		return absent
	}
	return c.integer(i)
}

// position reads a place in a string, counted from 1, or if it is negative from the end. It gives 0 to one past the end.
func (c Call) position(i, absent int, text string) int {
	n, length := int64(absent), int64(len(text))
	if c.given(i) {
		n = c.ToInteger(c.number(i))
	}
	if n < 0 {
		n += length + 1
	}
	return int(min(max(n, 0), length+1))
}

// results makes those with the indexes from first to last.
func (c Call) results(first, last int, result func(i int) Value) (values []Value) {
	count := max(int64(last)-int64(first)+1, 0)
	if count+int64(len(c.Args)) > maxValues {
		c.Stopf("stack overflow (too many results)")
	}
	c.step(int(count))
	for i := range int(count) {
		values = append(values, result(first+i))
	}
	return values
}
