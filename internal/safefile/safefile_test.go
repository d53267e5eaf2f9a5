//go:build unix

package safefile

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func contentsOf(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func namesIn(t *testing.T, dir string) (names []string) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestAFailedWriteLeavesTheOldFileAndNoOther(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	require.NoError(t, Write(path, []byte("old"), Public))
	require.ErrorIs(t, Replace(path, Public, func(w io.Writer) error {
		_, _ = io.WriteString(w, "half")
		return io.ErrShortWrite
	}), io.ErrShortWrite)
	require.Equal(t, "old", contentsOf(t, path))
	require.Equal(t, []string{"file"}, namesIn(t, dir))
}

func TestASecretIsReplacedOnlyByAFileThatKeepsIt(t *testing.T) {
	secret := strings.Repeat("5e", 32)
	for name, old := range map[string]string{
		"key file":  `{"seed": "` + secret + `"}`,
		"app file":  `{"name": "club", "signing_key":"` + secret + `"}`,
		"cut short": `{"sealing_secrets": [{"secret" : "` + secret,
		"UTF-16":    "\xff\xfe" + strings.Join(strings.Split(`{"seed": "`+secret+`"}`, ""), "\x00"),
		"PEM":       "-----BEGIN OPENSSH PRIVATE KEY-----\n" + secret + "\n",
	} {
		dir := t.TempDir()
		path, link := filepath.Join(dir, "keys"), filepath.Join(dir, "link")
		require.NoError(t, os.WriteFile(path, []byte(old), Secret))
		require.NoError(t, os.Symlink("keys", link))
		for _, to := range []string{path, link} {
			require.ErrorContains(t, Write(to, []byte("{}"), Secret), "holds secret keys", name)
			_, err := Begin(to, Secret)
			require.ErrorContains(t, err, "holds secret keys", name)
		}
		require.Equal(t, old, contentsOf(t, path))
		require.NoError(t, Write(path, []byte(old+secret), Secret), name)
	}

	path := filepath.Join(t.TempDir(), "late")
	require.ErrorContains(t, Replace(path, Secret, func(io.Writer) error {
		return Create(path, []byte(`{"seed": "`+secret+`"}`), Secret)
	}), "holds secret keys")

	export := filepath.Join(t.TempDir(), "export")
	require.NoError(t, Write(export, []byte(`{"key":"seed","value":"{\"seed\":\"`+secret+`\"}"}`), Secret))
	require.NoError(t, Write(export, nil, Secret), "an app's values are not taken for keys")
}

func TestOneOfManyCreatesWins(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "home")
	path := filepath.Join(dir, "key")
	winners := make(chan string, 16)
	var all sync.WaitGroup
	for i := range cap(winners) {
		all.Go(func() {
			if err := Create(path, []byte(strconv.Itoa(i)), Secret); err == nil {
				winners <- strconv.Itoa(i)
			} else {
				assert.ErrorIs(t, err, fs.ErrExist)
			}
		})
	}
	all.Wait()
	require.Len(t, winners, 1)
	require.Equal(t, <-winners, contentsOf(t, path))
	require.Equal(t, []string{"key"}, namesIn(t, dir))
}

func TestAWriteGoesWhereALinkOrAPipeLeads(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	link, target := filepath.Join(dir, "link"), filepath.Join(elsewhere, "target")
	require.NoError(t, os.Symlink(target, link))
	for _, text := range []string{"while it dangles", "once it is there"} {
		require.NoError(t, Write(link, []byte(text), Public))
		require.Equal(t, text, contentsOf(t, target))
	}

	loop := filepath.Join(dir, "loop")
	require.NoError(t, os.Symlink("loop", loop))
	require.Error(t, Write(loop, nil, Public))
	require.ErrorContains(t, Write(dir, nil, Public), "is a directory")

	pipe := filepath.Join(dir, "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	written := make(chan error)
	go func() { written <- Write(pipe, []byte("piped"), Secret) }()
	require.Equal(t, "piped", contentsOf(t, pipe))
	require.NoError(t, <-written)
}

func TestAReplacedFileKeepsItsModeUnlessThatShowsASecret(t *testing.T) {
	for _, c := range [][3]fs.FileMode{{0o640, Secret, 0o640}, {0o644, Secret, Secret}, {0o600, Public, 0o600}} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, nil, Secret))
		require.NoError(t, os.Chmod(path, c[0]))
		require.NoError(t, Write(path, nil, c[1]))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, c[2], info.Mode())
	}
}

func TestWhatRootWritesBelongsToTheDirectorysOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const user, other = 4242, 4343
	home := t.TempDir()
	require.NoError(t, os.Chown(home, user, user))
	require.NoError(t, Write(filepath.Join(home, "sub", "key"), nil, Secret))
	require.NoError(t, Write(filepath.Join(home, "theirs"), nil, Secret))
	require.NoError(t, os.Chown(filepath.Join(home, "theirs"), other, other))
	require.NoError(t, Write(filepath.Join(home, "theirs"), nil, Secret))
	lock, err := LockDir(home, 0)
	require.NoError(t, err)
	defer lock.Close()
	for name, want := range map[string]int{"sub": user, "sub/key": user, "lock": user, "theirs": other} {
		info, err := os.Stat(filepath.Join(home, name))
		require.NoError(t, err)
		uid, gid := ownerOf(info)
		require.Equal(t, [2]int{want, want}, [2]int{uid, gid}, name)
	}

	link := filepath.Join(home, "link")
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "roots"), link))
	require.NoError(t, os.Lchown(link, user, user))
	require.ErrorContains(t, Write(link, nil, Public), "will not be followed")
}

func TestALockHasOneHolderAtATime(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Symlink("file", filepath.Join(dir, "link")))
	var holders atomic.Int32
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() {
			for range 10 {
				lock, err := LockFile(filepath.Join(dir, []string{"file", "link"}[i%2]), time.Minute)
				if !assert.NoError(t, err) {
					return
				}
				assert.EqualValues(t, 1, holders.Add(1))
				time.Sleep(time.Millisecond)
				holders.Add(-1)
				assert.NoError(t, lock.Close())
			}
		})
	}
	all.Wait()
	require.Equal(t, []string{"link"}, namesIn(t, dir))
}

func TestAKilledProcessLeavesNoLockAndNoDraft(t *testing.T) {
	const variable = "SAFEFILE_TEST_DIR"
	if dir := os.Getenv(variable); dir != "" {
		lock, err := LockDir(dir, 0)
		require.NoError(t, err)
		defer lock.Close()
		require.NoError(t, Replace(filepath.Join(dir, "file"), Secret, func(w io.Writer) error {
			fmt.Fprintln(io.MultiWriter(w, os.Stdout), "plain")
			time.Sleep(time.Minute)
			return nil
		}))
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+dir)
	out, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	line, _ := bufio.NewReader(out).ReadString('\n')
	_, err = LockDir(dir, 0)
	require.NoError(t, child.Process.Kill())
	require.Error(t, child.Wait())
	require.Equal(t, "plain\n", line)
	require.ErrorIs(t, err, ErrLocked)

	lock, err := LockDir(dir, 0)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	if runtime.GOOS == "linux" {
		require.Empty(t, namesIn(t, dir))
	}
}
