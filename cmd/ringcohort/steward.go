package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// stewardCommands make the records that m of n stewards sign.
type stewardCommands struct {
	Council    councilCommand    `cmd:"" group:"Stewards" help:"Fix a new ring's stewards. A lone steward can skip this."`
	Init       initCommand       `cmd:"" group:"Stewards" help:"Make a ring's charter from its founders' cards."`
	Checkpoint checkpointCommand `cmd:"" group:"Stewards" help:"Vouch for today's cohorts, and perhaps change the stewards."`
	Revoke     revokeCommand     `cmd:"" group:"Stewards" help:"Withdraw cards, in a checkpoint."`
	Dismiss    dismissCommand    `cmd:"" group:"Stewards" help:"Tell peers to hand their arcs over, so that they can be revoked."`
	Quota      quotaCommand      `cmd:"" group:"Stewards" help:"Set how much an app may store, in a checkpoint."`
	Room       roomCommand       `cmd:"" group:"Stewards" help:"Let peers take an arc that is far larger than their others."`
	Raise      raiseCommand      `cmd:"" group:"Stewards" help:"Give the ring more standbys, or wider arcs from now on."`
	Health     healthCommand     `cmd:"" group:"Stewards" help:"Say how every arc is doing."`
	Apps       appsCommand       `cmd:"" group:"Stewards" help:"List what each app stores, and its quota."`
	Recover    recoverCommand    `cmd:"" group:"Stewards" help:"Revive an arc that has lost its super-majority for good."`
	WriteOff   writeOffCommand   `cmd:"" group:"Stewards" help:"Revoke voters that are gone for good, so that their arc can be recovered."`
	Sign       signCommand       `cmd:"" group:"Stewards" help:"Check and sign another steward's charter or checkpoint."`
	Publish    publishCommand    `cmd:"" group:"Stewards" help:"Hand the newest checkpoint to the ring again."`
}

type stewardFlag struct {
	Steward string `required:"" env:"RINGCOHORT_STEWARD" placeholder:"DIR" help:"The steward's directory."`
}

// open reads the steward's directory once no other command is using it. Close the lock when done.
func (f stewardFlag) open(ctx context.Context) (*steward.Steward, *safefile.Lock, error) {
	if _, err := steward.Open(f.Steward); err != nil {
		return nil, nil, err
	}
	lock, err := awaitLock(ctx, safefile.LockDir, f.Steward)
	if err != nil {
		return nil, nil, err
	}
	s, err := steward.Open(f.Steward)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	s.Warn = func(warning string) { fmt.Fprintln(os.Stderr, "warning:", warning) }
	return s, lock, nil
}

// lockShared locks a file that stewards may share. One that cannot be locked cannot be replaced
// either, and may not need to be, so that is left for the write to report.
func lockShared(ctx context.Context, path string) (unlock func()) {
	lock, err := awaitLock(ctx, safefile.LockFile, path)
	if err != nil {
		return func() {}
	}
	return func() { lock.Close() }
}

// awaitLock waits for as long as another command runs, and says so.
func awaitLock(ctx context.Context, take func(string, time.Duration) (*safefile.Lock, error), path string) (*safefile.Lock, error) {
	for first := true; ctx.Err() == nil; first = false {
		lock, err := take(path, time.Second)
		if !errors.Is(err, safefile.ErrLocked) {
			return lock, err
		}
		if first {
			fmt.Fprintf(os.Stderr, "waiting for another command to finish with %s\n", path)
		}
	}
	return nil, ctx.Err()
}

type accessFlags struct {
	Via     []string      `placeholder:"ADDR" help:"Enter the ring through these peers, not those that the steward remembers."`
	Timeout time.Duration `default:"10s" help:"How long each arc may take to answer."`
}

// Validate is called by the parser.
func (f accessFlags) Validate() error {
	if f.Timeout <= 0 {
		return errors.New("--timeout must be positive, such as 10s")
	}
	return nil
}

func (f accessFlags) access() steward.Access { return steward.Access{Via: f.Via, Patience: f.Timeout} }

