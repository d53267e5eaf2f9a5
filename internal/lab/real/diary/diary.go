// Package diary keeps a host's record on its disk as it grows, so that the record survives the
// power losses that it is there to judge.
//
// A write that belongs in the history is on disk before it is sent. So a crash may lose a write's
// outcome, which is then unknown, but never the fact that it was tried.
package diary

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// FlushEvery is how often the owner should call Flush.
const FlushEvery = 100 * time.Millisecond

// page is one flush. A volume is the pages of one run of the program.
type page struct {
	At      time.Duration
	Piece   record.Record
	Sending []record.Op
}

// Diary is a volume that is being written. Its methods may be called from any goroutine.
type Diary struct {
	recorder *record.Recorder
	now      func() time.Duration

	mu      sync.Mutex
	sending []record.Op
	// noted and durable count the writes that Sending has been told of.
	noted, durable atomic.Uint64

	writing sync.Mutex
	file    *os.File
	failed  bool
	// volumes are the earlier ones and this, so that a disk that fails or fills costs no record.
	volumes []*bytes.Buffer
	encoder *gob.Encoder
}

func volume(dir string, n int) string { return filepath.Join(dir, fmt.Sprintf("diary-%d.gob", n)) }

// Begin starts a directory's next volume. It takes over what the recorder notes.
func Begin(dir string, recorder *record.Recorder, now func() time.Duration) (*Diary, error) {
	earlier, err := readVolumes(dir)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(volume(dir, len(earlier)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	own := new(bytes.Buffer)
	d := &Diary{recorder: recorder, now: now, file: file, volumes: append(earlier, own), encoder: gob.NewEncoder(own)}
	parent, err := vfs.Default.OpenDir(dir)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	d.Flush()
	return d, errors.Join(parent.Sync(), parent.Close())
}

// Sending notes a write that is about to be sent.
func (d *Diary) Sending(op record.Op) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sending = append(d.sending, op)
	d.noted.Add(1)
}

// Settle returns once every write that has been noted is on disk, or the context has ended.
func (d *Diary) Settle(ctx context.Context) {
	noted := d.noted.Load()
	if d.durable.Load() >= noted {
		return
	}
	settled := make(chan struct{})
	go func() {
		defer close(settled)
		d.writing.Lock()
		defer d.writing.Unlock()
		if d.durable.Load() < noted {
			d.flush()
		}
	}()
	select {
	case <-settled:
	case <-ctx.Done():
	}
}

// Flush puts all that has been noted on disk. A failure is noted as a problem.
func (d *Diary) Flush() {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.flush()
}

func (d *Diary) flush() {
	d.mu.Lock()
	p, noted := page{At: d.now(), Sending: d.sending}, d.noted.Load()
	d.sending = nil
	d.mu.Unlock()
	p.Piece = *d.recorder.Drain() // after the writes are taken, so that it has all their keys
	p.Piece.Scenario = nil
	own := d.volumes[len(d.volumes)-1]
	written := own.Len()
	_ = d.encoder.Encode(&p) // plain data, into memory
	if !d.failed {
		_, err := d.file.Write(own.Bytes()[written:])
		if err = errors.Join(err, d.file.Sync()); err != nil {
			d.failed = true
			d.recorder.Problem("the diary would not survive a crash after %v: %v", p.At.Round(time.Second), err)
		}
	}
	d.durable.Store(noted)
}

// Pieces is a copy of all that the run has noted, as in Past. It may be called after Close.
func (d *Diary) Pieces() []*record.Record {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.flush()
	return decode(d.volumes).Pieces
}

// Close ends the volume.
func (d *Diary) Close() error {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.flush()
	d.failed = true
	return d.file.Close()
}

// Past is what a directory's volumes hold.
type Past struct {
	Volumes int
	// Until is the time of the last page.
	Until time.Duration
	// Pieces have no Scenario. The last has the writes whose outcomes were lost.
	Pieces []*record.Record
}

// Read takes each volume up to its last whole page.
func Read(dir string) (*Past, error) {
	volumes, err := readVolumes(dir)
	return decode(volumes), err
}

func readVolumes(dir string) (volumes []*bytes.Buffer, err error) {
	for {
		data, err := os.ReadFile(volume(dir, len(volumes)))
		if errors.Is(err, fs.ErrNotExist) {
			return volumes, nil
		} else if err != nil {
			return nil, err
		}
		volumes = append(volumes, bytes.NewBuffer(data))
	}
}

func decode(volumes []*bytes.Buffer) *Past {
	type call struct {
		app     int32
		request uint64
		start   time.Duration
	}
	past, sent, ended := &Past{Volumes: len(volumes)}, []record.Op{}, map[call]bool{}
	for _, v := range volumes {
		for decoder := gob.NewDecoder(bytes.NewReader(v.Bytes())); ; {
			p := new(page)
			if decoder.Decode(p) != nil { // the end, or a page that a crash tore
				break
			}
			past.Until, past.Pieces, sent = p.At, append(past.Pieces, &p.Piece), append(sent, p.Sending...)
			for _, op := range p.Piece.Ops {
				ended[call{op.App, op.Request, op.Start}] = true
			}
		}
	}
	lost := slices.DeleteFunc(sent, func(op record.Op) bool { return ended[call{op.App, op.Request, op.Start}] })
	for i := range lost {
		lost[i].Outcome, lost[i].End = record.Hung, lost[i].Start
	}
	past.Pieces = append(past.Pieces, &record.Record{Ops: lost})
	return past
}
