package lua

import (
	"slices"
	"strings"
)

func stringLibrary() *Table {
	return Library(map[string]Value{
		"byte": Variadic(bytesOf), "char": Native(char), "format": Native(format), "rep": Native(rep), "sub": Native(sub),
		"find": Variadic(find), "match": Variadic(match), "gmatch": Native(gmatch), "gsub": Variadic(gsub),

		"len":   Native(func(c Call) Value { return float64(len(c.text(0))) }),
		"lower": ofText(func(text string) string { return recase(text, 'A') }),
		"upper": ofText(func(text string) string { return recase(text, 'a') }),
		"reverse": ofText(func(text string) string {
			reversed := []byte(text)
			slices.Reverse(reversed)
			return string(reversed)
		}),
	}, "dump", "gfind")
}

// builder charges for a string as it grows. That is double, for the buffers that it outgrows.
type builder struct {
	*Machine
	strings.Builder
}

func (b *builder) add(text string) {
	b.Spend(2 * len(text))
	b.Grow(len(text))
	b.WriteString(text)
}

func ofText(change func(string) string) *Function {
	return Native(func(c Call) Value {
		text := c.text(0)
		c.scan(text)
		c.Spend(2 * len(text))
		return change(text)
	})
}

func bytesOf(c Call) []Value {
	text := c.text(0)
	first := c.position(1, 1, text)
	return c.results(max(first, 1), min(c.position(2, first, text), len(text)), func(i int) Value { return float64(text[i-1]) })
}

func char(c Call) Value {
	c.Spend(len(c.Args))
	text := make([]byte, len(c.Args))
	for i := range text {
		code := c.integer(i)
		c.require(code>>8 == 0, i, "byte")
		text[i] = byte(code)
	}
	return string(text)
}

func rep(c Call) Value {
	text := c.text(0)
	count := min(max(c.ToInteger(c.number(1)), 0), maxBytes+1)
	c.Spend(int(min(int64(len(text))*count, maxBytes+1)))
	return strings.Repeat(text, max(c.integer(1), 0))
}

func sub(c Call) Value {
	text := c.text(0)
	c.require(c.given(1), 1, "number")
	end := min(c.position(2, -1, text), len(text))
	return text[min(max(c.position(1, 1, text)-1, 0), end):end]
}

// searchStart is the offset from which find and match look.
func (c Call) searchStart(text string) int { return max(c.position(2, 1, text)-1, 0) }

func find(c Call) []Value {
	text, pattern := c.text(0), c.text(1)
	from, p := c.searchStart(text), c.newMatcher(text, pattern, true)
	if truthy(at(c.Args, 3)) || !strings.ContainsAny(BeforeNUL(pattern), "^$*+?.([%-") {
		if start := c.findPlain(text[from:], pattern); start >= 0 {
			return []Value{float64(from + start + 1), float64(from + start + len(pattern))}
		}
	} else if p.search(from) {
		return append([]Value{float64(p.start + 1), float64(p.end)}, p.values(0)...)
	}
	return []Value{nil}
}

// findPlain looks for a short head of the wanted text at a time, since the search for a long one can be quadratic.
func (m *Machine) findPlain(text, wanted string) (start int) {
	for head := wanted[:min(len(wanted), bytesPerStep)]; ; start++ {
		passed, _, found := strings.Cut(text[start:], head)
		if m.scan(passed); !found {
			return -1
		}
		m.scan(wanted)
		if start += len(passed); strings.HasPrefix(text[start:], wanted) {
			return start
		}
	}
}

func match(c Call) []Value {
	if p := c.newMatcher(c.text(0), c.text(1), true); p.search(c.searchStart(p.text)) {
		return p.values(1)
	}
	return []Value{nil}
}

func gmatch(c Call) Value {
	c.Spend(maxCaptures * valueBytes)
	p, from := c.newMatcher(c.text(0), c.text(1), false), 0
	return &Function{serial: c.newObject(), run: func(Call) []Value {
		if !p.search(from) {
			return nil
		}
		from = max(p.end, p.start+1)
		return p.values(1)
	}}
}

func gsub(c Call) []Value {
	p := c.newMatcher(c.text(0), c.text(1), true)
	with, most := at(c.Args, 2), c.integerOr(3, len(p.text)+1)
	if kind := typeOf(with); kind != "table" && kind != "function" {
		with = c.text(2)
	}
	result, copied, count := builder{Machine: c.Machine}, 0, 0
	for from := 0; count < most && (count == 0 || !p.anchored) && p.search(from); count++ {
		result.add(p.text[copied:p.start])
		p.replace(&result, with)
		copied, from = p.end, max(p.end, p.start+1)
	}
	result.add(p.text[copied:])
	return []Value{result.String(), float64(count)}
}

// replace adds what a string, a table or a function makes of the last match.
func (p *matcher) replace(result *builder, with Value) {
	var value Value
	switch with := with.(type) {
	case string:
		p.expand(result, with)
		return
	case *Table:
		value = p.index(with, p.value(0))
	default:
		value = at(p.callBack(noSite, with, p.values(1)...), 0)
	}
	text, is := p.ToText(value)
	if !truthy(value) {
		text = p.text[p.start:p.end]
	} else if !is {
		p.Stopf("invalid replacement value (a %s)", typeOf(value))
	}
	result.add(text)
}

func (p *matcher) expand(result *builder, template string) {
	for {
		p.step(1)
		plain, rest, escapes := strings.Cut(template, "%")
		switch result.add(plain); {
		case !escapes:
			return
		case rest == "": // Lua reads the end of its C string
			result.add("\x00")
			return
		case rest[0] == '0':
			result.add(p.text[p.start:p.end])
		case inClass(rest[0], 'd'):
			text, _ := p.ToText(p.value(int(rest[0] - '1')))
			result.add(text)
		default:
			result.add(rest[:1])
		}
		template = rest[1:]
	}
}
