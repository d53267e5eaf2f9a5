package redis

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"
)

// redcon's reader is not used: it loops once for each argument that a command merely announces, and
// takes memory by the square of an inline command's length, both before AUTH.

// wordBytes is what an argument costs to keep, beyond its contents.
const wordBytes = 24

// linePiece is how much of a line is charged for at a time.
const linePiece = 4 << 10

// errNoMemory ends a connection, since its command has been read only in part.
var errNoMemory = errors.New("UNAVAILABLE the gateway's memory is taken by callers' data, so this connection is closed")

type protocolError string

func (e protocolError) Error() string { return "Protocol error: " + string(e) }

const (
	errOverlong = protocolError("command too long")
	errQuotes   = protocolError("unbalanced quotes in request")
)

// parser reads one command, and takes what that costs out of room.
type parser struct {
	from *bufio.Reader
	room int
	// charge is asked for each word's memory before that is taken.
	charge func(bytes int) error
}

// readCommand gives no words for an empty command, which Redis ignores.
func readCommand(from *bufio.Reader, room int) ([][]byte, error) {
	return (&parser{from, room, func(int) error { return nil }}).command()
}

func (p *parser) command() ([][]byte, error) {
	line, err := p.line()
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(line, []byte("*")) {
		return p.inline(line)
	}
	count, valid := integer(string(line[1:]))
	if !valid || count > int64(p.room/wordBytes) {
		return nil, protocolError("invalid multibulk length")
	}
	var words [][]byte
	for range count {
		word, err := p.bulk()
		if err != nil {
			return nil, err
		}
		words = append(words, word)
	}
	return words, nil
}

func (p *parser) line() (line []byte, err error) {
	for ; p.room > 0; p.room-- {
		c, err := p.from.ReadByte()
		if err != nil {
			return nil, err
		}
		if c == '\n' {
			return bytes.TrimSuffix(line, []byte("\r")), nil
		}
		if line = append(line, c); len(line)%linePiece == 0 {
			if err := p.charge(linePiece); err != nil {
				return nil, err
			}
		}
	}
	return nil, errOverlong
}

func (p *parser) bulk() ([]byte, error) {
	line, err := p.line()
	if err != nil {
		return nil, err
	}
	digits, marked := strings.CutPrefix(string(line), "$")
	size, valid := integer(digits)
	if !marked || !valid || size < 0 {
		return nil, protocolError("invalid bulk length")
	}
	if size > int64(p.room-wordBytes) {
		return nil, errOverlong
	}
	p.room -= int(size) + wordBytes
	if err := p.charge(int(size) + wordBytes); err != nil {
		return nil, err
	}
	word := make([]byte, size+2)
	if _, err := io.ReadFull(p.from, word); err != nil {
		return nil, err
	}
	if string(word[size:]) != "\r\n" {
		return nil, protocolError("invalid bulk length")
	}
	return word[:size], nil
}

// inline splits a line as it would be typed.
func (p *parser) inline(line []byte) (words [][]byte, err error) {
	const blanks = " \t"
	for line = bytes.TrimLeft(line, blanks); len(line) > 0; line = bytes.TrimLeft(line, blanks) {
		if p.room -= wordBytes; p.room < 0 {
			return nil, errOverlong
		}
		end := bytes.IndexAny(line, blanks+`"'`)
		if end < 0 {
			end = len(line)
		}
		word := line[:end:end]
		if line = line[end:]; len(line) > 0 && (line[0] == '"' || line[0] == '\'') {
			if word, line, err = unquote(word, line); err != nil {
				return nil, err
			}
		}
		words = append(words, word)
	}
	return words, nil
}

var escapes = map[byte]byte{'n': '\n', 'r': '\r', 't': '\t', 'b': '\b', 'a': '\a'}

// unquote appends the quoted text that begins line to word, and gives what follows it.
func unquote(word, line []byte) (whole, rest []byte, err error) {
	quote := line[0]
	for i := 1; i < len(line); i++ {
		c := line[i]
		switch next := line[i+1:]; {
		case c == quote && (len(next) == 0 || next[0] == ' ' || next[0] == '\t'):
			return word, next, nil
		case c == quote:
			return nil, nil, errQuotes
		case c == '\\' && len(next) > 0 && (quote == '"' || next[0] == quote):
			c, i = next[0], i+1
			if escaped, known := escapes[c]; known {
				c = escaped
			} else if c == 'x' && len(next) >= 3 {
				if code, err := strconv.ParseUint(string(next[1:3]), 16, 8); err == nil {
					c, i = byte(code), i+2
				}
			}
		}
		word = append(word, c)
	}
	return nil, nil, errQuotes
}