// readCouncil makes a council from stewards' requests. A threshold of 0 is a majority.
func readCouncil(name string, threshold int, paths []string) (*wire.Council, error) {
	var stewards []wire.Steward
	for _, path := range paths {
		request, err := jsonfile.Read[steward.Request](steward.Within(path, steward.RequestFile))
		if err != nil {
			return nil, err
		}
		if request.Steward == nil {
			return nil, fmt.Errorf("%s is not a steward's request", path)
		}
		stewards = append(stewards, *request.Steward)
	}
	if threshold == 0 {
		threshold = len(stewards)/2 + 1
	}
	return steward.NewCouncil(name, threshold, stewards)
}

type councilCommand struct {
	Requests []string `arg:"" name:"request" help:"Every steward's request file, this one's included."`
	stewardFlag
	Threshold int    `placeholder:"M" help:"How many stewards must sign. By default, a majority."`
	Name      string `help:"Tells this ring from another with the same stewards."`
}

func (*councilCommand) Help() string {
	return "Every steward runs this with the same files and flags, before any card is signed.\n\n" +
		examples("council steward ada.request.json bo.request.json --threshold 2 --steward steward")
}

func (c *councilCommand) Run(ctx context.Context) error {
	s, lock, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	council, err := readCouncil(c.Name, c.Threshold, c.Requests)
	if err != nil {
		return err
	}
	if err := s.JoinCouncil(council); err != nil {
		return err
	}
	fmt.Printf("ring %s: %d of %d stewards must sign\nCheck that every steward sees this id.\n", identity.RingID(council), council.Threshold, len(council.Stewards))
	return nil
}

type initCommand struct {
	Cards []string `arg:"" name:"card" help:"The founders' card files, or homes that hold them."`
	stewardFlag
	Out string `default:"charter.json" placeholder:"FILE" help:"Where to write the charter. By default, charter.json."`
	cohortFlags
	ArcPeers uint16 `default:"${arc_peers}" help:"An arc splits when it spans this many peers."`
}

func (*initCommand) Help() string {
	return examples("init founders/*.card.json --steward steward --out charter.json")
}

func (c *initCommand) Run(ctx context.Context) error {
	s, lock, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	var founders []wire.Founder
	for _, path := range c.Cards {
		admission, err := jsonfile.Read[peer.Admission](steward.Within(path, steward.CardFile))
		if err != nil {
			return fmt.Errorf("%w; a founder's card comes from `ringcohort admit`", err)
		}
		founders = append(founders, wire.Founder{Card: admission.Card, Addr: admission.Addr})
	}
	if _, err := jsonfile.Read[wire.Founding](c.Out); err == nil {
		return fmt.Errorf("%s is already there, and will not be overwritten: finish it with `ringcohort sign`, or choose another place", c.Out)
	}
	founding, err := s.DraftCharter(c.settings(c.ArcPeers), placement.Depth(len(founders), c.settings(c.ArcPeers)), founders)
	if err != nil {
		return err
	}
	// A steward signs only one charter, so find out first whether it can be written.
	if err := jsonfile.Create(c.Out, founding, jsonfile.Public); err != nil {
		return err
	}
	err = signCharter(s, founding, c.Out)
	if err != nil && len(founding.Charter.Endorsements) == 0 {
		return errors.Join(err, os.Remove(c.Out))
	}
	return err
}

func signCharter(s *steward.Steward, founding *wire.Founding, path string) error {
	missing, err := s.SignCharter(founding)
	if err != nil {
		return err
	}
	if err := jsonfile.Write(path, founding, jsonfile.Public); err != nil {
		return err
	}
	describeCharter(founding)
	if missing > 0 {
		askForSignatures(missing, path)
	} else {
		fmt.Printf("It is complete. Each founder runs: ringcohort found --home HOME --charter %s\n", path)
	}
	return nil
}

func describeCharter(founding *wire.Founding) {
	charter := &founding.Charter.Charter
	fmt.Printf("charter of ring %s: %d founders, %d arcs, up to %d voters and %d standbys in each\n",
		charter.Ring, len(founding.Founders), len(charter.Anchors), charter.Settings.Voters, charter.Settings.Standbys)
	odds := func(peers int) string {
		return strconv.FormatFloat(100*steward.CaptureOdds(charter.Settings, peers, 0.02), 'g', 3, 64) + "%"
	}
	fmt.Printf("if 2%% of the peers collude, they capture some arc within a year with a chance of %s at 1,000 peers, and %s at 40,000\n",
		odds(1000), odds(40_000))
}

func askForSignatures(missing int, path string) {
	fmt.Printf("%d more must sign. The next steward runs: ringcohort sign %s --steward DIR\n", missing, path)
}
