package lua

import (
	"slices"
	"strings"
)

const (
	maxCaptures = 32
	// maxChoices bounds the repeats and captures that one match is within.
	maxChoices = 1000
	noMatch    = -1
)

// matcher finds a pattern by backtracking. As in Lua, a fault in the pattern shows only once a match reaches it.
type matcher struct {
	*Machine
	text, pattern string
	anchored      bool
	// start, end and captures are of the last match.
	start, end int
	captures   []capture
}

// capture has the offset of its end, or one of these.
type capture struct{ start, end int }

const (
	stillOpen = -1 - iota
	onlyPosition
)

func (m *Machine) newMatcher(text, pattern string, mayAnchor bool) *matcher {
	m.scan(pattern)
	p := &matcher{Machine: m, text: text, pattern: BeforeNUL(pattern)}
	if mayAnchor {
		p.pattern, p.anchored = strings.CutPrefix(p.pattern, "^")
	}
	return p
}

func (p *matcher) search(from int) (found bool) {
	for p.start = from; p.start <= len(p.text); p.start++ {
		p.captures = p.captures[:0]
		if p.end = p.match(p.start, p.pattern, 0); p.end != noMatch || p.anchored {
			return p.end != noMatch
		}
	}
	return false
}

// value is a capture of the last match. The first of a pattern that has none is the whole match.
func (p *matcher) value(i int) Value {
	switch {
	case i == 0 && len(p.captures) == 0:
		return p.text[p.start:p.end]
	case i >= len(p.captures) || p.captures[i].end == stillOpen:
		p.Stopf("invalid or unfinished capture")
	case p.captures[i].end == onlyPosition:
		return float64(p.captures[i].start + 1)
	}
	return p.text[p.captures[i].start:p.captures[i].end]
}

func (p *matcher) values(least int) []Value {
	values := make([]Value, max(len(p.captures), least))
	for i := range values {
		values[i] = p.value(i)
	}
	return values
}

// match gives the end of a match of the rest of the pattern at an offset.
func (p *matcher) match(at int, rest string, depth int) (end int) {
	if depth > maxChoices {
		p.Stopf("pattern too complex")
	}
	for p.step(1); at != noMatch && rest != ""; {
		var escaped byte
		if rest[0] == '%' && len(rest) > 1 {
			escaped = rest[1]
		}
		switch {
		case rest[0] == '(':
			return p.open(at, rest[1:], depth+1)
		case rest[0] == ')':
			return p.close(at, rest[1:], depth+1)
		case rest == "$" && at == len(p.text):
			return at
		case rest == "$":
			return noMatch
		case escaped == 'b':
			at, rest = p.balanced(at, rest[2:])
		case escaped == 'f':
			at, rest = p.frontier(at, rest[2:])
		case '0' <= escaped && escaped <= '9':
			at, rest = p.again(at, int(escaped)-'1'), rest[2:]
		default:
			var class string
			if class, rest = p.cutClass(rest); rest != "" && strings.Contains("?*+-", rest[:1]) {
				return p.repeated(at, class, rest[0], rest[1:], depth+1)
			} else if !p.has(at, class) {
				return noMatch
			}
			at++
		}
	}
	return at
}

func (p *matcher) open(at int, rest string, depth int) (end int) {
	if len(p.captures) == maxCaptures {
		p.Stopf("too many captures")
	}
	opened := capture{at, stillOpen}
	if after, empty := strings.CutPrefix(rest, ")"); empty {
		opened.end, rest = onlyPosition, after
	}
	p.captures = append(p.captures, opened)
	if end = p.match(at, rest, depth); end == noMatch {
		p.captures = p.captures[:len(p.captures)-1]
	}
	return end
}

func (p *matcher) close(at int, rest string, depth int) (end int) {
	for i, c := range slices.Backward(p.captures) {
		if c.end == stillOpen {
			p.captures[i].end = at
			if end = p.match(at, rest, depth); end == noMatch {
				p.captures[i].end = stillOpen
			}
			return end
		}
	}
	p.Stopf("invalid pattern capture")
	return noMatch
}

