package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/contrib"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestAVolunteerJoinsWithThePackageInTwoCommands(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{})
	t := terminal{test, ring.Dir}
	outside := func(name string, args ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), name, args...)
		command.Dir, command.Env = ring.Dir, append(os.Environ(), "RINGCOHORT_HOME=volunteer")
		return command
	}
	run := func(name string, args ...string) string {
		said, err := outside(name, args...).CombinedOutput()
		require.NoError(t, err, "%s", said)
		return string(said)
	}
	script, err := filepath.Abs("../../contrib/package")
	require.NoError(t, err)
	run(script, "0.4.0", "packages")
	run("dpkg-deb", "--extract", "packages/ringcohort_0.4.0_"+runtime.GOARCH+".deb", "root")
	program := filepath.Join(ring.Dir, "root/usr/bin/ringcohort")
	require.Contains(t, run(program, "--version"), "0.4.0")

	require.Contains(t, run(program, "setup", "--advertise", fmt.Sprint("127.0.0.1:", freePorts(1))), "Send peer.request.json")
	require.Contains(t, run(program, "setup"), "Send peer.request.json")
	t.run("admit peer.request.json --steward steward")
	t.refused("setup peer.card.json --home volunteer --month-starts 31", "from 1 to 28")
	t.refused("setup peer.card.json --home volunteer --monthly-traffic 200", "unit")
	t.refused("setup peer.card.json --home mistyped", "not a peer's home")
	live := func(until func(node.Status) bool, args ...string) (status node.Status) {
		running := outside(program, args...)
		require.NoError(t, running.Start())
		require.Eventually(t, func() bool { status = t.status("volunteer"); return until(status) }, 2*time.Minute, 100*time.Millisecond)
		require.NoError(t, running.Process.Signal(os.Interrupt))
		require.NoError(t, running.Wait())
		return status
	}
	first := live(func(s node.Status) bool { return s.MonthBytes > 2000 && s.Reach > 0 }, "setup", "peer.card.json", "--monthly-traffic", "200GB")
	require.EqualValues(t, 200e9, first.MonthLimitBytes)

	spent := live(func(s node.Status) bool { return s.MonthLimitBytes > 0 }, "peer", "--monthly-traffic", "2kB")
	require.GreaterOrEqual(t, spent.MonthBytes, first.MonthBytes)
	require.Zero(t, spent.Reach)
	require.Contains(t, fmt.Sprint(spent.Warnings), "raise --monthly-traffic")
	live(func(s node.Status) bool { return s.Reach > 0 && s.MonthLimitBytes == 0 }, "peer", "--monthly-traffic", "0")
}

func TestSetupInstallsAndStartsTheService(test *testing.T) {
	ring := peertest.Start(test, peertest.Config{})
	t, root := terminal{test, ring.Dir}, test.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(root), 0o755)) // every user can reach a real one
	for _, dir := range []string{"usr/local/bin", "etc/systemd/system"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, dir), 0o755))
	}
	require.NoError(t, os.WriteFile(filepath.Join(root, "systemctl"), []byte("#!/bin/sh\necho \"$@\" >>\"$0.log\"\n"), 0o755))
	t.Setenv("PATH", root)
	require.NoError(t, service{root, peer.Home(filepath.Join(ring.Dir, "peers/00"))}.start(t.Context()))
	for name, want := range map[string]string{
		"systemctl.log": "daemon-reload\nenable ringcohort.service\nrestart ringcohort.service\n", "etc/systemd/system/" + unitName: contrib.Unit,
	} {
		got, err := os.ReadFile(filepath.Join(root, name))
		require.NoError(t, err)
		require.Equal(t, want, string(got))
	}
	require.Contains(t, contrib.Unit, "ExecStart="+contrib.Program)
	_, err := exec.LookPath(filepath.Join(root, contrib.Program))
	require.NoError(t, err)
}

// packagedService is a service whose peer is not running. Its systemctl answers is-active by a line of shell.
func packagedService(t *testing.T, isActive string) (service, *peertest.Ring) {
	ring, root := peertest.Start(t, peertest.Config{}), t.TempDir()
	require.NoError(t, ring.Stop(0))
	units := filepath.Join(root, "usr/lib/systemd/system")
	require.NoError(t, os.MkdirAll(units, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(units, unitName), nil, 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(root, "systemctl"), []byte("#!/bin/sh\n[ $1 != is-active ] || "+isActive+"\n"), 0o755))
	t.Setenv("PATH", root)
	return service{root, peer.Home(filepath.Join(ring.Dir, "peers/00"))}, ring
}

func TestSetupWaitsForAPeerThatIsSlowToStart(t *testing.T) {
	s, ring := packagedService(t, `echo >>"$0.asked"`)
	done := make(chan error, 1)
	go func() { done <- s.start(t.Context()) }()
	require.Eventually(t, func() bool {
		asked, _ := os.ReadFile(filepath.Join(s.root, "systemctl.asked"))
		return len(asked) >= 3
	}, time.Minute, thinkTime, "it goes by the service's state")
	require.NoError(t, ring.Restart(0))
	require.NoError(t, <-done)
}

func TestSetupDoesNotWaitForAServiceThatHasFailed(t *testing.T) {
	s, _ := packagedService(t, "exit 3")
	require.ErrorContains(t, s.start(t.Context()), "journalctl")
}
