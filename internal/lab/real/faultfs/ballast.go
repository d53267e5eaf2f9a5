package faultfs

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A store's ballast, for all of a host's peers, would be most of its disk. So it is only a note of
// the room that it stands for. A sparse file would not do: copies and some file systems fill it in.
const (
	ballastNote  = "ballast of %020d bytes"
	maxNoteBytes = 64
)

type ballast struct {
	vfs.File
	disk *FS
	name string
	size int64
	// grown is set while size is ahead of the note.
	grown bool
}

// OpenReadWrite implements vfs.FS. Only a store's ballast and its sync mark are opened so.
func (d *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return &ballast{File: f, disk: d, name: name, size: roomOf(name)}, err
}

func (b *ballast) Preallocate(offset, length int64) error {
	if !b.disk.take(offset + length - b.size) {
		return noSpace(b.name)
	}
	b.size, b.grown = max(b.size, offset+length), true
	return nil
}

func (b *ballast) Truncate(size int64) error {
	if err := b.Preallocate(0, size); err != nil {
		return err
	}
	b.disk.freed.Add(b.size - size)
	b.size, b.grown = size, false
	return os.WriteFile(b.name, fmt.Appendf(nil, ballastNote, size), 0o600)
}

func (b *ballast) Close() (err error) {
	if b.grown {
		err = b.Truncate(b.size)
	}
	return errors.Join(err, b.File.Close())
}

func (b *ballast) Stat() (vfs.FileInfo, error) {
	info, err := b.File.Stat()
	return resized{info, b.size}, err
}

type resized struct {
	vfs.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }

// roomOf is what removing a file gives back.
func roomOf(name string) (bytes int64) {
	info, err := os.Stat(name)
	if err != nil {
		return 0
	}
	if info.Size() <= maxNoteBytes {
		note, _ := os.ReadFile(name) // what cannot be read is no note
		if _, err := fmt.Sscanf(string(note), ballastNote, &bytes); err == nil {
			return bytes
		}
	}
	return info.Size()
}
