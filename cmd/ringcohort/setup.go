package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/lanternfield/ringcohort/contrib"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/steward"
)

const (
	unitName     = "ringcohort.service"
	setupRequest = "peer." + steward.RequestFile
)

type setupCommand struct {
	Card      string    `arg:"" optional:"" help:"The card that a steward sent back. With none, it makes the request for one."`
	Home      peer.Home `env:"RINGCOHORT_HOME" placeholder:"HOME" help:"Keep the peer there, and run it here. By default, root gets a systemd service."`
	Advertise string    `placeholder:"ADDR" help:"Where other peers will reach it. With none, it asks its router to open a port."`
	budgetFlags
}

func (*setupCommand) Help() string {
	return "Run it with sudo for a service. It is safe to run again, and then restarts the peer with any new flags.\n\n" +
		examples("setup", "setup peer.card.json --capacity 20GB --monthly-traffic 500GB")
}

func (c *setupCommand) Run(ctx context.Context) error {
	if c.Home == "" && os.Geteuid() == 0 && jsonfile.Exists("/run/systemd/system") {
		c.Home = contrib.Home
		return c.setUp(ctx, service{"/", c.Home}.start)
	}
	if c.Home == "" {
		if _, err := os.Lstat(contrib.Home); err == nil {
			return fmt.Errorf("this machine has a peer in %s: run this with sudo, or give --home", contrib.Home)
		}
		own, err := os.UserHomeDir()
		if err != nil {
			return fmt.Errorf("%w: give --home", err)
		}
		c.Home = peer.Home(filepath.Join(own, ".ringcohort"))
	}
	return c.setUp(ctx, func(ctx context.Context) error {
		fmt.Printf("Running the peer in %s until it is interrupted.\n", c.Home)
		return (&peerCommand{homeFlag: homeFlag{c.Home}}).Run(ctx)
	})
}

func (c *setupCommand) setUp(ctx context.Context, start func(context.Context) error) error {
	settings, err := c.settings()
	if settings.Advertise = c.Advertise; err != nil {
		return err
	}
	request := filepath.Join(string(c.Home), steward.RequestFile)
	if c.Card != "" {
		err = (&acceptCommand{Card: c.Card, Home: c.Home}).Run(ctx)
	} else if !c.Home.HasCard() && !jsonfile.Exists(request) {
		_, err = steward.NewPeer(string(c.Home), identity.NewSeed(), settings)
	}
	if err == nil {
		err = c.Home.Remember(settings)
	}
	switch {
	case err != nil:
		return err
	case c.Home.HasCard():
		return start(ctx)
	}
	return handOut(request)
}

// handOut copies the request out of the home, which only its owner can read.
func handOut(request string) error {
	text, err := os.ReadFile(request)
	if err != nil {
		return err
	}
	if old, _ := os.ReadFile(setupRequest); bytes.Equal(old, text) || safefile.Create(setupRequest, text, jsonfile.Public) == nil {
		request = setupRequest
	}
	fmt.Printf("Send %s to a steward. Then run this again, with the card that comes back.\n", request)
	return nil
}

// service is a peer under systemd, on a machine whose files begin at root.
type service struct {
	root string
	home peer.Home
}

func (s service) start(ctx context.Context) error {
	if err := s.install(); err != nil {
		return fmt.Errorf("the service could not be installed: %w", err)
	}
	for _, words := range [][]string{{"daemon-reload"}, {"enable", unitName}, {"restart", unitName}} {
		if said, err := exec.CommandContext(ctx, "systemctl", words...).CombinedOutput(); err != nil {
			return fmt.Errorf("systemctl %s: %w: %s", words[0], err, said)
		}
	}
	// A busy machine can take minutes to open a store, so only the service's end is a failure.
	fmt.Println("Waiting for the peer to answer. If this is interrupted, the service goes on.")
	for ; ctx.Err() == nil; time.Sleep(admitPatience / 20) {
		if status, err := s.home.Status(ctx); err == nil {
			fmt.Printf("Peer %.8s is running, and starts with the machine. To see it: sudo ringcohort status --home %s\n", status.ID, s.home)
			return nil
		}
		if exec.CommandContext(ctx, "systemctl", "is-active", unitName).Run() != nil {
			break
		}
	}
	return errors.New("the service was started, but the peer does not answer: see `journalctl -u ringcohort`")
}

// install leaves a package's files alone, and a unit that its owner may have edited.
func (s service) install() error {
	if jsonfile.Exists(filepath.Join(s.root, "usr/lib/systemd/system", unitName)) {
		return nil
	}
	self, err := os.Executable()
	program, failed := os.ReadFile(self)
	if err = cmp.Or(err, failed); err == nil {
		err = safefile.Write(filepath.Join(s.root, contrib.Program), program, 0o755)
	}
	if unit := filepath.Join(s.root, "etc/systemd/system", unitName); err == nil && !jsonfile.Exists(unit) {
		err = safefile.Create(unit, []byte(contrib.Unit), jsonfile.Public)
	}
	return err
}
