package lua

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// standard has the globals of every script.
var standard map[string]Value

// The libraries call back into the machine, which finds strings' methods here, so this cannot be an initial value.
func init() {
	standard = Library(map[string]Value{
		"_VERSION": "Lua 5.1", "string": stringLibrary(), "table": tableLibrary(), "math": mathLibrary(),

		"assert": Variadic(assertTrue), "error": Native(raise), "pcall": Variadic(pcall), "xpcall": Variadic(xpcall),
		"next": Variadic(next), "pairs": iteration(next, nil), "ipairs": iteration(nextItem, 0.0),
		"select": Variadic(selectValues), "unpack": Variadic(unpack),
		"tonumber": Native(tonumber), "tostring": Native(tostring),
		"getmetatable": Native(getmetatable), "setmetatable": Native(setmetatable),

		"type":     Native(func(c Call) Value { return typeOf(c.value(0)) }),
		"rawequal": Native(func(c Call) Value { return c.rawEqual(c.value(0), c.value(1)) }),
		"rawget":   Native(func(c Call) Value { return c.Get(c.table(0), c.value(1)) }),
		"rawset": Native(func(c Call) Value {
			c.Set(c.table(0), c.value(1), c.value(2))
			return c.Args[0]
		}),
	}, "_G", "bit", "cjson", "cmsgpack", "collectgarbage", "coroutine", "gcinfo", "load", "loadstring", "struct").library
}

func (m *Machine) global(name string) Value {
	m.scan(name)
	value, found := m.globals[name]
	if !found {
		value = standard[name]
	}
	switch value {
	case nil:
		m.Stopf("Script attempted to access nonexistent global variable '%.64s'", name)
	case lacking{}:
		m.Refuse(name)
	}
	return value
}

// where is the place that an error names. Level 1 is the caller of the library function that is running.
func (m *Machine) where(level int) string {
	if level > 2 || m.sites[len(m.sites)-level] == unknownSite {
		m.Refuse("an error's level above 2, or one that names a metamethod's or an iterator's caller")
	}
	return m.sites[len(m.sites)-level].String()
}

func assertTrue(c Call) []Value {
	if !truthy(c.value(0)) {
		c.Raise(c.join(c.where(1), BeforeNUL(c.textOr(1, "assertion failed!"))))
	}
	return c.Args
}

func raise(c Call) Value {
	value, level := at(c.Args, 0), c.integerOr(1, 1)
	if _, isText := c.ToText(value); isText && level > 0 {
		value = c.join(c.where(level), value)
	}
	c.Raise(value)
	return nil
}

// pcall is Redis's own, which gives the text of a command's error in place of its table.
func pcall(c Call) []Value {
	results, raised := c.protect(c.value(0), c.Args[1:])
	if raised == nil {
		return append([]Value{true}, results...)
	}
	if _, is := raised.Value.(*Table); !is {
		return []Value{false, raised.Value}
	}
	field := c.index(raised.Value, "err")
	if _, isText := c.ToText(field); isText {
		return []Value{false, field}
	}
	return []Value{false, raised.Value, field}
}

func xpcall(c Call) []Value {
	handler, is := at(c.Args, 1).(*Function)
	c.require(is, 1, "function")
	results, raised := c.protect(c.Args[0], nil)
	if raised == nil {
		return append([]Value{true}, results...)
	}
	if results, raised = c.protect(handler, []Value{raised.Value}); raised != nil {
		c.Refuse("an error in xpcall's handler")
	}
	return []Value{false, at(results, 0)}
}

func next(c Call) []Value { return c.next(c.table(0), at(c.Args, 1)) }

func nextItem(c Call) []Value {
	i := c.integer(1) + 1
	if value := c.item(c.table(0), i); value != nil {
		return []Value{float64(i), value}
	}
	return nil
}

func iteration(step func(Call) []Value, start Value) *Function {
	iterator := Variadic(step)
	return Variadic(func(c Call) []Value { return []Value{iterator, c.table(0), start} })
}

func selectValues(c Call) []Value {
	if text, _ := c.value(0).(string); strings.HasPrefix(text, "#") {
		return []Value{float64(len(c.Args) - 1)}
	}
	i := c.integer(0)
	if i < 0 {
		i += len(c.Args)
	}
	c.require(i >= 1, 0, "index in range")
	return c.Args[min(i, len(c.Args)):]
}

// lastIndex reads an argument that is the table's length unless it is given.
func (c Call) lastIndex(i int) int {
	if c.given(i) {
		return c.integer(i)
	}
	return c.length(c.table(0))
}

func unpack(c Call) []Value {
	t := c.table(0)
	return c.results(c.integerOr(1, 1), c.lastIndex(2), func(i int) Value { return c.item(t, i) })
}

func tonumber(c Call) Value {
	if base := c.integerOr(1, 10); base != 10 {
		c.require(base >= 2 && base <= 36, 1, "base from 2 to 36")
		c.step(len(c.text(0)))
		return parseUnsigned(c.text(0), base)
	}
	if number, is := c.toNumber(c.value(0)); is {
		return number
	}
	return nil
}

// parseUnsigned reads as C's strtoul does: a minus wraps round, and what is too large is the largest.
func parseUnsigned(text string, base int) Value {
	digits, negative := strings.CutPrefix(numeralIn(text), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 {
		digits = strings.TrimPrefix(digits, "0x")
	}
	switch n, err := strconv.ParseUint(digits, base, 64); {
	case digits == "" || strings.Trim(digits, "0123456789abcdefghijklmnopqrstuvwxyz"[:base]) != "":
		return nil
	case errors.Is(err, strconv.ErrRange):
		return float64(math.MaxUint64)
	case negative:
		return float64(-n)
	default:
		return float64(n)
	}
}

func tostring(c Call) Value {
	value := c.value(0)
	if method := c.metamethod(value, "__tostring"); method != nil {
		return at(c.callBack(noSite, method, value), 0)
	}
	switch v := value.(type) {
	case nil:
		return "nil"
	case bool:
		return strconv.FormatBool(v)
	}
	text, is := c.ToText(value)
	if !is {
		c.Refuse("the address of a " + typeOf(value))
	}
	return text
}

func getmetatable(c Call) Value {
	switch value := c.value(0).(type) {
	case string:
		c.Refuse("the metatable of strings")
	case *Table:
		if shown := c.metamethod(value, "__metatable"); shown != nil {
			return shown
		} else if value.meta != nil {
			return value.meta
		}
	}
	return nil
}

func setmetatable(c Call) Value {
	t := c.table(0)
	meta, is := c.value(1).(*Table)
	c.require(is || !c.given(1), 1, "nil or table")
	if c.refuseLibrary(t); c.metamethod(t, "__metatable") != nil {
		c.Stopf("cannot change a protected metatable")
	}
	t.meta = meta
	return t
}
