package store

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// habits are the ways in which a file system differs from ext4 in handing out room.
type habits struct {
	// copiesOnWrite makes an overwrite need free room.
	copiesOnWrite bool
	// freesWholeExtents keeps what one call allocated until all of it is cut off.
	freesWholeExtents bool
	// pretends says that it has set room aside, and has not.
	pretends bool
	// asksTwice needs free room to set aside what a file has already.
	asksTwice bool
	// hidesQuota shows a large disk, and refuses with EDQUOT, even to shorten a file.
	hidesQuota bool
	freesAfter time.Duration
	// snapshots says of every file that it is shared, as btrfs does just after a snapshot.
	snapshots bool
}

// modelDisk is a small file system in memory.
type modelDisk struct {
	vfs.FS
	habits

	mu    sync.Mutex
	free  int64
	files map[string]*modelInode
}

type modelInode struct {
	size int64
	// ends has 0, and then where each extent ends.
	ends []int64
}

func (n *modelInode) taken() int64 { return n.ends[len(n.ends)-1] }

func newModelDisk(size int64, h habits) *modelDisk {
	return &modelDisk{FS: vfs.NewMem(), habits: h, free: size, files: map[string]*modelInode{}}
}

// fill stands for another program taking all the free room.
func (d *modelDisk) fill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free = 0
}

// enlarge stands for the owner freeing some room.
func (d *modelDisk) enlarge(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free += bytes
}

func (d *modelDisk) need(bytes int64) error {
	switch {
	case bytes <= d.free:
		return nil
	case d.hidesQuota:
		return syscall.EDQUOT
	}
	return syscall.ENOSPC
}

func (d *modelDisk) release(bytes int64) {
	if d.freesAfter == 0 {
		d.free += bytes
		return
	}
	time.AfterFunc(d.freesAfter, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.free += bytes
	})
}

func (d *modelDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	usage := vfs.DiskUsage{AvailBytes: uint64(d.free), TotalBytes: 2 << 40}
	if d.hidesQuota {
		usage.AvailBytes += 1 << 40
	}
	return usage, nil
}

func (d *modelDisk) open(old, name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	inode := d.files[old]
	if delete(d.files, old); inode == nil {
		inode = &modelInode{ends: []int64{0}}
	}
	d.files[name] = inode
	return &modelFile{File: file, disk: d, inode: inode}, nil
}

func (d *modelDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.open(name, name, file, err)
}

func (d *modelDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category)
	return d.open(name, name, file, err)
}

func (d *modelDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(old, name, category)
	return d.open(old, name, file, err)
}

func (d *modelDisk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if inode := d.files[name]; inode != nil {
		d.release(inode.taken())
		delete(d.files, name)
	}
	return d.FS.Remove(name)
}

type modelFile struct {
	vfs.File
	disk    *modelDisk
	inode   *modelInode
	written int64
}

// extend needs so much free room, and takes only what the file lacks to reach end.
func (f *modelFile) extend(end, needed int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	growth := end - f.inode.taken()
	if err := f.disk.need(max(growth, needed)); err != nil || growth <= 0 {
		return err
	}
	f.disk.free -= growth
	f.inode.ends = append(f.inode.ends, end)
	return nil
}

func (f *modelFile) WriteAt(data []byte, offset int64) (int, error) {
	var needed int64
	if f.disk.copiesOnWrite {
		needed = int64(len(data))
	}
	if err := f.extend(offset+int64(len(data)), needed); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *modelFile) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.written)
	f.written += int64(n)
	return n, err
}

func (f *modelFile) Preallocate(offset, length int64) error {
	switch {
	case f.disk.pretends:
		return nil
	case f.disk.asksTwice:
		return f.extend(offset+length, length)
	}
	return f.extend(offset+length, 0)
}

// Truncate changes only the accounts, since it serves only the ballast.
func (f *modelFile) Truncate(size int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if err := f.disk.need(shedBytes); err != nil && f.disk.hidesQuota {
		return err
	}
	n, before := f.inode, f.inode.taken()
	for n.size = size; len(n.ends) > 1 && n.ends[len(n.ends)-2] >= size; {
		n.ends = n.ends[:len(n.ends)-1]
	}
	if !f.disk.freesWholeExtents {
		n.ends[len(n.ends)-1] = min(n.taken(), size)
	}
	f.disk.release(before - n.taken())
	return nil
}

func (f *modelFile) IsSharedAt(uint64) bool { return f.disk.snapshots }

func (f *modelFile) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }

func (f *modelFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return modelInfo{info, f.inode.size, f.inode.taken()}, err
}

type modelInfo struct {
	vfs.FileInfo
	size, taken int64
}

func (i modelInfo) Size() int64 { return max(i.size, i.FileInfo.Size()) }
func (i modelInfo) Sys() any    { return &syscall.Stat_t{Blocks: i.taken / 512} }
