package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer"
)

// place is a command that runs another as if on a share or in a container.
type place []string

// refusing fails system calls: on some paths, or else everywhere.
func refusing(calls, refusal string, paths ...string) place {
	p := place{"strace", "-f", "-qq", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=" + calls, "-e", "inject=" + calls + ":error=" + refusal}
	for _, path := range paths {
		p = append(p, "-P", path)
	}
	return p
}

func afterScript(script string) place { return place{"bash", "-ec", script + `; exec "$@"`, "bash"} }

func withMounts(script string) place { return append(place{"unshare", "-m"}, afterScript(script)...) }

func readOnly(dirs string) place {
	return withMounts(`for d in ` + dirs + `; do [ -d $d ] || continue; mount --rbind $d $d; mount -o remount,bind,ro $d; done; cd "$PWD"; unset TMPDIR`)
}

func (p place) command(t terminal, line string) *exec.Cmd {
	inner := t.command(line)
	cmd := exec.Command(p[0], slices.Concat(p[1:], inner.Args)...)
	cmd.Dir, cmd.Env, cmd.Stdin = inner.Dir, inner.Env, strings.NewReader(`{"key":"k","value":"v"}`+"\n")
	return cmd
}

func (p place) works(t terminal, line string) string {
	t.Helper()
	out, err := p.command(t, line).CombinedOutput()
	require.NoError(t, err, "%q %s: %s", p, line, out)
	return string(out)
}

// refuses also requires that nothing in the terminal's share has changed.
func (p place) refuses(t terminal, line, remedy string) {
	t.Helper()
	before := filesIn(t, "share")
	out, err := p.command(t, line).CombinedOutput()
	require.Error(t, err, "%q %s: %s", p, line, out)
	require.Contains(t, string(out), remedy)
	require.Equal(t, before, filesIn(t, "share"))
}

// startPeer returns once the peer takes orders.
func (p place) startPeer(t terminal, home, flags string) (kill func()) {
	t.Helper()
	cmd := p.command(t, "peer --home "+home+" "+flags)
	log, err := cmd.StderrPipe()
	require.NoError(t, err)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, cmd.Start())
	var said strings.Builder
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = io.Copy(&said, log)
	}()
	kill = sync.OnceFunc(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		<-ended
		assert.EqualError(t, cmd.Wait(), "signal: killed", said.String())
	})
	t.Cleanup(kill)
	require.Eventually(t, func() bool { return t.command("status --home "+home).Run() == nil }, comeback, thinkTime)
	return kill
}

func filesIn(t terminal, dir string) map[string]string {
	entries, err := os.ReadDir(filepath.Join(t.dir, dir))
	require.NoError(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join(t.dir, dir, entry.Name()))
		require.NoError(t, err)
		files[entry.Name()] = string(text)
	}
	return files
}

func TestCommandsWorkOnSharesAndInContainersOrSayWhatToDo(test *testing.T) {
	test.Parallel()
	ring := newTrial(test, 4)
	t, share := ring.terminal, filepath.Join(ring.dir, "share")
	require.NoError(t, os.Mkdir(share, 0o700))
	const app = " --app app.json --timeout 1m"
	t.run("put k v" + app)

	noLocks := refusing("flock", "ENOLCK")
	for _, p := range []place{
		refusing("fsync", "EINVAL", share), refusing("fsync", "EOPNOTSUPP"), noLocks, refusing("fchmod,fchown,linkat", "EPERM"),
	} {
		p.works(t, "export --out share/export"+app)
		p.works(t, "device --app app.json --out share/device")
		files := filesIn(t, "share")
		require.Len(t, files, 2, "%q", p)
		require.Contains(t, files["export"], `"k"`)
		require.Contains(t, files["device"], "signing_key")
		for name := range files {
			info, err := os.Stat(filepath.Join(share, name))
			require.NoError(t, err)
			require.EqualValues(t, 0o600, info.Mode())
			require.NoError(t, os.Remove(filepath.Join(share, name)))
		}
	}

	require.NoError(t, os.WriteFile(filepath.Join(share, "old"), []byte("earlier"), 0o600))
	refusing("fsync", "EIO").refuses(t, "device --app app.json --out share/device", "input/output error")
	withMounts("mount --bind share/old share/old").refuses(t, "export --out share/old"+app, "mount its directory instead")
	readOnly(share).refuses(t, "export --out share/new"+app, "mount its directory for writing")
	noLocks.refuses(t, "invite app b --steward steward --out share/b.json", "move it to a local disk")

	noTemp := readOnly("/tmp /var/tmp " + t.dir)
	require.Contains(t, noTemp.works(t, "export"+app), `"k"`)
	noTemp.works(t, "import"+app)
	readOnly("/tmp /var/tmp /dev/shm "+t.dir).refuses(t, "export"+app, "set TMPDIR")
	afterScript("export TMPDIR=mistyped").refuses(t, "import"+app, "set TMPDIR")
}

