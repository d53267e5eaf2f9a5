package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/real/rack"
	"github.com/lanternfield/ringcohort/internal/lab/real/result"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

type hostCommand struct {
	realExperiment `embed:""`
	Hosts          []string `required:"" help:"Every host's name or address, in the same order on each." placeholder:"NAME"`
	Index          int      `required:"" help:"Which of them this is, from 0." placeholder:"I"`
	Start          instant  `required:"" help:"When the warm-up begins, in Unix seconds or RFC 3339. Peers' homes are made before it." placeholder:"TIME"`
	BasePort       int      `default:"8000" help:"The first of the ports that peers listen on."`
	// RealNetwork keeps delay and loss from being added twice; the gain was not measured. It is off because hosts in one room
	// have almost none. Turn it on if the hosts' own links delay and drop packets. See journal/real-lab.md.
	RealNetwork bool          `help:"Leave delay and loss to the real network. Cuts and uplink caps still apply."`
	Linger      time.Duration `default:"25s" help:"How long peers stay up after the read-back, for hosts that are slower."`
	Nice        int           `default:"19" help:"How far the peers' priority is below the clients'. Give 0 on a machine that other work shares."`
	// SteadyPower spares each checked write a sync of the lab's own, so that --max-ops can cover every key. It is off because
	// a host that restarts then spoils the run. Turn it on if no host is meant to. See journal/checker.md.
	SteadyPower bool           `help:"Do not sync the record before each checked write. No host may restart."`
	ResultSize  scenario.Bytes `default:"240KB" help:"The size to thin the result file down to."`
}

func (*hostCommand) Help() string {
	return "Give every host the same arguments, apart from --index, --data and --out. After a crash or a power loss, the same command resumes the run."
}

func (c *hostCommand) Run() error {
	config, err := c.config()
	if err != nil {
		return err
	}
	if c.Nice < 0 || c.Nice > 19 {
		return errors.New("--nice must be from 0 to 19")
	}
	config.Spread = &rack.Spread{
		Hosts: c.Hosts, Index: c.Index, BasePort: c.BasePort, Start: time.Time(c.Start), RealPaths: c.RealNetwork, Linger: c.Linger, Nice: c.Nice,
		SteadyPower: c.SteadyPower,
	}
	config.Spread.Early = func(early *record.Record) {
		if err := c.save(&config, early); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
	run, recorded, err := carryOut(config)
	if errors.Is(err, context.Canceled) {
		return errors.New("stopped before the end; the same command resumes the run")
	} else if err != nil {
		return err
	}
	if err = c.save(&config, recorded); errors.Is(err, syscall.ENOSPC) {
		return errors.Join(errors.New("the disk was full"), run.Discard(), c.save(&config, recorded))
	} else if err != nil {
		return err
	}
	if len(recorded.Problems) > 0 {
		return fmt.Errorf("there were problems, so the peers' homes and logs stay in %s; the first: %s", config.Data, recorded.Problems[0])
	}
	return run.Discard()
}

func (c *hostCommand) save(config *rack.Config, recorded *record.Record) error {
	path := filepath.Join(c.Out, fmt.Sprint("host-", c.Index, result.Suffix))
	origin := result.Origin{Run: config.Fingerprint(), Host: c.Index, Hosts: len(c.Hosts), ClientRate: c.ClientRate}
	size, keptOneIn, err := result.Save(path, origin, config.Plan, recorded, int(c.ResultSize))
	if err != nil {
		return err
	}
	fmt.Printf("wrote %s: about %d bytes, with 1 in %d of the reads\n", path, size, keptOneIn)
	if size > int(c.ResultSize) {
		fmt.Fprintln(os.Stderr, "that is more than --result-size: lower the scenario's record.max_ops, or --client-rate")
	}
	return nil
}

type instant time.Time

func (i *instant) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		*i = instant(time.Unix(seconds, 0))
	} else if (*time.Time)(i).UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not a time such as 1800000000 or 2027-01-15T08:00:00Z", text)
	}
	return nil
}

type mergeCommand struct {
	Results       []string `arg:"" help:"The hosts' result files, or directories that have them at any depth." type:"path"`
	Out           string   `required:"" help:"Directory for the record and the reports." placeholder:"DIR"`
	result.Merger `embed:""`
}

func (c *mergeCommand) Run() error {
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	merged, err := c.Merge(c.Results...)
	if err != nil {
		return err
	}
	var incomplete error
	if len(merged.Missing) > 0 {
		incomplete = fmt.Errorf("%d OF %d HOSTS ARE MISSING: %v. Without their writes, sound histories look broken, so no verdict can be trusted",
			len(merged.Missing), merged.Hosts, merged.Missing)
		fmt.Printf("%[1]s\n%[2]v\n%[1]s\n", strings.Repeat("!", 100), incomplete)
	} else {
		fmt.Printf("all %d hosts left a result\n", merged.Hosts)
	}
	if merged.KeptOneIn > 1 {
		fmt.Printf("some histories have only 1 in %d of their reads and failed checks\n", merged.KeptOneIn)
	}
	return errors.Join(incomplete, (&experiment{Out: c.Out}).conclude(merged.Record))
}