func (p *matcher) repeated(at int, class string, how byte, rest string, depth int) (end int) {
	if how == '-' {
		for ; ; at++ {
			if end = p.match(at, rest, depth); end != noMatch || !p.has(at, class) {
				return end
			}
		}
	}
	last := at
	for (how != '?' || last == at) && p.has(last, class) {
		last++
	}
	if how == '+' {
		at++
	}
	for end = noMatch; end == noMatch && last >= at; last-- {
		end = p.match(last, rest, depth)
	}
	return end
}

func (p *matcher) balanced(at int, pair string) (end int, rest string) {
	if len(pair) < 2 {
		p.Stopf("unbalanced pattern")
	}
	if !strings.HasPrefix(p.text[at:], pair[:1]) {
		return noMatch, ""
	}
	for i, open := at+1, 1; i < len(p.text); i++ {
		switch p.step(1); p.text[i] {
		case pair[1]:
			if open--; open == 0 {
				return i + 1, pair[2:]
			}
		case pair[0]:
			open++
		}
	}
	return noMatch, ""
}

func (p *matcher) frontier(at int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		p.Stopf("missing '[' after '%%f' in pattern")
	}
	set, rest := p.cutClass(pattern)
	var before, after byte
	if at > 0 {
		before = p.text[at-1]
	}
	if at < len(p.text) {
		after = p.text[at]
	}
	if inSet(before, set) || !inSet(after, set) {
		return noMatch, ""
	}
	return at, rest
}

// again matches an earlier capture's text.
func (p *matcher) again(at, i int) (end int) {
	if i < 0 || i >= len(p.captures) {
		p.Stopf("invalid capture index")
	}
	text, is := p.value(i).(string)
	if p.scan(text); !is || !strings.HasPrefix(p.text[at:], text) {
		return noMatch
	}
	return at + len(text)
}

// cutClass takes what matches one byte off a pattern.
func (p *matcher) cutClass(pattern string) (class, rest string) {
	end := 1
	switch pattern[0] {
	case '%':
		end++
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			end++
		}
		for first := end; end < len(pattern) && (end == first || pattern[end] != ']'); end++ {
			if pattern[end] == '%' {
				end++
			}
		}
		end++
		p.step(1 + end/8)
	}
	if end > len(pattern) {
		p.Stopf("malformed pattern (it ends in '%%', or lacks a ']')")
	}
	return pattern[:end], pattern[end:]
}

// has reports whether there is a byte of a class at an offset.
func (p *matcher) has(at int, class string) bool {
	if p.step(1 + len(class)/8); at >= len(p.text) {
		return false
	}
	switch class[0] {
	case '.':
		return true
	case '%':
		return inClass(p.text[at], class[1])
	case '[':
		return inSet(p.text[at], class)
	}
	return p.text[at] == class[0]
}

// inSet is given a set with its brackets.
func inSet(b byte, set string) bool {
	set, negated := strings.CutPrefix(set[1:], "^")
	found := false
	for len(set) > 1 && !found {
		switch {
		case set[0] == '%':
			found, set = inClass(b, set[1]), set[2:]
		case set[1] == '-' && len(set) > 3:
			found, set = set[0] <= b && b <= set[2], set[3:]
		default:
			found, set = b == set[0], set[1:]
		}
	}
	return found != negated
}

// inClass is given the byte that follows a %.
func inClass(b, class byte) bool {
	const lowerCase = 'a' - 'A'
	letter, digit := (b|lowerCase)-'a' < 26, b-'0' < 10
	var found bool
	switch class | lowerCase {
	case 'a':
		found = letter
	case 'c':
		found = b < ' ' || b == 0x7f
	case 'd':
		found = digit
	case 'l':
		found = b-'a' < 26
	case 'p':
		found = b > ' ' && b < 0x7f && !letter && !digit
	case 's':
		found = strings.IndexByte(spaces, b) >= 0
	case 'u':
		found = b-'A' < 26
	case 'w':
		found = letter || digit
	case 'x':
		found = digit || (b|lowerCase)-'a' < 6
	case 'z':
		found = b == 0
	default:
		return b == class
	}
	return found == (class&lowerCase != 0)
}
