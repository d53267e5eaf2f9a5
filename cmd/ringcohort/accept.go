package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

type acceptCommand struct {
	Card    string        `arg:"" optional:"" help:"The card file. With none, an app file is only checked, and given a checksum."`
	Home    peer.Home     `xor:"holder" required:"" placeholder:"HOME" help:"The peer that it is for."`
	App     string        `xor:"holder" required:"" placeholder:"FILE" help:"The app that it is for."`
	Via     []string      `placeholder:"ADDR" help:"Check an app file through these peers, not those that it names."`
	Timeout time.Duration `default:"30s" help:"How long the ring may take to check a rekeyed app file, or one with no checksum."`
	// SecretsCompared lets an old file serve where the ring cannot bear it out: its app is empty, another file has written to it,
	// or an arc is out. It is off because it would hide a mistyped secret for good. Turn it on if the file is the original, or
	// matches another copy. See journal/checking-old-app-files.md.
	SecretsCompared bool `help:"Give an app file a checksum on your word. Use it only if the file is the original, or matches another copy."`
	otherFileFlag
}

func (*acceptCommand) Help() string {
	return examples("accept ada.card.json --home ada", "accept club.card.json --app club.json", "accept --app club.json")
}

func (c *acceptCommand) Run(ctx context.Context) error {
	if c.Card == "" {
		return c.checkApp(ctx)
	}
	admission, err := jsonfile.Read[peer.Admission](c.Card)
	if err != nil {
		return unlessAppFile(c.Card, "a card", err)
	}
	if c.Home != "" {
		err = c.Home.Accept(admission)
	} else {
		err = c.acceptApp(ctx, admission)
	}
	if err == nil {
		fmt.Printf("admitted to ring %s\n", admission.Charters[0].Charter.Ring)
	}
	return err
}

// unlessAppFile keeps a sound app file that was given in place of another kind from being called damaged.
func unlessAppFile(path, wanted string, err error) error {
	if _, other := client.LoadApp(path); other != nil {
		return err
	}
	return fmt.Errorf("%s is an app file, and not %s. To give it a checksum, run `ringcohort accept --app %[1]s`", path, wanted)
}

// checkApp also checks a file that has a checksum, which 0.3 gave to some mistyped ones.
func (c *acceptCommand) checkApp(ctx context.Context) error {
	if c.Home != "" {
		return txnjson.Invalid("name the card that the steward sent: ringcohort accept CARD --home %s", c.Home)
	}
	app, err := client.LoadApp(c.App)
	if err != nil {
		return err
	}
	if len(app.Charters) == 0 {
		return txnjson.Invalid("%s has not been admitted, so name the card that the steward sent: ringcohort accept CARD --app %[1]s", c.App)
	}
	if err := c.vouch(ctx, app, c.SecretsCompared); err != nil {
		return fmt.Errorf("%s was not changed: %w", c.App, err)
	}
	if err := app.Save(c.App); err != nil {
		return err
	}
	fmt.Printf("%s has a checksum. Replace your copies of it.\n", c.App)
	return nil
}

func (c *acceptCommand) acceptApp(ctx context.Context, admission *peer.Admission) error {
	app, err := client.LoadApp(c.App)
	if err != nil {
		return err
	}
	fresh := len(app.Charters) == 0
	if err := steward.AcceptApp(app, admission); err != nil {
		return err
	}
	// This comes before the claim, whose record would bear out a mistyped newest secret.
	if app.Checksum == "" {
		if err = c.vouch(ctx, app, c.SecretsCompared); fresh && errors.Is(err, client.ErrUnusedSecret) {
			err = c.vouch(ctx, app, true) // a rekey has just drawn it, and the claim makes it the app's
		}
		if err != nil && !c.SecretsCompared {
			err = fmt.Errorf("%w. Here that is: ringcohort accept %s --app %s --secrets-compared", err, c.Card, c.App)
		}
	}
	if first := len(app.Sealing) == 1; errors.Is(err, client.ErrNoKeys) && (first || fresh) || errors.Is(err, ringcohort.ErrUnavailable) && first {
		fmt.Fprintln(os.Stderr, "warning: the file still has no checksum:", err)
		err = nil
	}
	if err == nil && len(app.Sealing) > 1 {
		err = c.flags().connect(app, func(db *ringcohort.Client) error { return c.claimSealing(ctx, db, app) })
	}
	if err != nil {
		return fmt.Errorf("%s was not changed: %w", c.App, err)
	}
	if err := app.Save(c.App); err != nil {
		return err
	}
	return c.renewGroups(ctx, *app)
}

func (c *acceptCommand) flags() appFlags { return appFlags{App: c.App, Via: c.Via, Timeout: c.Timeout} }

// vouch gives a file a checksum on its owner's word, or if it can read every key of its app.
func (c *acceptCommand) vouch(ctx context.Context, app *client.App, onWord bool) (err error) {
	device := app.Grant.Device
	limited := device != nil && len(device.Groups) > 0
	switch trial := *app; {
	case onWord:
		client.Vouch(&trial)
		// Connecting also holds the signing key against the card.
		err = c.flags().connect(&trial, func(db *ringcohort.Client) error {
			if device == nil {
				attest(ctx, db, app)
			}
			return nil
		})
	case limited:
		err = txnjson.Errorf("denied", "a device that is limited to some groups cannot check its secrets against the whole app. %s", client.OwnersWord)
	default:
		trial.Checksum = ""
		client.VetThoroughly(&trial)
		err = c.flags().vet(ctx, &trial)
	}
	if err == nil {
		client.Vouch(app)
	}
	return err
}

// vet waits for the check of a file with no checksum, as any read of an absent key does.
func (f appFlags) vet(ctx context.Context, app *client.App) error {
	return f.connect(app, func(db *ringcohort.Client) error {
		_, err := whole.One(ctx, db, ringcohort.Op{Kind: ringcohort.OpGet, Key: rand.Text()})
		return err
	})
}

// attest passes the owner's word on to the file's copies and devices.
func attest(ctx context.Context, db *ringcohort.Client, app *client.App) {
	txns := client.Attestations(app)
	var failures []error
	for _, txn := range txns {
		ctx, cancel := context.WithTimeout(ctx, ringcohort.DefaultTimeout)
		if _, err := db.Do(ctx, txn); err != nil {
			failures = append(failures, err)
		}
		cancel()
	}
	if len(failures) == len(txns) {
		fmt.Fprintln(os.Stderr, "warning: the ring was not told, so this does not yet count for the file's earlier copies and devices:", failures[0])
	}
}