func TestAPeerRunsOnSharesAndInContainersOrSaysWhatToDo(test *testing.T) {
	test.Parallel()
	ring := newTrial(test, 4)
	t := ring.terminal
	t.run("invite peer --steward steward --out home")
	require.NoError(t, os.Mkdir(filepath.Join(t.dir, "share"), 0o700))
	home := filepath.Join(t.dir, "home")

	noLocks := refusing("flock", "ENOLCK")
	noLocks.refuses(t, "peer --home home", "move it to a local disk")
	noLocks.refuses(t, "status --home home", "move it to a local disk")
	require.NoDirExists(t, filepath.Join(home, "data"))
	require.NoFileExists(t, filepath.Join(home, "lock"))

	mounted := withMounts("for f in settings card key; do mount --bind home/$f.json home/$f.json; done")
	mounted.startPeer(t, home, "")()
	mounted.startPeer(t, home, "--card home/card.json --capacity 1GB")()
	refusing("fsync", "EINVAL", home, filepath.Join(home, "data")).startPeer(t, home, "")()
	refusing("fallocate,statfs,fchmod,fchownat,linkat", "EOPNOTSUPP").startPeer(t, home, "")()
	afterScript("true").startPeer(t, home, "")()
	refusing("openat", "ENOSPC:when=1", filepath.Join(home, "lock")).startPeer(t, home, "")()
	refusing("fdatasync", "EINVAL").refuses(t, "peer --home home", "move it to a local disk")
}

// The test's own program will not do under a limit, since with the race detector it needs terabytes of addresses.
func buildPlainProgram(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "ringcohort")
	out, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, ".").CombinedOutput()
	require.NoError(t, err, "%s", out)
	return program
}

func TestTheProgramStartsUnderEveryLimitOnAddressesAboveAGigabyte(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R664", "out of memory") {
		return
	}
	program := buildPlainProgram(t)
	for mib := 1024; mib <= 1536; mib += 16 {
		out, err := exec.Command("bash", "-c", fmt.Sprint("ulimit -v ", mib<<10, `; exec "$0" --help`), program).CombinedOutput()
		require.NoError(t, err, "under %d MiB: %.100s", mib, out)
	}
}

func TestAPeerCopiesItsArcsUnderEachLimitThatTheManualNames(test *testing.T) {
	test.Parallel()
	program, ring := buildPlainProgram(test), newTrial(test, 4)
	t := ring.terminal
	const values = 8
	for i := range values {
		put := t.command(fmt.Sprint("put key", i, " - --app app.json --timeout 1m"))
		put.Stdin = bytes.NewReader(make([]byte, 1e6))
		out, err := put.CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	home := ring.ring.Peers[0].Home
	ring.killPeer(0)
	defer ring.startPeer(0)
	for _, limit := range []string{"ulimit -v 1048576", "ulimit -v 2097152 -n 1024", "ulimit -d 300000"} {
		require.NoError(t, os.RemoveAll(filepath.Join(home, "data")))
		// Each core gets a thread, and it is threads that use up addresses.
		kill := afterScript(limit+`; export GOMAXPROCS=32; shift; set -- `+program+` "$@"`).startPeer(t, home, "")
		require.Eventually(t, func() bool {
			status, err := peer.Home(home).Status(t.Context())
			return err == nil && status.StoredBytes >= values*1e6
		}, 2*comeback, thinkTime, limit)
		kill()
	}
}
