package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"

	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type outFlag struct {
	Out string `default:"checkpoint.json" placeholder:"FILE" help:"Where to write it if other stewards must sign, or join. By default, checkpoint.json."`
}

type outageFlag struct {
	// AcceptOutage lets a revocation go ahead although it stops an arc, or might; the gain was not measured. It is off because
	// that arc must then be recovered. Turn it on if the revocation matters more than the arc's service. See
	// journal/bugs/K5-silent-voters.md.
	AcceptOutage bool `help:"Go ahead even if that stops an arc, which must then be recovered. With checkpoint alone, end every arc's wait for lost holders."`
}

type reanchorFlag struct {
	// Reanchor brings back an arc that a checkpoint put out of reach; the gain was not measured. It is off because it trusts
	// retired keys. Turn it on if an arc's holders run and new clients still cannot prove its cohort. See
	// journal/bugs/K1-stale-anchor.md.
	Reanchor bool `help:"Prove the arcs that are out of reach from earlier checkpoints. This trusts keys that later ones retired."`
}

type draftFlags struct {
	stewardFlag
	accessFlags
	outFlag
}

// draft makes, signs and if it can publishes a checkpoint. decide sees the ring's newest checkpoint.
func (f *draftFlags) draft(ctx context.Context, decide func(*steward.Steward) (steward.Changes, error)) error {
	s, lock, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := s.Refresh(ctx, f.access()); err != nil {
		return err
	}
	changes, err := decide(s)
	if err != nil {
		return err
	}
	var out string
	if !s.SignsAlone() || changes.Council != nil {
		out = f.Out
		defer lockShared(ctx, out)()
		unfinished, err := s.Unfinished(out)
		if err != nil {
			return err
		}
		if unfinished.Resume && !changes.Resume || unfinished.Reanchor && !changes.Reanchor {
			return fmt.Errorf("%s is unfinished, and accepts an outage or re-anchors an arc: finish it, delete it, or choose another place with --out", out)
		}
		if unfinished.Any() && !reflect.DeepEqual(unfinished.WriteOff, changes.WriteOff) {
			return fmt.Errorf("%s is unfinished, and a write-off shares its draft with nothing else: finish it, delete it, or choose another place with --out", out)
		}
		if unfinished.Any() {
			fmt.Printf("This draft includes the unfinished one in %s. To abandon a draft, delete its file.\n", out)
		}
		changes.Include(unfinished)
	}
	s.Progress = everySecond()
	draft, silent, err := s.DraftCheckpoint(ctx, f.access(), changes)
	if err != nil {
		return err
	}
	for _, arc := range silent {
		fmt.Fprintf(os.Stderr, "warning: arc %s did not answer, and keeps its old anchor\n", arc)
	}
	return f.signCheckpoint(ctx, s, draft, out)
}

// signCheckpoint also publishes the checkpoint, if this signature is the last that it needs. path
// is empty if no other steward needs the draft.
func (f accessFlags) signCheckpoint(ctx context.Context, s *steward.Steward, draft *steward.Draft, path string) error {
	changes, err := draft.Changes()
	if err != nil {
		return err
	}
	missing, err := s.SignCheckpointInto(ctx, draft, path)
	switch {
	case err != nil:
		return err
	case missing > 0 && path == "":
		return errors.New("the council has just changed: run this again")
	}
	describe(draft, changes)
	if missing > 0 {
		askForSignatures(missing, path)
		return nil
	}
	if changes.Council != nil {
		fmt.Printf("Each new steward runs: ringcohort sign %s --steward DIR\n", path)
	}
	if draft.Revokes(changes) {
		return f.publishEverywhere(ctx, s)
	}
	return f.publish(ctx, s)
}

