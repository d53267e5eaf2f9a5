package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

type rekeyCommand struct {
	App  string   `required:"" placeholder:"FILE" help:"The app's present file, which is left as it is."`
	Also []string `sep:"none" placeholder:"FILE" help:"Another file of the same app, whose secrets the new one gets too."`
	Out  string   `required:"" placeholder:"FILE" help:"The app file to make."`
}

func (*rekeyCommand) Help() string {
	return "The app keeps its data. Revoking the old key also ends every device card that it signed.\n\n" + examples(
		"rekey --app club.json --out club2.json",
		"admit club2.request.json --replace-key --steward steward",
		"accept club2.card.json --app club2.json",
		"revoke OLD_KEY --steward steward")
}

func (c *rekeyCommand) Run() error {
	var files []*client.App
	for _, path := range append([]string{c.App}, c.Also...) {
		file, err := client.LoadApp(path)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	app, request, err := steward.Rekey(files[0], files[1:]...)
	if err != nil {
		return err
	}
	if err := saveUnadmitted(c.Out, app, request); err != nil {
		return err
	}
	fmt.Println("Old keys work, and the old secret seals, until the stewards have run:")
	for _, old := range app.Predecessors {
		fmt.Printf("  ringcohort revoke %s\n", old.Key)
	}
	return nil
}

type otherFileFlag struct {
	// OtherFileLost lets an app go on without a secret that an earlier rekey made; the gain was not measured. It is off
	// because what that secret sealed stays unreadable. Turn it on if the other file is lost, or a thief made it. See
	// journal/rekeying.md.
	OtherFileLost bool `help:"Accept a rekeyed file although it lacks another's secret. What that one sealed stays unreadable."`
}

// claimSealing lets the ring put an app's rekeys in one order: each file must have the secret of
// the one that was accepted before it, so the newest always opens everything.
func (c *acceptCommand) claimSealing(ctx context.Context, db *ringcohort.Client, app *client.App) error {
	drawn := app.Sealing[len(app.Sealing)-1].Generation
	if c.OtherFileLost && app.Members {
		if err := c.catchUp(ctx, app); err != nil {
			return err
		}
	}
	record, ours := app.SealingRecord(), app.Sealing[len(app.Sealing)-1].Fingerprint()
	for {
		last, err := whole.One(ctx, db, ringcohort.Op{Kind: ringcohort.OpGet, Blinded: record})
		if err != nil {
			return err
		}
		if last.Found && !app.HasSecret(last.Number) && !c.OtherFileLost {
			return fmt.Errorf("another rekeyed file of this app was accepted before, and this one could not read what that one seals. "+
				"Use a copy of that file, or rekey from it. If it is lost, run `ringcohort accept %s --app %s --other-file-lost`", c.Card, c.App)
		}
		// The bounds hold only if nobody has changed the record since.
		claim := []ringcohort.Op{{Kind: ringcohort.OpAdd, Blinded: record, Amount: ours - last.Number, Min: &ours, Max: &ours}}
		if c.OtherFileLost {
			app.NoteLoss(firstLacked(drawn, last.Found && !app.HasSecret(last.Number)))
			claim = []ringcohort.Op{{Kind: ringcohort.OpDelete, Blinded: record}, {Kind: ringcohort.OpAdd, Blinded: record, Amount: ours}}
		}
		_, err = db.Do(ctx, ringcohort.Txn{Ops: claim})
		if errors.Is(err, ringcohort.ErrFull) {
			return fmt.Errorf("the ring must record this rekey, so make room with the old file or have the stewards raise the quota: %w", err)
		}
		if !errors.Is(err, ringcohort.ErrCheckFailed) {
			return err
		}
	}
}

// catchUp draws a secret for each generation by which lost files have taken some group past this one, which could not write there.
func (c *acceptCommand) catchUp(ctx context.Context, app *client.App) error {
	trial := *app
	client.WithSecrets(&trial)
	return c.flags().connect(&trial, func(db *ringcohort.Client) error {
		newest, err := members.Of(db).NewestSealing(ctx, func(cursor string) (client.Page, error) { return db.Names(ctx, "", cursor, client.MaxPageItems) })
		for generation := app.Sealing[len(app.Sealing)-1].Generation; generation < newest; generation++ {
			app.Sealing = append(slices.Clip(app.Sealing), client.SealingSecret{Generation: generation + 1, Secret: identity.NewSeed()})
		}
		return err
	})
}

// renewGroups takes every group of an app with members off the old files' secrets, once those files are revoked.
func (c *acceptCommand) renewGroups(ctx context.Context, app client.App) error {
	if !app.Members || len(app.Predecessors) == 0 {
		return nil
	}
	trust, err := identity.NewTrust(identity.Ed25519, app.Charters...)
	if err != nil || slices.ContainsFunc(app.Predecessors, func(old client.Predecessor) bool { return !trust.Revoked(old.Key) }) {
		return err
	}
	client.WithSecrets(&app)
	err = c.flags().connect(&app, func(db *ringcohort.Client) error {
		return members.Of(db).RenewAll(ctx, func(cursor string) (client.Page, error) { return db.Names(ctx, "", cursor, client.MaxPageItems) })
	})
	if err != nil {
		return txnjson.Errorf("outcome_unknown", "%s is ready, but not every group has a new secret yet, so run this again: %v", c.App, err)
	}
	return nil
}

// firstLacked is the earliest generation of a lost file's own secrets. Unless the ring shows that this file
// is the one that replaces it, that may be any after the first.
func firstLacked(newest uint8, replaces bool) uint8 {
	if replaces {
		return newest
	}
	return 2
}

// newestSecret reports whether the ring has a record of the app's newest secret, and whether this file lacks that.
func newestSecret(ctx context.Context, db whole.Doer, app *client.App) (recorded, lacked bool, err error) {
	last, err := whole.One(ctx, db, ringcohort.Op{Kind: ringcohort.OpGet, Blinded: app.SealingRecord()})
	return last.Found, last.Found && !app.HasSecret(last.Number), err
}
