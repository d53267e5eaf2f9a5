package main

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type quotaCommand struct {
	App  string `arg:"" help:"The app's id, as the apps command lists it, or its card file or app file."`
	Size size   `arg:"" help:"The most that it may store in the whole ring, such as 500MB. 0 is no limit."`
	draftFlags
}

func (*quotaCommand) Help() string {
	return "This binds every card and device of the app, and its running programs take it up by themselves. " +
		"An app that is over it keeps its data, and can read and delete.\n\n" + examples("quota club.card.json 500MB --steward steward")
}

func (c *quotaCommand) Run(ctx context.Context) error {
	grant, inFile := readGrant(c.App)
	if !inFile {
		grant = &wire.Grant{}
		if grant.Card.App.UnmarshalText([]byte(c.App)) != nil {
			return fmt.Errorf("%s is not an app's id of 32 hexadecimal digits, a card file or an app file: `ringcohort apps` lists the ids", c.App)
		}
	}
	app := grant.Card.App
	if app == (wire.ID{}) {
		return fmt.Errorf("%s names no app: a peer's owner sets its --capacity", c.App)
	}
	return c.draft(ctx, func(s *steward.Steward) (steward.Changes, error) {
		changes := steward.Changes{Quotas: map[wire.ID]uint64{app: cmp.Or(uint64(c.Size), wire.NoQuota)}, KeepAnchors: true}
		if inFile {
			if err := s.Record(grant.Card); err != nil {
				return changes, err
			}
		}
		cards, err := s.AppCards()
		switch _, known := cards[app]; {
		case err != nil || known:
		case inFile:
			err = fmt.Errorf("the card in %s is revoked, unsigned or another ring's: give the app's present card, or its id", c.App)
		default:
			fmt.Fprintf(os.Stderr, "warning: this steward knows no card of app %s: check that id with `ringcohort apps`\n", app)
		}
		return changes, err
	})
}

func quotaText(quota uint64) string {
	if quota == 0 || quota == wire.NoQuota {
		return "none"
	}
	return humanize.Bytes(quota)
}
