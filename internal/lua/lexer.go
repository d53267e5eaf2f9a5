package lua

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The kind of a keyword or a symbol is its text. These are the others.
const (
	nameToken   = "<name>"
	numberToken = "<number>"
	stringToken = "<string>"
	endOfScript = "<eof>"
)

type token struct {
	kind  string
	value Value
	// line is where it ends.
	line int
}

var (
	keywords = strings.Fields("and break do else elseif end false for function if in local nil not or repeat return then true until while")

	wordStart    = regexp.MustCompile(`^[A-Za-z_]\w*`)
	numeralStart = regexp.MustCompile(`^\.?\d[\d.]*([eE][-+]?)?\w*`)
	symbolStart  = regexp.MustCompile(`^(\.{1,3}|[=~<>]=|[-+*/%^#=<>(){}\[\];:,])`)
	bracketStart = regexp.MustCompile(`^\[=*\[`)
	digitsStart  = regexp.MustCompile(`^\d{1,3}`)
)

type lexer struct {
	rest string
	line int
}

func failAt(line int, format string, args ...any) {
	panic(stopped{fmt.Errorf("%s%s", site(line), fmt.Sprintf(format, args...))})
}

func tokensOf(source string) (tokens []token) {
	l := lexer{source, 1}
	for l.rest != "" {
		switch {
		case l.newline():
		case strings.Contains(spaces, l.rest[:1]):
			l.take(1)
		case strings.HasPrefix(l.rest, "--"):
			l.take(2)
			if _, long := l.longString(); !long {
				l.rest = strings.TrimLeftFunc(l.rest, func(r rune) bool { return r != '\n' && r != '\r' })
			}
		default:
			kind, value := l.token()
			tokens = append(tokens, token{kind, value, l.line})
		}
	}
	return append(tokens, token{kind: endOfScript, line: l.line})
}

func (l *lexer) take(bytes int) (taken string) {
	if bytes > len(l.rest) {
		failAt(l.line, "unfinished string or comment")
	}
	taken, l.rest = l.rest[:bytes], l.rest[bytes:]
	return taken
}

func (l *lexer) match(start *regexp.Regexp) string { return l.take(len(start.FindString(l.rest))) }

func (l *lexer) newline() bool {
	for _, end := range []string{"\r\n", "\n\r", "\n", "\r"} {
		if strings.HasPrefix(l.rest, end) {
			l.take(len(end))
			l.line++
			return true
		}
	}
	return false
}

func (l *lexer) token() (kind string, value Value) {
	if word := l.match(wordStart); slices.Contains(keywords, word) {
		return word, nil
	} else if word != "" {
		return nameToken, word
	}
	if numeral := l.match(numeralStart); numeral != "" {
		number, valid := parseNumber(numeral)
		if !valid || len(numeral) > maxNumeralBytes {
			failAt(l.line, "malformed number near '%.40s'", numeral)
		}
		return numberToken, number
	}
	if text, long := l.longString(); long {
		return stringToken, text
	}
	if l.rest[0] == '"' || l.rest[0] == '\'' {
		return stringToken, l.quoted()
	}
	if kind = l.match(symbolStart); kind == "" {
		failAt(l.line, "unexpected symbol %q", l.rest[:1])
	}
	return kind, nil
}

func (l *lexer) longString() (_ string, found bool) {
	closing := strings.ReplaceAll(l.match(bracketStart), "[", "]")
	if closing == "" {
		return "", false
	}
	var text strings.Builder
	for l.newline(); !strings.HasPrefix(l.rest, closing); {
		if l.newline() {
			text.WriteByte('\n')
		} else {
			text.WriteString(l.take(1))
		}
	}
	l.take(len(closing))
	return text.String(), true
}

func (l *lexer) quoted() string {
	var text strings.Builder
	for quote := l.take(1); ; {
		switch next := l.take(1); next {
		case quote:
			return text.String()
		case "\n", "\r":
			failAt(l.line, "unfinished string")
		case `\`:
			text.WriteByte(l.escape())
		default:
			text.WriteString(next)
		}
	}
}

func (l *lexer) escape() byte {
	if l.newline() {
		return '\n'
	}
	if digits := l.match(digitsStart); digits != "" {
		code, err := strconv.ParseUint(digits, 10, 8)
		if err != nil {
			failAt(l.line, "escape sequence too large")
		}
		return byte(code)
	}
	next := l.take(1)
	if i := strings.Index("abfnrtv", next); i >= 0 {
		return "\a\b\f\n\r\t\v"[i]
	}
	return next[0]
}
