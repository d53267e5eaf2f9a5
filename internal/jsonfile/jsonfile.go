// Package jsonfile reads and writes the small files that people keep and pass round. A write is
// durable and all or nothing.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The modes of files.
const (
	Secret fs.FileMode = 0o600
	Public fs.FileMode = 0o644
)

// Read refuses fields that T lacks, so that a file of another kind is never taken for an empty T.
func Read[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	value := new(T)
	if err = decoder.Decode(value); errors.Is(err, io.EOF) {
		err = errors.New("it is empty")
	} else if err == nil {
		if _, next := decoder.Token(); !errors.Is(next, io.EOF) {
			err = errors.New("more follows the end of its JSON")
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or is not the kind of file wanted here: %w", path, err)
	}
	return value, nil
}

// ReadOptional gives the zero T if there is no file.
func ReadOptional[T any](path string) (*T, error) {
	value, err := Read[T](path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(T), nil
	}
	return value, err
}

// Write replaces a file, and makes its directory, private to its owner, if need be.
func Write(path string, value any, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return Replace(path, mode, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}

// Replace leaves an earlier file as it is until all that write gives is on the disk.
func Replace(path string, mode fs.FileMode, write func(io.Writer) error) error {
	dir := filepath.Dir(path)
	file, err := os.CreateTemp(dir, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	parent, err := vfs.Default.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Create is Write for a file that must not be there yet, such as a private key.
func Create(path string, value any, mode fs.FileMode) error {
	if Exists(path) {
		return fmt.Errorf("%s is already there, and will not be overwritten: choose another place", path)
	}
	return Write(path, value, mode)
}

// Exists reports whether there is anything at a path.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
