//go:build !js

package local

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

// lockTimeout ends a call whose file is held by a process that has been paused.
const lockTimeout = 10 * time.Second

var recordsBucket = []byte("records")

// turns has a mutex for each path, since bbolt waits for a file's lock by polling.
var turns sync.Map

// boltStore is a bbolt file. That is locked for as long as it is open, so each call opens it.
type boltStore struct {
	path string
	turn *sync.Mutex
}

// OpenStore keeps a copy in a file of a folder.
func OpenStore(dir, name string) (Store, error) {
	if dir == "" {
		return nil, client.Errorf(client.CodeInvalid, "a local copy needs a folder, which no cleaner of caches empties")
	}
	path, err := filepath.Abs(filepath.Join(dir, name+".db"))
	turn, _ := turns.LoadOrStore(path, new(sync.Mutex))
	return &boltStore{path, turn.(*sync.Mutex)}, storeFailure(err)
}

func (s *boltStore) use(path string, readOnly bool, work func(*bbolt.DB) error) (err error) {
	s.turn.Lock()
	defer s.turn.Unlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped, and may have been cut short
	var file *os.File
	defer func() {
		if cause := recover(); cause != nil { // which is how bbolt tells of a damaged page
			err = errors.Join(fmt.Errorf("%w: %s: %v", errDamaged, path, cause), file.Close())
		}
	}()
	db, err := bbolt.Open(path, safefile.Secret, &bbolt.Options{ReadOnly: readOnly, Timeout: lockTimeout, OpenFile: func(path string, flags int, mode fs.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(path, flags&^os.O_CREATE, mode)
		return file, err
	}})
	if err != nil {
		return err
	}
	defer db.Close()
	return work(db)
}

// create gives the file its name only once it is whole.
func (s *boltStore) create() error {
	if err := safefile.MkdirAll(filepath.Dir(s.path)); err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(s.path), ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	var empty bytes.Buffer
	err = errors.Join(draft.Close(), s.use(draft.Name(), false, func(db *bbolt.DB) error {
		return db.View(func(tx *bbolt.Tx) error { _, err := tx.WriteTo(&empty); return err })
	}))
	if err == nil {
		err = safefile.Create(s.path, empty.Bytes(), safefile.Secret)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func keyOf(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func (s *boltStore) Read(after uint64) (records []Record, err error) {
	err = s.use(s.path, true, func(db *bbolt.DB) error {
		return db.View(func(tx *bbolt.Tx) error {
			if bucket := tx.Bucket(recordsBucket); bucket != nil {
				cursor := bucket.Cursor()
				for key, _ := cursor.Seek(keyOf(after + 1)); key != nil; key, _ = cursor.Next() {
					records = append(records, Record{binary.BigEndian.Uint64(key), bytes.Clone(bucket.Bucket(key).Get(key))})
				}
			}
			return nil
		})
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return records, err
}

var errOvertaken = errors.New("the log ends elsewhere")

func (s *boltStore) Append(last uint64, r Record, replaces bool) (bool, error) {
	if last == 0 {
		if err := s.create(); err != nil {
			return false, err
		}
	}
	err := s.use(s.path, false, func(db *bbolt.DB) error {
		return db.Update(func(tx *bbolt.Tx) error { return appendTo(tx, last, r, replaces) })
	})
	if errors.Is(err, errOvertaken) || errors.Is(err, fs.ErrNotExist) && last != 0 {
		return false, nil
	}
	return err == nil, err
}

func appendTo(tx *bbolt.Tx, last uint64, r Record, replaces bool) error {
	bucket, err := tx.CreateBucketIfNotExists(recordsBucket)
	if err != nil {
		return err
	}
	if end, _ := bucket.Cursor().Last(); !bytes.Equal(end, keyOf(last)) && (end != nil || last != 0) {
		return errOvertaken
	}
	if replaces {
		if err = tx.DeleteBucket(recordsBucket); err == nil {
			bucket, err = tx.CreateBucket(recordsBucket)
		}
	}
	if err == nil { // in a bucket of its own, since a large value would be written again with each neighbour
		bucket, err = bucket.CreateBucket(keyOf(r.Number))
	}
	if err != nil {
		return err
	}
	return bucket.Put(keyOf(r.Number), r.Data)
}

func (*boltStore) Nudged() <-chan struct{} { return nil }
func (*boltStore) Close()                  {}

// Erase removes a copy's file, whatever state it is in.
func Erase(dir, name string) error {
	store, err := OpenStore(dir, name)
	if err != nil {
		return err
	}
	if err := os.Remove(store.(*boltStore).path); !errors.Is(err, fs.ErrNotExist) {
		return storeFailure(err)
	}
	return nil
}
