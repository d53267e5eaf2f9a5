package peer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/lanternfield/ringcohort/internal/store"
)

// A bad sector, or a checksum of the file system's own, makes a read fail. So does a loose cable, which harms
// no file. So such a store counts as damaged only if the next start, which reads all of it, fails again.

// unreadableMark, in data/, asks for that.
const unreadableMark = "UNREADABLE"

func isFailedRead(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && (errors.Is(failed, syscall.EIO) || errors.Is(failed, syscall.EBADMSG))
}

// noteIfUnreadable gives the fault that ends the peer, with what the next start will do about it.
func (p *Peer) noteIfUnreadable(err error) error {
	if !isFailedRead(err) || p.leaveMark(unreadableMark) != nil {
		return err
	}
	return fmt.Errorf("%w. If a file still cannot be read at the next start, the peer goes on without it, and catches up from others", err)
}

// stillUnreadable takes the mark away. If the store is not then set aside, the next failed read leaves it again.
func (p *Peer) stillUnreadable() bool {
	if _, err := p.files.Stat(p.inData(unreadableMark)); err != nil || p.files.Remove(p.inData(unreadableMark)) != nil {
		return false
	}
	if synced := p.home.path(syncedFile); p.cannotRead(synced) {
		_ = p.files.Remove(synced) // the store then counts as having lost writes
	}
	names, _ := store.Files(p.files, p.inData("")) // opening the store fails too, and says why
	return slices.ContainsFunc(names, func(name string) bool { return p.cannotRead(p.inData(name)) })
}

func (p *Peer) cannotRead(path string) bool {
	file, err := p.files.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, struct{ io.Reader }{file}) // a file's own WriteTo would rename the error
	return isFailedRead(err)
}