func describe(draft *steward.Draft, changes steward.Changes) {
	next := &draft.Checkpoint.Charter
	fmt.Printf("checkpoint %d: %d arcs, %d with new cohorts\n", next.Serial, len(next.Anchors), len(draft.Proofs))
	for _, r := range draft.Reanchored {
		for i := range r.Proofs {
			cohort := &r.Proofs[i].Cohort
			fmt.Printf("  re-anchors arc %s, from checkpoint %d. Its voters are:\n", cohort.Arc.Arc, r.From.Charter.Serial)
			for _, voter := range cohort.Voters {
				fmt.Println("   ", voter.ID)
			}
			if cohort.Generation > 0 {
				fmt.Printf("  if arc %s was recovered twice, all that the other recovery has saved is lost\n", cohort.Arc.Arc)
			}
		}
	}
	if changes.Resume {
		fmt.Println("  lets voters that wait for missing members go on without them. If their disks went back to snapshots, saved writes are lost")
	}
	if draft.Deferred > 0 {
		fmt.Printf("  leaves %d anchors as they are: run `ringcohort checkpoint` again for those\n", draft.Deferred)
	}
	for _, key := range changes.Revoke {
		fmt.Println("  revokes", key)
	}
	if changes.WriteOff != nil {
		fmt.Printf("  says that those voters of arc %s will never run again. If they do, behind a cut, what they confirm there is lost\n", changes.WriteOff.Arc)
	}
	for _, key := range changes.End {
		fmt.Printf("  revokes %s, and every card that it signed but these:\n", key)
		cards, unnamed := draft.Kept(key)
		for _, card := range cards {
			fmt.Printf("    %s %s\n", map[wire.Role]string{wire.RolePeer: "peer", wire.RoleApp: "app"}[card.Role], card.Key)
		}
		if unnamed > 0 {
			fmt.Printf("    %d more, for holders that are away\n", unnamed)
		}
		fmt.Println("    Any other card of hers stops working, until a steward admits its holder again. Before this is complete,\n" +
			"    you can keep more by drafting again with --keep, which also takes her register.json.")
	}
	for _, key := range changes.Dismiss {
		fmt.Println("  dismisses", key)
	}
	for app, quota := range changes.Quotas {
		fmt.Printf("  sets the quota of app %s to %s\n", app, quotaText(quota))
	}
	for arc, bytes := range changes.Rooms {
		fmt.Println(" ", roomText(arc, bytes))
	}
	if changes.Settings != (wire.Settings{}) {
		fmt.Printf("  raises the settings, for good, to %s\n", settingsText(changes.Settings))
	}
	if council := changes.Council; council != nil {
		fmt.Printf("  changes the council to %d of:\n", council.Threshold)
		for _, member := range council.Stewards {
			fmt.Printf("    root %s, admission %s\n", member.Root, member.Admission)
		}
	}
}

func (f accessFlags) publish(ctx context.Context, s *steward.Steward) error {
	writesOff := s.WritesOff()
	adopted, err := s.Publish(ctx, f.access())
	switch {
	case err != nil:
	case writesOff:
		fmt.Printf("%d peers have stored it, and the recovery will carry it to any others. Now run `ringcohort recover` again.\n", adopted)
	default:
		fmt.Printf("%d peers confirmed it, and will pass it on.\n", adopted)
	}
	return err
}

type checkpointCommand struct {
	draftFlags
	Council   []string `placeholder:"REQUEST" help:"Replace the stewards with those in these request files."`
	Threshold int      `placeholder:"M" help:"How many of the new stewards must sign. By default, a majority."`
	// Oldest bounds a draft, which takes about 0.7 MB for each month-old anchor. It is off because the other arcs' retired
	// keys stay valid. Turn it on if the whole ring's draft is too large to pass on. See journal/large-checkpoints.md.
	Oldest uint16 `placeholder:"N" help:"Renew only so many anchors, the oldest, for a smaller draft. By default, all."`
	keepFlag
	// AcceptLostCards lets the council drop a steward whose register is not to be had; the gain was not measured. It is off
	// because cards that only she knew of are revoked for good. Turn it on if she and her register are gone. See
	// journal/bugs/K21-leavers-cards.md.
	AcceptLostCards bool `help:"Leave a steward out without her register. Her cards that nobody else knows of stop working."`
	outageFlag
	reanchorFlag
	lossFlag
	From []string `placeholder:"FILE" help:"With --reanchor, also try the checkpoints in these cards, app files or drafts."`
}

