package backup

import (
	"bufio"
	"bytes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

const (
	spoolHeading = "unfinished ringcohort export %d of %x in %x\n"
	// A spool of an earlier spoolFormat is emptied, and its keys are read again.
	spoolFormat = 4
	// A frame is its length, a nonce, and some sealed rows.
	lengthBytes = 4
	frameHeader = lengthBytes + chacha20poly1305.NonceSizeX
)

// A frame's seal says what it is for, so that a resumed export takes no sorted copy for a newer read.
type purpose string

const (
	ofReads purpose = "reads"
	ofRun   purpose = "run"
)

// spool keeps an export's lines on disk, sealed, until it is complete. After a heading, the file has
// a frame for each page or get, and a key's last row counts. Versions never repeat, so whatever an
// interrupted export left is still good for the keys that have not changed.
type spool struct {
	file        *os.File
	sealer      cipher.AEAD
	start, size int64
	held        index
	hasMembers  bool
}

// row is one key as it was read.
type row struct {
	key, line []byte
	// number is its version. In a run, it is where the frame lies that has a line which was left out.
	number uint64
}

func (r row) appendTo(rows []byte) []byte {
	rows = append(binary.AppendUvarint(rows, uint64(len(r.key))), r.key...)
	rows = append(binary.AppendUvarint(rows, uint64(len(r.line))), r.line...)
	return binary.AppendUvarint(rows, r.number)
}

// cutRow trusts its input, which this program sealed.
func cutRow(rows []byte) (r row, rest []byte) {
	r.key, rows = cutField(rows)
	r.line, rows = cutField(rows)
	var n int
	r.number, n = binary.Uvarint(rows)
	return r, rows[n:]
}

func cutField(rows []byte) (field, rest []byte) {
	length, n := binary.Uvarint(rows)
	return rows[n:][:length], rows[n:][length:]
}

func (s *spool) rowsOf(entries []ringcohort.Entry) (rows []byte, err error) {
	var line bytes.Buffer
	write := txnjson.Writer(&line)
	for i := range entries {
		entry := &entries[i]
		line.Reset()
		r := recordOf(entry.Key, entry.Result)
		if !s.hasMembers {
			_, r.Plain = client.ParseRecord(entry.Key)
		}
		if err := write(&r); err != nil {
			return nil, err
		}
		rows = row{[]byte(entry.Key), bytes.TrimSpace(line.Bytes()), entry.Version}.appendTo(rows)
	}
	return rows, nil
}

// openSpool takes over what file holds, if it came from the same app.
func openSpool(file *os.File, app *ringcohort.App, locate func(string) ring.Position) (*spool, error) {
	heading := func(format int) string { return fmt.Sprintf(spoolHeading, format, app.Grant.Card.App[:], app.Ring[:]) }
	first, _ := bufio.NewReader(file).ReadSlice('\n')
	if !slices.Contains([]string{"", heading(1), heading(2), heading(3), heading(spoolFormat)}, string(first)) {
		return nil, txnjson.Invalid("%s is not an unfinished export of this app: move it away, or choose another name", file.Name())
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	key, _ := hkdf.Key(sha256.New, app.Signing[:], nil, "ringcohort spool 1", chacha20poly1305.KeySize) // fails only for a huge length
	s := &spool{file: file, hasMembers: app.Members, start: int64(len(heading(spoolFormat))), size: size}
	if s.held.table, err = newTable(locate); err != nil {
		return nil, err
	}
	s.sealer, _ = chacha20poly1305.NewX(key) // fails only for a wrong size of key
	// This stops at a frame that a crash has torn, or that is of another format or purpose.
	s.size, _ = s.eachRead(func(r row, _ int64) error {
		s.held.set(string(r.key), r.number)
		s.held.resumed = true
		return nil
	})
	if _, err = file.WriteAt([]byte(heading(spoolFormat)), 0); err == nil {
		err = file.Truncate(s.size)
	}
	if err != nil {
		s.held.close()
		return nil, err
	}
	return s, nil
}

// eachRead visits the rows in the order of their reading, each with its frame's offset. It returns how far it got.
func (s *spool) eachRead(visit func(r row, frame int64) error) (offset int64, err error) {
	end := s.size
	for offset = s.start; offset < end; {
		rows, next, err := s.frameAt(offset, ofReads)
		for len(rows) > 0 && err == nil {
			var r row
			r, rows = cutRow(rows)
			err = visit(r, offset)
		}
		if err != nil {
			return offset, err
		}
		offset = next
	}
	return offset, nil
}

func (s *spool) frameAt(offset int64, p purpose) (rows []byte, next int64, err error) {
	var header [frameHeader]byte
	if _, err := s.file.ReadAt(header[:], offset); err != nil {
		return nil, 0, err
	}
	offset += frameHeader
	sealed := make([]byte, min(int64(binary.BigEndian.Uint32(header[:])), s.size-offset))
	if _, err := s.file.ReadAt(sealed, offset); err != nil {
		return nil, 0, err
	}
	if rows, err = s.sealer.Open(sealed[:0], header[lengthBytes:], sealed, []byte(p)); err != nil {
		return nil, 0, errors.New(s.file.Name() + " was damaged while the export ran")
	}
	return rows, offset + int64(len(sealed)), nil
}

func (s *spool) appendFrame(rows []byte, p purpose) error {
	header := make([]byte, frameHeader, frameHeader+len(rows)+s.sealer.Overhead())
	binary.BigEndian.PutUint32(header, uint32(len(rows)+s.sealer.Overhead()))
	_, _ = rand.Read(header[lengthBytes:]) // it never fails
	frame := s.sealer.Seal(header, header[lengthBytes:], rows, []byte(p))
	if _, err := s.file.WriteAt(frame, s.size); err != nil {
		return err
	}
	s.size += int64(len(frame))
	return nil
}

// put records what rowsOf made.
func (s *spool) put(rows []byte) error {
	if len(rows) == 0 {
		return nil
	}
	err := s.appendFrame(rows, ofReads)
	for len(rows) > 0 && err == nil {
		var r row
		r, rows = cutRow(rows)
		s.held.set(string(r.key), r.number)
	}
	return err
}
