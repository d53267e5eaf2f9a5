package faultfs

import (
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
}

// OpenReadWrite implements vfs.FS. Only a store's ballast and its sync mark are opened so.
func (d *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return ballast{f, d, name}, err
}

func (b ballast) Preallocate(offset, length int64) error {
	return b.Truncate(max(offset+length, roomOf(b.name)))
}

func (b ballast) Truncate(size int64) error {
	growth := size - roomOf(b.name)
	if !b.disk.take(growth) {
		return noSpace(b.name)
	}
	b.disk.freed.Add(max(-growth, 0))
	return os.WriteFile(b.name, fmt.Appendf(nil, ballastNote, size), 0o600)
}

func (b ballast) Stat() (vfs.FileInfo, error) {
	info, err := b.File.Stat()
	return resized{info, roomOf(b.name)}, err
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