func (*checkpointCommand) Help() string {
	return "If it is interrupted, run it again within two days, and it goes on where it stopped. " +
		"A steward whom --council leaves out loses both keys, as by `revoke --keep-existing`."
}

func (c *checkpointCommand) Run(ctx context.Context) (err error) {
	changes := steward.Changes{AcceptOutage: c.AcceptOutage, Resume: c.AcceptOutage && len(c.Council) == 0, Reanchor: c.Reanchor, AcceptLoss: c.AcceptLoss, Oldest: int(c.Oldest)}
	if len(c.From) > 0 && !c.Reanchor {
		return errors.New("--from needs --reanchor")
	}
	if c.AcceptLoss && !c.Reanchor {
		return errors.New("--accept-loss needs --reanchor")
	}
	for _, path := range c.From {
		earlier, err := steward.CheckpointsIn(steward.Within(path, steward.CardFile))
		if err != nil {
			return err
		}
		changes.From = append(changes.From, earlier...)
	}
	if len(c.Council) > 0 {
		if changes.Council, err = readCouncil("", c.Threshold, c.Council); err != nil {
			return err
		}
	} else if c.Threshold != 0 || len(c.Keep) > 0 {
		return errors.New("--threshold and --keep need --council, which lists the stewards")
	}
	return c.draft(ctx, func(s *steward.Steward) (steward.Changes, error) {
		sent, err := c.record(s)
		if err == nil && changes.Council != nil && !c.AcceptLostCards {
			err = s.CheckLeavers(changes.Council, sent)
		}
		return changes, err
	})
}

type signCommand struct {
	File string `arg:"" help:"The charter or checkpoint. The signature is added to it."`
	stewardFlag
	accessFlags
	// Show lets a steward read a draft without signing it; the gain was not measured. It is off because the command is there
	// to sign. Turn it on first for a draft from someone else. No journal entry covers it.
	Show bool `help:"Only say what it would change."`
	lossFlag
	outageFlag
	reanchorFlag
}

func (*signCommand) Help() string {
	return "The last signature that a checkpoint needs also publishes it. Given a file that is already complete, " +
		"this records it in the steward's directory."
}

func (c *signCommand) Run(ctx context.Context) error {
	if c.Show {
		return c.show()
	}
	s, lock, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	defer lockShared(ctx, c.File)()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	founding, draft, err := steward.ReadSignable(c.File)
	if err != nil {
		return err
	}
	if founding != nil {
		return signCharter(s, founding, c.File)
	}
	s.Progress = everySecond()
	if draft.Revival != nil && !s.Has(draft) {
		if err := c.weigh(s, draft); err != nil {
			return err
		}
	}
	if len(draft.Reanchored) > 0 && !c.Reanchor && !s.Has(draft) {
		return errors.New("the draft proves arcs from an earlier checkpoint: check that new clients cannot reach those that --show lists, and add --reanchor")
	}
	if err := draft.CheckReanchoring(c.AcceptLoss); err != nil && !s.Has(draft) {
		return err
	}
	if s.Completes(draft) {
		if err := s.Recheck(ctx, c.access(), draft, c.AcceptOutage); err != nil {
			return err
		}
	}
	return c.signCheckpoint(ctx, s, draft, c.File)
}

func (c *signCommand) show() error {
	s, err := steward.Open(c.Steward)
	if err != nil {
		return err
	}
	founding, draft, err := steward.ReadSignable(c.File)
	if err != nil {
		return err
	}
	if founding != nil {
		describeCharter(founding)
		return steward.CheckFounding(founding)
	}
	if draft.Revival != nil && !s.Has(draft) {
		if err := (lossFlag{AcceptLoss: true}).weigh(s, draft); err != nil {
			return err
		}
	}
	changes, err := draft.Changes()
	if err == nil {
		describe(draft, changes)
	}
	return err
}

type publishCommand struct {
	stewardFlag
	accessFlags
}

func (c *publishCommand) Run(ctx context.Context) error {
	s, lock, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if recovered, _ := s.UnpublishedRecovery(); len(recovered) > 0 || s.WritesOff() { // other arcs may be waiting for their turn
		return c.publish(ctx, s)
	}
	return c.publishEverywhere(ctx, s)
}
