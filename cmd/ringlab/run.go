package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternfield/ringcohort/internal/lab/real/rack"
	"github.com/lanternfield/ringcohort/internal/lab/real/subject"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// realExperiment is the arguments of a scenario that runs on real processes.
type realExperiment struct {
	experiment `embed:""`
	Data       string  `help:"Directory for the peers' disks. By default, the system's temporary one." placeholder:"DIR"`
	ClientRate float64 `default:"1000" help:"An app that offers more requests a second than this gets several clients."`
	Lookups    float64 `default:"1" help:"New clients a second, on each host, that measure the hops, time and proof of one lookup."`
	// FitThreads is how the product runs; the gain was not measured. It is off because a busy peer may then take its neighbours'
	// cores. Turn it on where hosts have cores to spare. See journal/where-the-time-goes.md.
	FitThreads bool `help:"Let a busy peer use every core, as it does outside the lab. By default each has one."`
	// Profile shows what the CPU is spent on. It is off because it wakes each profiled process 100 times a second of CPU. Turn it on
	// for a few hosts of a run. See journal/where-the-time-goes.md.
	Profile string `help:"Write CPU profiles of the clients and of three peers through this window, into the output directory." placeholder:"WINDOW"`
}

func (e *realExperiment) config() (config rack.Config, err error) {
	if !(e.ClientRate >= 1) {
		return config, errors.New("--client-rate must be at least 1")
	}
	if e.Lookups != 0 && !(e.Lookups >= 0.001 && e.Lookups <= 1000) {
		return config, errors.New("--lookups must be 0, or from 0.001 to 1000")
	}
	self, err := os.Executable()
	if err != nil {
		return config, err
	}
	p, err := e.plan()
	if err != nil {
		return config, err
	}
	config = rack.Config{
		Plan: p, Program: []string{self, "peer"}, Data: cmp.Or(e.Data, os.TempDir()), ClientRate: e.ClientRate, Lookups: e.Lookups, Progress: os.Stderr,
		FitThreads: e.FitThreads,
	}
	if i := slices.IndexFunc(p.Windows, func(w scenario.Window) bool { return w.Name == e.Profile }); i >= 0 {
		config.Profile = &rack.Profile{Window: p.Windows[i], Dir: e.Out}
	} else if e.Profile != "" {
		return config, fmt.Errorf("--profile must name one of the scenario's windows, such as %s", p.Windows[0].Name)
	}
	return config, nil
}

type runCommand struct {
	realExperiment `embed:""`
	historyFlag    `embed:""`
}

func (c *runCommand) Run() error {
	config, err := c.config()
	if err != nil {
		return err
	}
	config.Logs = filepath.Join(c.Out, "logs")
	return c.recording(&c.experiment, config.Plan, func() (*record.Record, error) {
		_, result, err := carryOut(config)
		return result, err
	})
}

func carryOut(config rack.Config) (*rack.Rack, *record.Record, error) {
	p := config.Plan
	fmt.Fprintf(os.Stderr, "running %s with %d peers, %d apps and seed %d\n", p.Name, p.Peers, len(p.Clients), p.Seed)
	ctx, stop := interruptible()
	defer stop()
	run, err := rack.Start(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	result, err := run.Finish()
	return run, result, err
}

type peerCommand struct{}

func (peerCommand) Run() error { return subject.Main(os.Stdin, os.Stdout) }
