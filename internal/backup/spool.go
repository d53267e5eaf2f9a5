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
	"maps"
	"os"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

const (
	spoolHeading = "unfinished ringcohort export %d of %x in %x\n"
	// spoolFormat 1 was not sealed. Such a spool is emptied.
	spoolFormat = 2
	// A frame is its length, a nonce, and a sealed version and line.
	lengthBytes  = 4
	versionBytes = 8
	frameHeader  = lengthBytes + chacha20poly1305.NonceSizeX
)

// spool keeps an export's lines on disk, sealed, until it is complete. After a heading, the file has
// a frame for each read, and a key's last one counts. Versions never repeat, so whatever an
// interrupted export left is still good for the keys that have not changed.
type spool struct {
	file   *os.File
	sealer cipher.AEAD
	size   int64
	held   map[string]spooled
}

type spooled struct {
	version uint64
	counter bool
	offset  int64
}

// openSpool takes over what file holds, if it came from the same app.
func openSpool(file *os.File, app *ringcohort.App) (*spool, error) {
	heading := func(format int) string { return fmt.Sprintf(spoolHeading, format, app.Grant.Card.App[:], app.Ring[:]) }
	first, _ := bufio.NewReader(file).ReadSlice('\n')
	if !slices.Contains([]string{"", heading(1), heading(spoolFormat)}, string(first)) {
		return nil, txnjson.Invalid("%s is not an unfinished export of this app: move it away, or choose another name", file.Name())
	}
	key, _ := hkdf.Key(sha256.New, app.Signing[:], nil, "ringcohort spool 1", chacha20poly1305.KeySize) // fails only for a huge length
	s := &spool{file: file, size: int64(len(heading(spoolFormat))), held: map[string]spooled{}}
	s.sealer, _ = chacha20poly1305.NewX(key) // fails only for a wrong size of key
	for string(first) == heading(spoolFormat) && s.recall() {
	}
	if _, err := file.WriteAt([]byte(heading(spoolFormat)), 0); err != nil {
		return nil, err
	}
	return s, file.Truncate(s.size)
}

// recall notes the next frame, and reports false at the end or at one that a crash has torn.
func (s *spool) recall() bool {
	version, line, size, err := s.frameAt(s.size)
	if err != nil {
		return false
	}
	key, r, err := parse(line)
	if err != nil {
		return false
	}
	r.Version = version
	s.note(key, r, size)
	return true
}

func (s *spool) frameAt(offset int64) (version uint64, line []byte, size int, err error) {
	var header [frameHeader]byte
	if _, err := s.file.ReadAt(header[:], offset); err != nil {
		return 0, nil, 0, err
	}
	sealed, err := io.ReadAll(io.NewSectionReader(s.file, offset+frameHeader, int64(binary.BigEndian.Uint32(header[:]))))
	if err != nil {
		return 0, nil, 0, err
	}
	plain, err := s.sealer.Open(sealed[:0], header[lengthBytes:], sealed, nil)
	if err != nil {
		return 0, nil, 0, errors.New(s.file.Name() + " was damaged while the export ran")
	}
	return binary.BigEndian.Uint64(plain), plain[versionBytes:], frameHeader + len(sealed), nil
}

func (s *spool) note(key string, r ringcohort.Result, size int) {
	s.held[key] = spooled{r.Version, r.Kind == ringcohort.KindCounter, s.size}
	s.size += int64(size)
}

// put records a read.
func (s *spool) put(key string, r ringcohort.Result) error {
	if !r.Found {
		delete(s.held, key)
		return nil
	}
	plain := bytes.NewBuffer(binary.BigEndian.AppendUint64(nil, r.Version))
	if err := txnjson.Write(plain, recordOf(key, r)); err != nil {
		return err
	}
	header := make([]byte, frameHeader)
	binary.BigEndian.PutUint32(header, uint32(plain.Len()+s.sealer.Overhead()))
	_, _ = rand.Read(header[lengthBytes:]) // it never fails
	frame := s.sealer.Seal(header, header[lengthBytes:], plain.Bytes(), nil)
	if _, err := s.file.WriteAt(frame, s.size); err != nil {
		return err
	}
	s.note(key, r, len(frame))
	return nil
}

func (s *spool) keys() []string { return slices.Sorted(maps.Keys(s.held)) }

// eachLine visits each key's last line, without its end, in the order of the keys.
func (s *spool) eachLine(visit func(line []byte)) error {
	for _, key := range s.keys() {
		_, line, _, err := s.frameAt(s.held[key].offset)
		if err != nil {
			return err
		}
		visit(bytes.TrimSpace(line))
	}
	return nil
}
