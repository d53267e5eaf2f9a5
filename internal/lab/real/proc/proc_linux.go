package proc

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Tie has the kernel kill a child, even a frozen one, when this process dies. The child does not
// hear the terminal's Ctrl-C.
func Tie(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return nil
}

// Freeze returns once every thread of a child has stopped, or it has ended.
func Freeze(child *os.Process) {
	if child.Signal(syscall.SIGSTOP) != nil {
		return
	}
	for unix.Waitid(unix.P_PID, child.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}

// Thaw undoes Freeze.
func Thaw(child *os.Process) { _ = child.Signal(syscall.SIGCONT) } // fails only if it has ended

// Nice lowers the priority of every thread of a child, which Tie gave a group of its own.
func Nice(child *os.Process, nice int) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, child.Pid, nice) // fails only if it has ended, or is lower already
}

// CPU is all that this process has used, in the kernel too, without its children's.
func CPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Memory is what a process has resident, with shared pages divided among those who share them.
// It is 0 if the process has ended.
func Memory(pid int) uint64 { return bytesIn(fmt.Sprintf("/proc/%d/smaps_rollup", pid), "Pss") }

// FreeMemory is what the machine could still give to programs.
func FreeMemory() uint64 { return bytesIn("/proc/meminfo", "MemAvailable") }

func bytesIn(path, field string) uint64 {
	text, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(text), "\n"+field+":")
	var kib uint64
	_, _ = fmt.Sscan(rest, &kib)
	return kib << 10
}

// HostTime is how all the machine's cores have spent their time.
func HostTime() (t Ticks) {
	text, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, disk, irq, softIRQ float64
	_, _ = fmt.Sscanf(string(text), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &disk, &irq, &softIRQ, &t.stolen)
	t.busy, t.idle = user+nice+system+irq+softIRQ, idle+disk
	return t
}

// MaxFiles is how many descriptors a Go process may have open.
func MaxFiles() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for bad arguments
	return limit.Max
}

// CoreWait is how long this process's threads have been ready to run, with no core to run on.
func CoreWait() (total time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var ran, waited time.Duration
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		total += waited
	}
	return total
}
