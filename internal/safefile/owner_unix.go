//go:build unix

package safefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

func ownerOf(info fs.FileInfo) (uid, gid int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// isShared is true of /tmp, where a name proves nothing about who should have the file.
func isShared(dir fs.FileInfo) bool { return dir.Mode()&fs.ModeSticky != 0 }

// Adopt gives what root has just made to the owner of the directory that it is in.
func Adopt(path string) error {
	dir, err := os.Stat(filepath.Dir(filepath.Clean(path)))
	if err != nil || os.Geteuid() != 0 || isShared(dir) {
		return err
	}
	uid, gid := ownerOf(dir)
	// Where root cannot give files away, as on FAT or NFS, the file system chooses their owner.
	_ = os.Lchown(path, uid, gid)
	return nil
}

// inheritOwner gives file the owner of old, which may be nil, or else of dir.
func inheritOwner(file *os.File, dir string, old fs.FileInfo, mode fs.FileMode) error {
	model, err := os.Stat(dir)
	if err != nil || isShared(model) {
		return err
	}
	if old != nil {
		model = old
	}
	uid, gid := ownerOf(model)
	if file.Chown(uid, gid) == nil || old == nil {
		return nil
	}
	if info, err := file.Stat(); err == nil { // a share may give all its files to one user
		if owner, _ := ownerOf(info); owner == uid {
			return nil
		}
	}
	groupReads := file.Chown(-1, gid) == nil && mode&0o040 != 0
	if uid != os.Geteuid() && uid != 0 && !groupReads && mode&0o004 == 0 {
		return errors.New("it belongs to another user, who could not read it afterwards: run this as its owner")
	}
	return nil
}

// mayFollow keeps one user from steering another's write to a place that the first cannot write.
func mayFollow(link, target string) bool {
	from, err := os.Lstat(link)
	if err != nil {
		return false
	}
	maker, _ := ownerOf(from)
	if maker == 0 || maker == os.Geteuid() {
		return true
	}
	to, err := os.Lstat(target)
	if err != nil {
		parent, _ := filepath.Split(target)
		if to, err = os.Stat(parent); err != nil {
			return false
		}
	}
	owner, _ := ownerOf(to)
	return owner == maker
}

// checkPrivate looks at the mode that a file really has, since FAT and shares may ignore the one that was asked for.
// A directory above may still keep others out, as a desktop's does for the drives that it mounts.
func checkPrivate(file *os.File, dir string) error {
	info, err := file.Stat()
	if err != nil || info.Mode()&0o004 == 0 {
		return err
	}
	if dir, err = filepath.Abs(dir); err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for below := ""; err == nil && dir != below; below, dir = dir, filepath.Dir(dir) {
		if info, err = os.Stat(dir); err == nil && info.Mode()&0o001 == 0 {
			return nil
		}
	}
	return ErrExposed
}
