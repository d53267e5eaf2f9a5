package local

import (
	"encoding/binary"
	"time"
)

// codec writes fields to a buffer, or reads them back, so one function describes each stored type both ways.
// A read text is a part of the input, so reading a row allocates nothing.
type codec struct {
	out     []byte
	in      string
	reading bool
	// short is set once a read has passed the end.
	short bool
}

func reading(in string) *codec { return &codec{in: in, reading: true} }

func (c *codec) uint(n *uint64) {
	if !c.reading {
		c.out = binary.AppendUvarint(c.out, *n)
		return
	}
	*n = 0
	for i := 0; i < len(c.in); i++ {
		if *n |= uint64(c.in[i]&0x7f) << (7 * i); c.in[i] < 0x80 {
			c.in = c.in[i+1:]
			return
		}
	}
	*n, c.in, c.short = 0, "", true
}

func integer[N ~int | ~int64](c *codec, n *N) {
	u := uint64(*n)
	if c.uint(&u); c.reading {
		*n = N(u)
	}
}

func (c *codec) length(n int) int {
	u := uint64(n)
	if c.uint(&u); c.reading && u > uint64(len(c.in)) {
		u, c.in, c.short = 0, "", true
	}
	return int(u)
}

func (c *codec) text(s *string) {
	if n := c.length(len(*s)); c.reading {
		*s, c.in = c.in[:n], c.in[n:]
	} else {
		c.out = append(c.out, *s...)
	}
}

func (c *codec) bytes(b *[]byte) {
	if n := c.length(len(*b)); !c.reading {
		c.out = append(c.out, *b...)
	} else if n > 0 {
		*b, c.in = []byte(c.in[:n]), c.in[n:]
	}
}

func (c *codec) bool(b *bool) {
	var n uint64
	if *b {
		n = 1
	}
	if c.uint(&n); c.reading {
		*b = n != 0
	}
}

// time keeps milliseconds.
func (c *codec) time(t *time.Time) {
	ms := millis(*t)
	if integer(c, &ms); c.reading {
		*t = timeOf(ms)
	}
}

func millis(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func timeOf(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

func optional[T any](c *codec, p **T, code func(*T)) {
	present := *p != nil
	if c.bool(&present); present && c.reading {
		*p = new(T)
	}
	if present {
		code(*p)
	}
}

func list[T any](c *codec, items *[]T, code func(*T, *codec)) {
	if n := c.length(len(*items)); c.reading && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		code(&(*items)[i], c)
	}
}
