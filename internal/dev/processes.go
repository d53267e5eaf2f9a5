package dev

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/peer"
)

const (
	logFile = "peer.log"
	// stopPatience is how long a peer has to stop by itself before it is killed.
	stopPatience = 5 * time.Second
)

// processes are the peers that this program started. One that dies is reported, and stays dead.
type processes struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	out     io.Writer
}

func newProcesses(out io.Writer) *processes {
	ctx, cancel := context.WithCancel(context.Background())
	return &processes{ctx: ctx, cancel: cancel, out: out}
}

func (p *processes) start(program, home string) (pid int, err error) {
	// The folder has the whole ring, so a copy of it is a ring too.
	if err := peer.Home(home).AcceptCopy(); err != nil {
		return 0, err
	}
	log, err := os.OpenFile(filepath.Join(home, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd := exec.CommandContext(p.ctx, program, "peer", "--home", home)
	// With many peers on one machine, threads that spin for work cost more than they find.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = log, log, stopPatience
	tie(cmd)
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	p.running.Go(func() {
		if _ = cmd.Wait(); p.ctx.Err() == nil { // ProcessState says the same as the error
			fmt.Fprintf(p.out, "the peer in %s has stopped (%s); its log is %s there\n", home, cmd.ProcessState, logFile)
		}
	})
	return cmd.Process.Pid, nil
}

func (p *processes) stop() {
	p.cancel()
	p.running.Wait()
}
