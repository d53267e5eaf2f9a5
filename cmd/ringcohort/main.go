// Command ringcohort runs peers, does stewards' work, and reads and writes keys.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

const description = `A key-value database on a ring of untrusted peers.

Examples:

	ringcohort dev                         run a whole ring on this machine
	ringcohort put greeting hello          write a key to it
	ringcohort get greeting                read it back, with proof
	ringcohort peer --home HOME            run one peer of a real ring
	ringcohort status --home HOME          see what that peer holds`

type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Dev devCommand `cmd:"" help:"Run a ring and a gateway on this machine."`
	keyCommands
	peerCommands
	cardCommands
	stewardCommands

	Completion completionCommand `cmd:"" help:"Print the script that completes commands in bash, zsh or fish."`
	Complete   completeCommand   `cmd:"" hidden:"" passthrough:""`
}

func init() { nap.SlackenPeer() }

func main() {
	parsed := kong.Parse(new(commands), append(asTyped,
		kong.Name("ringcohort"), kong.Description(description), kong.Vars{"version": version()}, cohortDefaults,
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		// A mistyped command is a bad request, and gets that status rather than kong's own.
		kong.Exit(func(status int) { os.Exit(min(status, 1)) }))...)
	parsed.FatalIfErrorf(checkGuards(parsed))
	ctx, restore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restore) // a second signal ends the program at once
	parsed.BindTo(ctx, (*context.Context)(nil))
	if err := parsed.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "ringcohort:", safefile.Explain(err))
		os.Exit(exitCode(err))
	}
}

// packaged is the version that contrib/package was given.
var packaged string

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return "ringcohort " + cmp.Or(packaged, info.Main.Version) + " " + info.GoVersion
	}
	return "ringcohort"
}

// examples formats the commands that end a command's help.
func examples(lines ...string) string {
	return "Examples:\n\n\tringcohort " + strings.Join(lines, "\n\tringcohort ")
}
