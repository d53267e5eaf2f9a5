package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"os"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

// stage is a set of keys on disk, sorted by position. Each has some text, which lies in a file in the order of its coming.
type stage struct {
	*table
	texts   *os.File
	discard func()
	writer  *bufio.Writer
	size    int64
	count   int
}

// staged is what a stage knows of a key without reading its text.
type staged struct {
	slot slot
	// number is the key's line in the file, or its version in the app.
	number         int64
	offset, length int64
	// ops and weight are for batching, and bytes is what the key takes of a quota. One with no ops is passed over.
	ops, weight, bytes int64
}

func (s *staged) fields() []*int64 {
	return []*int64{&s.offset, &s.length, &s.ops, &s.weight, &s.bytes}
}

func (s *staged) key() []byte { return binary.BigEndian.AppendUint64(s.slot[:], uint64(s.number)) }

// small implies that it is written in one step.
func (s *staged) small() bool { return s.ops <= batchItems && s.weight <= batchWeight/2 }

func stagedAt(c cursor) staged {
	s, value := staged{slot: slot(c.Key()), number: int64(binary.BigEndian.Uint64(c.Key()[len(slot{}):]))}, c.Value()
	for _, field := range s.fields() {
		number, length := binary.Uvarint(value)
		*field, value = int64(number), value[length:]
	}
	return s
}

func newStage(locate func(string) ring.Position) (s *stage, err error) {
	s = new(stage)
	if s.texts, s.discard, err = safefile.Scratch(); err != nil {
		return nil, err
	}
	if s.table, err = newTable(locate); err != nil {
		s.discard()
		return nil, err
	}
	s.writer = bufio.NewWriterSize(s.texts, 1<<16)
	return s, nil
}

func (s *stage) close() {
	s.table.close()
	s.discard()
}

// add is not safe for concurrent use.
func (s *stage) add(key string, text []byte, row staged) error {
	row.slot, row.offset, row.length = s.slotOf(key), s.size, int64(len(text))
	value := make([]byte, 0, 32)
	for _, field := range row.fields() {
		value = binary.AppendUvarint(value, uint64(*field))
	}
	s.set(row.key(), value)
	if s.size += row.length; row.ops > 0 {
		s.count++
	}
	_, err := s.writer.Write(text)
	return cmp.Or(err, s.err())
}

// seal comes between the last add and the first read.
func (s *stage) seal() error { return s.writer.Flush() }

// each visits the rows from a key of the table on, while visit returns true.
func (s *stage) each(from []byte, visit func(staged) bool) error {
	c := s.cursor()
	for more := c.SeekGE(from); more && visit(stagedAt(c)); {
		more = c.Next()
	}
	return c.close()
}

// next gives up to so many of a span's rows, from a key of the table on.
func (s *stage) next(span ring.Arc, from []byte, most int) (rows []staged, err error) {
	if start := slotAt(span.Start); bytes.Compare(from, start[:]) < 0 {
		from = start[:]
	}
	err = s.each(from, func(row staged) bool {
		within := span.Contains(row.slot.position())
		if within && row.ops > 0 {
			rows = append(rows, row)
		}
		return within && len(rows) < most
	})
	return rows, err
}

// find looks up a page's keys. It gives a zero row for each that it lacks.
func (s *stage) find(entries []ringcohort.Entry) ([]staged, error) {
	c, rows := s.cursor(), make([]staged, len(entries))
	for i := range entries {
		if c.seek(s.slotOf(entries[i].Key)) != nil {
			rows[i] = stagedAt(c)
		}
	}
	return rows, c.close()
}

func (s *stage) text(row staged) ([]byte, error) {
	text := make([]byte, row.length)
	_, err := s.texts.ReadAt(text, row.offset)
	return text, err
}

// entry reads a row whose text is a line of an export.
func (s *stage) entry(row staged) (e *entry, err error) {
	e = &entry{line: int(row.number)}
	if e.text, err = s.text(row); err == nil {
		e.key, e.want, err = parse(e.text)
	}
	return e, err
}
