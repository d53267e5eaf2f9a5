// Ringlab runs scenarios against Ringcohort, and checks its promises.
package main

import (
	"github.com/alecthomas/kong"

	"github.com/lanternfield/ringcohort/internal/nap"
)

var commands struct {
	Sim    simCommand    `cmd:"" help:"Run a scenario in the simulator."`
	Sweep  sweepCommand  `cmd:"" help:"Simulate scenarios under many seeds, and list the promises that were broken."`
	Search searchCommand `cmd:"" help:"Let a liar search for moves that harm a small simulated arc."`
	Versus versusCommand `cmd:"" passthrough:"" help:"Measure Ringcohort beside etcd and CometBFT."`
	Load   loadCommand   `cmd:"" help:"Offer steady traffic to a running ring, and check every answer."`
	Run    runCommand    `cmd:"" help:"Run a scenario on real processes, on this machine."`
	Host   hostCommand   `cmd:"" help:"Run one host's share of a scenario that is spread over many."`
	Merge  mergeCommand  `cmd:"" help:"Join the results of a spread run, and judge them."`
	Peer   peerCommand   `cmd:"" hidden:"" help:"Be one peer of a real run, which starts it."`
}

var options = []kong.Option{
	kong.Description("Runs scenarios against Ringcohort, and checks its promises."),
	kong.ShortUsageOnError(),
	kong.Vars{"games": gameNames()},
}

func init() { nap.SlackenPeer() }

func main() {
	ctx := kong.Parse(&commands, options...)
	ctx.FatalIfErrorf(ctx.Run())
}
