package local

import (
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// This finds one field of a JSON value, and passes over the rest unchecked. A decoder would check every byte, and
// gjson added about 40 kB to its download. Text that is not JSON may seem to have a field, or not, and does no other harm.

// skipSpace also skips the commas and colons between tokens.
func skipSpace(text string) string {
	for len(text) > 0 && (text[0] <= ' ' || text[0] == ',' || text[0] == ':') {
		text = text[1:]
	}
	return text
}

// nextValue cuts off the first value or name. It is empty at the end of an object, an array or the text.
func nextValue(text string) (value, rest string) {
	text = skipSpace(text)
	for i, depth := 0, 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
			if depth == 0 && i < len(text) {
				return text[:i+1], text[i+1:]
			}
		case c == '{' || c == '[':
			depth++
		case depth == 0 && (c == '}' || c == ']' || c == ',' || c <= ' '):
			return text[:i], text[i:]
		case c == '}' || c == ']':
			if depth--; depth == 0 {
				return text[:i+1], text[i+1:]
			}
		}
	}
	return "", ""
}

// fieldOf gives the JSON at a path of names with dots between them, or "". Of two equal names, the first counts.
func fieldOf(value, path string) string {
	sought, deeper, nested := strings.Cut(path, ".")
	rest, isObject := strings.CutPrefix(skipSpace(value), "{")
	for name := ""; isObject; {
		name, rest = nextValue(rest)
		if value, rest = nextValue(rest); value == "" {
			break
		}
		if text, _ := textOf(name); text == sought && nested {
			return fieldOf(value, deeper)
		} else if text == sought {
			return value
		}
	}
	return ""
}

// textOf reports false for an object, an array, null and nothing. A number is as it was written.
func textOf(value string) (string, bool) {
	switch {
	case value == "" || value == "null" || value[0] == '{' || value[0] == '[':
		return "", false
	case value[0] != '"':
		return value, true
	case strings.IndexByte(value, '\\') < 0:
		return value[1 : len(value)-1], true
	}
	text, _ := jsontext.AppendUnquote(nil, value) // it puts U+FFFD for what is not UTF-8
	return string(text), true
}
