package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lanternfield/ringcohort/internal/dev"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type cohortFlags struct {
	Cohort   uint8 `default:"${voters}" help:"Voters in each cohort."`
	Standbys uint8 `default:"${standbys}" help:"Standbys in each cohort."`
}

var cohortDefaults = kong.Vars{
	"voters":    fmt.Sprint(wire.DefaultSettings.Voters),
	"standbys":  fmt.Sprint(wire.DefaultSettings.Standbys),
	"arc_peers": fmt.Sprint(wire.DefaultSettings.ArcPeers),
}

func (f cohortFlags) settings(arcPeers uint16) wire.Settings {
	return wire.Settings{Voters: f.Cohort, Standbys: f.Standbys, ArcPeers: arcPeers}
}

type devCommand struct {
	Peers    int    `default:"32" help:"How many peers to found the ring with."`
	Dir      string `default:".ring" help:"Where the ring lives. One that is already there is started again."`
	BasePort int    `default:"7400" help:"The gateway's port. The peers take the ports after it."`
	cohortFlags
	ArcPeers uint16 `default:"16" help:"An arc splits when it spans this many peers. It is less than for init, so that a small ring has several arcs."`
}

func (*devCommand) Help() string {
	return examples("dev", "dev --peers 4 --cohort 4 --dir small --base-port 7500")
}

func (c *devCommand) Run(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	command := os.Args[0]
	if strings.Contains(program, "go-build") {
		command = "go run ./cmd/ringcohort"
	}
	return dev.Run(ctx, dev.Config{
		Dir: c.Dir, Peers: c.Peers, BasePort: c.BasePort, Settings: c.settings(c.ArcPeers), Program: program, Command: command, Out: os.Stdout,
	})
}
