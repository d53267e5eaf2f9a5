package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// To read who owns a store, Pebble must open it, which changes its files, and a damaged one cannot say at all.
// So the owner is also in the name of an empty file. A store of version 0.4 or earlier gets that at its owner's next start.

const ownerPrefix = "owner-"

func ownerFile(owner []byte) string { return fmt.Sprintf("%s%.8x", ownerPrefix, owner) }

func errOthers(dir string, theirs string, owner []byte) error {
	return fmt.Errorf("the store in %s belongs to peer %.8s, and this is peer %.4x: put each back in its own home, "+
		"or move this one away, and the peer will copy its arcs afresh", dir, theirs, owner)
}

// CheckOwner refuses a directory that has another peer's store, and changes nothing.
func CheckOwner(files vfs.FS, dir string, owner []byte) error {
	names, _ := listOwn(files, dir, 0) // opening the store fails too, and says why
	i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, ownerPrefix) })
	if i < 0 || slices.Contains(names, ownerFile(owner)) {
		return nil
	}
	return errOthers(dir, strings.TrimPrefix(names[i], ownerPrefix), owner)
}

// nameOwner may fail, since checkOrigin has the last word.
func (s *Store) nameOwner() {
	path := s.files.PathJoin(s.config.Dir, ownerFile(s.config.Owner))
	if _, err := s.files.Stat(path); err == nil || s.config.Owner == nil {
		return
	}
	if file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Close()
	}
}
