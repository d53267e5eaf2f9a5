package redis

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/safefile"
)

const (
	// A note is a write's digest, its number, and when it was noted, or 0 once its caller has heard.
	noteBytes = 24
	// rewriteAfter is how many notes the file may have beyond twice those that stand.
	rewriteAfter = 1 << 16
)

// notes keeps, in a file, the writes whose callers may not have heard, so that a gateway's successor expects their resends.
// The file is not synced: it outlasts the process, and not the machine. A nil notes keeps nothing.
type notes struct {
	mu      sync.Mutex
	path    string
	file    *os.File
	written int
	last    uint64
	open    map[*sending]note
}

type note struct {
	number uint64
	at     time.Time
}

// KeepNotesIn has the server expect the resends of what the last one with this file and token left unanswered. Call it before Serve.
func (s *Server) KeepNotesIn(path string) error {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n := &notes{path: path, open: map[*sending]note{}}
	s.unheard.notes = n
	s.unheard.add(leftIn(data)...)
	return n.rewrite()
}

// leftIn gives the writes that were still expected at the last note.
func leftIn(data []byte) (left []*sending) {
	standing, newest := map[uint64][]byte{}, int64(0)
	for record := range slices.Chunk(data[:len(data)-len(data)%noteBytes], noteBytes) {
		number, at := binary.BigEndian.Uint64(record[8:]), int64(binary.BigEndian.Uint64(record[16:]))
		if standing[number], newest = record, max(newest, at); at == 0 {
			delete(standing, number)
		}
	}
	for _, record := range standing {
		if time.Duration(newest-int64(binary.BigEndian.Uint64(record[16:]))) < 2*resendWait {
			w := &sending{digest: digest(binary.BigEndian.Uint64(record)), from: new(trail), ended: make(chan struct{})}
			close(w.ended)
			left = append(left, w)
		}
	}
	return left
}

func appendNote(to []byte, w *sending, number uint64, at int64) []byte {
	for _, field := range [...]uint64{uint64(w.digest), number, uint64(at)} {
		to = binary.BigEndian.AppendUint64(to, field)
	}
	return to
}

// put comes before a write is run, and again if its caller hangs up.
func (n *notes) put(writes ...*sending) {
	n.change(writes, func(news []byte, w *sending) []byte {
		one, noted := n.open[w]
		if !noted {
			n.last++
			one.number = n.last
		}
		one.at = time.Now()
		n.open[w] = one
		return appendNote(news, w, one.number, one.at.UnixNano())
	})
}

func (n *notes) drop(writes ...*sending) {
	n.change(writes, func(news []byte, w *sending) []byte {
		if one, noted := n.open[w]; noted {
			delete(n.open, w)
			return appendNote(news, w, one.number, 0)
		}
		return news
	})
}

// change goes on if the disk fails. The client refuses writes then, since its own notes lie beside these.
func (n *notes) change(writes []*sending, one func([]byte, *sending) []byte) {
	if n == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	var news []byte
	for _, w := range writes {
		news = one(news, w)
	}
	if len(news) == 0 || n.file == nil {
		return
	}
	n.written += len(news) / noteBytes
	if _, err := n.file.Write(news); err != nil || n.written > 2*len(n.open)+rewriteAfter {
		_ = n.rewrite()
	}
}

func (n *notes) rewrite() error {
	var standing []byte
	for w, one := range n.open {
		if time.Since(one.at) < 2*resendWait {
			standing = appendNote(standing, w, one.number, one.at.UnixNano())
		} else {
			delete(n.open, w)
		}
	}
	if err := safefile.Write(n.path, standing, safefile.Secret); err != nil {
		return err
	}
	file, err := os.OpenFile(n.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_ = n.file.Close() // there may be none
		n.file, n.written = file, len(n.open)
	}
	return err
}
