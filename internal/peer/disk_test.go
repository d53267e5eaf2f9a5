package peer_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func connect(t *testing.T, ring *peertest.Ring, timeout time.Duration) *ringcohort.Client {
	client, err := ringcohort.Open(ring.AppFile, ringcohort.Timeout(timeout))
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func put(t *testing.T, client *ringcohort.Client, key string, value []byte) error {
	_, err := client.Put(t.Context(), key, value)
	return err
}

func current(p *peer.Peer) bool {
	arcs := p.Status().Arcs
	return len(arcs) > 0 && !slices.ContainsFunc(arcs, func(arc node.ArcStatus) bool { return !arc.Current })
}

// ballotCounter counts the votes that leave a peer.
type ballotCounter struct {
	host.Host
	count *atomic.Int64
}

func (h ballotCounter) Send(to host.Addr, m wire.Message) {
	if _, ok := m.(*wire.Ballot); ok {
		h.count.Add(1)
	}
	h.Host.Send(to, m)
}

func TestAPeerWhoseSyncFailsCastsNoMoreVotes(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	var ballots [4]atomic.Int64
	var victim atomic.Int64
	fatal := make(chan error, 16)
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && victim.Load() == int64(i) && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return syscall.EIO
			}
			return nil
		}))
		// The rest of the peer runs on, which a real exit would not let it.
		options.Fatal = func(err error) {
			fatal <- err
			select {}
		}
		options.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
			return build(ballotCounter{h, &ballots[i]})
		}
	}})
	client := connect(t, ring, 30*time.Second)
	require.NoError(t, put(t, client, "k", []byte("v")))
	i := slices.IndexFunc(ring.Running, func(p *peer.Peer) bool { return p.Status().Arcs[0].Role == node.RoleVoter })
	require.Eventually(t, func() bool { return put(t, client, "k", []byte("v")) == nil && ballots[i].Load() > 0 }, time.Minute, time.Millisecond)
	victim.Store(int64(i))
	broken.Store(true)
	require.NoError(t, put(t, client, "k", []byte("w")))
	require.ErrorContains(t, <-fatal, "input/output error")
	ring.Running[i] = nil // it cannot be closed

	require.NoError(t, put(t, client, "k", []byte("x")))
	cast := ballots[i].Load()
	for n := range 20 {
		require.NoError(t, put(t, client, "k", fmt.Append(nil, n)))
	}
	require.Equal(t, cast, ballots[i].Load())
}

func TestACorruptStoreIsSetAsideWhenOpened(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	client := connect(t, ring, 30*time.Second)
	require.NoError(t, put(t, client, "k", []byte("v")))
	require.Positive(t, min(ring.Running[0].Status().SentBytes, ring.Running[0].Status().ReceivedBytes))
	require.NoError(t, ring.Restart(0)) // which adds to the manifest
	require.NoError(t, ring.Stop(0))
	manifests, err := filepath.Glob(filepath.Join(ring.Peers[0].Home, "data", "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range manifests {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[10] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	require.NoError(t, ring.Restart(0))
	require.Contains(t, strings.Join(ring.Running[0].Status().Warnings, "\n"), "data.damaged")
	require.Eventually(t, func() bool { return current(ring.Running[0]) }, 2*time.Minute, 50*time.Millisecond)
	require.NoError(t, ring.Stop(1))
	got, err := client.Get(t.Context(), "k")
	require.NoError(t, err)
	require.Equal(t, "v", string(got.Value))
}

// smallDisk is the real file system with a size, beyond which writes fail as on a full one.
type smallDisk struct {
	vfs.FS
	dir string

	mu        sync.Mutex
	size      int64
	allocated map[string]int64
	refusals  int
}

func (d *smallDisk) used() (total int64) {
	entries, _ := os.ReadDir(d.dir)
	for _, entry := range entries {
		total += d.sizeOf(filepath.Join(d.dir, entry.Name()))
	}
	return total
}

func (d *smallDisk) sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return max(info.Size(), d.allocated[path])
}

// fill stands for another program taking all the free space.
func (d *smallDisk) fill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.size = d.used()
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return vfs.DiskUsage{AvailBytes: uint64(max(d.size-d.used(), 0)), TotalBytes: uint64(d.size)}, nil
}

func (d *smallDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return &smallFile{File: file, disk: d, path: path}, err
}

func (d *smallDisk) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(old, path, category)
	return &smallFile{File: file, disk: d, path: path}, err
}

func (d *smallDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return &smallFile{File: file, disk: d, path: path}, err
}

func (d *smallDisk) Remove(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.allocated, path)
	return d.FS.Remove(path)
}

type smallFile struct {
	vfs.File
	disk    *smallDisk
	path    string
	written int64
}

func (f *smallFile) Preallocate(offset, length int64) error {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if growth := offset + length - d.sizeOf(f.path); growth > 0 {
		if d.used()+growth > d.size {
			d.refusals++
			return &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
		}
		d.allocated[f.path] = offset + length
	}
	return nil
}

func (f *smallFile) Truncate(size int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	delete(f.disk.allocated, f.path)
	return os.Truncate(f.path, size)
}

func (f *smallFile) Write(data []byte) (int, error) {
	if err := f.Preallocate(f.written, int64(len(data))); err != nil {
		return 0, err
	}
	f.written += int64(len(data))
	return f.File.Write(data)
}

// Case 16.
func TestPeersWithFullDisksStartReadDeleteAndHandOver(t *testing.T) {
	t.Parallel()
	var disks [4]*smallDisk
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		if disks[i] == nil {
			disks[i] = &smallDisk{FS: vfs.Default, dir: filepath.Join(options.Home, "data"), size: 1e9, allocated: map[string]int64{}}
		}
		options.FS = disks[i]
	}})
	client, value := connect(t, ring, 30*time.Second), bytes.Repeat([]byte{7}, 500_000)
	for n := range 20 {
		require.NoError(t, put(t, client, fmt.Sprint("key", n), value))
	}
	for i, disk := range disks {
		if i%2 == 0 {
			require.NoError(t, ring.Stop(i))
		}
		disk.fill()
	}
	require.NoError(t, errors.Join(ring.Restart(0), ring.Restart(2)))
	var err error
	for n := 0; err == nil; n++ {
		require.Less(t, n, 100)
		err = put(t, client, fmt.Sprint("more", n), value)
		time.Sleep(20 * time.Millisecond)
	}
	require.ErrorIs(t, err, ringcohort.ErrFull)

	for i := range disks {
		require.NoError(t, ring.Restart(i))
	}
	for n := range 10 {
		got, err := client.Get(t.Context(), fmt.Sprint("key", n))
		require.NoError(t, err)
		require.Equal(t, value, got.Value)
		_, err = client.Delete(t.Context(), fmt.Sprint("key", n))
		require.NoError(t, err)
	}
	home := filepath.Join(ring.Dir, "newcomer")
	_, err = ring.Steward.InvitePeer(home, identity.NewSeed(), peer.Settings{})
	require.NoError(t, err)
	newcomer := start(t, peer.Home(home), peer.Options{Listen: "127.0.0.1:0"})
	ring.Running[0].Leave()
	require.Eventually(t, func() bool { return current(newcomer) && len(ring.Running[0].Status().Arcs) == 0 }, 3*time.Minute, 50*time.Millisecond)
	got, err := client.Get(t.Context(), "key19")
	require.NoError(t, err)
	require.Equal(t, value, got.Value)
}
