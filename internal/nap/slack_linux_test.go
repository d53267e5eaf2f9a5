package nap

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const asProgram = "NAP_TEST_PROGRAM"

// init makes this binary a program that says how it finds itself, with the slack of a thread other than its first.
func init() {
	if os.Getenv(asProgram) == "" {
		return
	}
	SlackenPeer()
	var death int32
	_ = unix.Prctl(unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&death)), 0, 0, 0)
	name, _ := os.ReadFile("/proc/self/comm")
	other := make(chan time.Duration)
	go func() { other <- threadSlack() }()
	fmt.Print(<-other, os.Args[1:], syscall.Signal(death), " ", os.Getenv(restarted), string(name))
	os.Exit(0)
}

func TestOnlyAPeerWhoseSlackNobodyChoseStartsAgain(t *testing.T) {
	self, err := os.Executable()
	require.NoError(t, err)
	link := t.TempDir() + "/renamed"
	require.NoError(t, os.Symlink(self, link))
	for name, c := range map[string]struct {
		args        []string
		given, want time.Duration
	}{
		"a peer":                       {[]string{link, "peer", "--home", "a b"}, kernelSlack, slack},
		"another command":              {[]string{link, "gateway", "peer"}, kernelSlack, kernelSlack},
		"no command":                   {[]string{link}, kernelSlack, kernelSlack},
		"a slack that was chosen":      {[]string{link, "peer"}, time.Microsecond, time.Microsecond},
		"a name that leads to another": {[]string{"true", "peer"}, kernelSlack, kernelSlack},
	} {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread() // so the thread ends with the test, and its slack too
			require.NoError(t, setThreadSlack(c.given))
			program := &exec.Cmd{
				Path: link, Args: c.args, Env: append(os.Environ(), asProgram+"=1"),
				SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
			}
			said, err := program.Output()
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(c.want, c.args[1:], syscall.SIGKILL, " renamed\n"), string(said))
		})
	}
}
