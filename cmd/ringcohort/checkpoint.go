package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type draftFlags struct {
	stewardFlag
	accessFlags
	Out string `default:"checkpoint.json" placeholder:"FILE" help:"Where to write it if other stewards must sign, or join. By default, checkpoint.json."`
}

func (f *draftFlags) draft(ctx context.Context, changes steward.Changes) error {
	s, err := steward.Open(f.Steward)
	if err != nil {
		return err
	}
	draft, silent, err := s.DraftCheckpoint(ctx, f.access(), changes)
	if err != nil {
		return err
	}
	for _, arc := range silent {
		fmt.Fprintf(os.Stderr, "warning: arc %s did not answer, and keeps its old anchor\n", arc)
	}
	return f.signCheckpoint(ctx, s, draft, f.Out)
}

// signCheckpoint also publishes the checkpoint, if this signature is the last that it needs.
func (f accessFlags) signCheckpoint(ctx context.Context, s *steward.Steward, draft *steward.Draft, path string) error {
	missing, err := s.SignCheckpoint(draft)
	if err != nil {
		return err
	}
	newCouncil := describe(draft)
	if missing > 0 || newCouncil || len(draft.Checkpoint.Endorsements) > 1 {
		if err := jsonfile.Write(path, draft, jsonfile.Public); err != nil {
			return err
		}
	}
	if missing > 0 {
		askForSignatures(missing, path)
		return nil
	}
	if newCouncil {
		fmt.Printf("Each new steward runs: ringcohort sign %s --steward DIR\n", path)
	}
	return f.publish(ctx, s)
}

// describe prints what a checkpoint changes, and reports whether that includes the stewards.
func describe(draft *steward.Draft) (newCouncil bool) {
	next, old := &draft.Checkpoint.Charter, &wire.Charter{}
	if len(draft.Earlier) > 0 {
		old = &draft.Earlier[len(draft.Earlier)-1].Charter
	}
	fmt.Printf("checkpoint %d: %d arcs, %d with new cohorts\n", next.Serial, len(next.Anchors), len(draft.Proofs))
	for _, key := range next.Revoked {
		if !slices.Contains(old.Revoked, key) {
			fmt.Println("  revokes", key)
		}
	}
	if identity.RingID(&next.Council) == identity.RingID(&old.Council) {
		return false
	}
	fmt.Printf("  changes the council to %d of:\n", next.Council.Threshold)
	for _, member := range next.Council.Stewards {
		fmt.Printf("    root %s, admission %s\n", member.Root, member.Admission)
	}
	return true
}

func (f accessFlags) publish(ctx context.Context, s *steward.Steward) error {
	adopted, err := s.Publish(ctx, f.access())
	if err == nil {
		fmt.Printf("%d peers confirmed it, and will pass it on.\n", adopted)
	}
	return err
}

type checkpointCommand struct {
	draftFlags
	Council   []string `placeholder:"REQUEST" help:"Replace the stewards with those in these request files."`
	Threshold int      `placeholder:"M" help:"How many of the new stewards must sign. By default, a majority."`
}

func (c *checkpointCommand) Run(ctx context.Context) (err error) {
	var changes steward.Changes
	if len(c.Council) > 0 {
		if changes.Council, err = readCouncil("", c.Threshold, c.Council); err != nil {
			return err
		}
	} else if c.Threshold != 0 {
		return errors.New("--threshold needs --council, which lists the stewards")
	}
	return c.draft(ctx, changes)
}

type revokeCommand struct {
	Keys []string `arg:"" name:"key" help:"Keys in hexadecimal, or the card files, homes, app files or device files that have them."`
	draftFlags
}

func (*revokeCommand) Help() string {
	return "A revocation cannot be undone.\n\n" + examples("revoke lost-phone.json ada.card.json --steward steward")
}

func (c *revokeCommand) Run(ctx context.Context) error {
	keys := make([]wire.Key, len(c.Keys))
	for i, name := range c.Keys {
		if admission, err := jsonfile.Read[peer.Admission](steward.Within(name, steward.CardFile)); err == nil && admission.Card.Role != 0 {
			keys[i] = admission.Card.Key
		} else if app, err := client.LoadApp(name); err == nil {
			keys[i] = app.Grant.Holder()
		} else if keys[i].UnmarshalText([]byte(name)) != nil {
			return fmt.Errorf("%s is not a key of 64 hexadecimal digits, a card file, a home or an app file", name)
		}
	}
	return c.draft(ctx, steward.Changes{Revoke: keys})
}

type signCommand struct {
	File string `arg:"" help:"The charter or checkpoint. The signature is added to it."`
	stewardFlag
	accessFlags
	Show bool `help:"Only say what a checkpoint would change."`
	lossFlag
}

func (*signCommand) Help() string {
	return "The last signature that a checkpoint needs also publishes it. Given a file that is already complete, " +
		"this records it in the steward's directory."
}

func (c *signCommand) Run(ctx context.Context) error {
	s, err := steward.Open(c.Steward)
	if err != nil {
		return err
	}
	if founding, err := jsonfile.Read[wire.Founding](c.File); err == nil && !c.Show {
		return signCharter(s, founding, c.File)
	}
	draft, err := jsonfile.Read[steward.Draft](c.File)
	if err != nil {
		return err
	}
	if draft.Revival != nil && !s.Has(draft) {
		c.AcceptLoss = c.AcceptLoss || c.Show
		if err := c.weigh(s, draft); err != nil {
			return err
		}
	}
	if c.Show {
		describe(draft)
		return nil
	}
	if draft.Revival != nil && !s.Has(draft) && s.Completes(draft) {
		if err := s.Refresh(ctx, c.access()); err != nil {
			return err
		}
	}
	return c.signCheckpoint(ctx, s, draft, c.File)
}

type publishCommand struct {
	stewardFlag
	accessFlags
}

func (c *publishCommand) Run(ctx context.Context) error {
	s, err := steward.Open(c.Steward)
	if err != nil {
		return err
	}
	return c.publish(ctx, s)
}
