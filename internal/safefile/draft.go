package safefile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// maxLinks ends a loop of symbolic links.
const maxLinks = 40

// Draft is a file being written, which nobody sees until Commit.
type Draft struct {
	file *os.File
	// path is "" if file is a pipe or a device, which is written to directly.
	path string
	// temp is the name that file has, or gets just before it is renamed to path.
	temp    string
	unnamed bool
	// contents is what will be written, if known: the only secrets that path may hold.
	contents []byte
}

// Begin finds out now whether path can be written, so that a command can refuse before it acts.
// Follow it with a deferred Discard.
func Begin(path string, mode fs.FileMode) (*Draft, error) { return begin(path, mode, nil) }

func begin(path string, mode fs.FileMode, contents []byte) (*Draft, error) {
	old, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case old.IsDir():
		return nil, fmt.Errorf("%s is a directory: give a file's name", path)
	case !old.Mode().IsRegular():
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		return &Draft{file: file}, err
	case old.Mode().Perm()&^mode&0o007 == 0 || mode == Public:
		mode = old.Mode().Perm()
	}
	if err := keepsSecrets(path, contents); err != nil {
		return nil, err
	}
	if stream := standardStream(old); stream != nil {
		return &Draft{file: stream}, nil
	}
	d := &Draft{contents: contents}
	if d.path, err = Resolve(path); err != nil {
		return nil, err
	}
	if err := d.open(mode, old); err != nil {
		return nil, fmt.Errorf("cannot write %s: %w", path, err)
	}
	return d, nil
}

// standardStream recognises /dev/stdout when it is redirected to a file, which a rename would cut
// off from the rest of the output.
func standardStream(info fs.FileInfo) *os.File {
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if own, err := stream.Stat(); err == nil && os.SameFile(own, info) {
			return stream
		}
	}
	return nil
}

func (d *Draft) open(mode fs.FileMode, old fs.FileInfo) (err error) {
	dir := filepath.Dir(d.path)
	d.temp = filepath.Join(dir, ".ringcohort-"+rand.Text())
	d.file = openUnnamed(dir)
	d.unnamed = d.file != nil
	if !d.unnamed {
		if d.file, err = os.OpenFile(d.temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, Secret); err != nil {
			return errors.Unwrap(err)
		}
	}
	if err := errors.Join(inheritOwner(d.file, dir, old, mode), d.file.Chmod(mode)); err != nil {
		d.Discard()
		return err
	}
	return nil
}

// Resolve gives the file that a path leads to through symbolic links. The file need not exist.
func Resolve(path string) (string, error) {
	for range maxLinks {
		parent, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(parent + ".")
		if err != nil {
			return "", fmt.Errorf("cannot write %s: %w", path, err)
		}
		path = filepath.Join(dir, name)
		target, err := os.Readlink(path)
		if err != nil {
			return path, nil //nolint:nilerr // it is not a link
		}
		if !filepath.IsAbs(target) {
			target = dir + string(filepath.Separator) + target
		}
		if !mayFollow(path, target) {
			return "", fmt.Errorf("%s is another user's link to something that is not theirs, and will not be followed", path)
		}
		path = target
	}
	return "", fmt.Errorf("%s is in a loop of symbolic links", path)
}

// Path is the file that Commit makes, or "" if the draft goes straight to a pipe or a device.
func (d *Draft) Path() string { return d.path }

func (d *Draft) Write(data []byte) (int, error) {
	n, err := d.file.Write(data)
	if err != nil && d.path != "" {
		err = fmt.Errorf("cannot write %s: %w", d.path, errors.Unwrap(err))
	}
	return n, err
}

// Commit puts the file in place.
func (d *Draft) Commit() error {
	return d.commit(func() error {
		// A long write gives a secret time to arrive.
		if err := keepsSecrets(d.path, d.contents); err != nil {
			return err
		}
		return os.Rename(d.temp, d.path)
	})
}

func (d *Draft) commitNew() error {
	return d.commit(func() error {
		if os.Link(d.temp, d.path) == nil {
			return os.Remove(d.temp)
		}
		if _, err := os.Lstat(d.path); err == nil {
			return existsError(d.path)
		}
		// FAT and Android have no hard links.
		return os.Rename(d.temp, d.path)
	})
}

func (d *Draft) commit(place func() error) error {
	if d.path == "" {
		return nil
	}
	err := d.file.Sync()
	if err == nil && d.unnamed {
		err = nameUnnamed(d.file, d.temp)
	}
	if err := errors.Join(err, d.file.Close()); err != nil {
		return fmt.Errorf("cannot write %s: %w", d.path, err)
	}
	if err := place(); err != nil {
		return err
	}
	return syncDir(filepath.Dir(d.path))
}

// Discard removes whatever has not been committed.
func (d *Draft) Discard() {
	if d.file != os.Stdout && d.file != os.Stderr {
		d.file.Close()
	}
	if d.temp != "" {
		os.Remove(d.temp)
	}
}
