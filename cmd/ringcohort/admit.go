package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// admitPatience is short, since a steward may admit without a network.
const admitPatience = 5 * time.Second

type viaFlag struct {
	Via []string `placeholder:"ADDR" help:"Enter the ring through these peers, not those that the steward remembers."`
}

// openToAdmit also asks the ring what other stewards have revoked, and where its peers listen.
func (f stewardFlag) openToAdmit(ctx context.Context, via []string) (*steward.Steward, *safefile.Lock, error) {
	s, lock, err := f.open(ctx)
	if err != nil {
		return nil, nil, err
	}
	trust, err := s.Trust()
	if err != nil {
		return s, lock, nil // founders are admitted before there is a ring
	}
	err = s.Refresh(ctx, steward.Access{Via: via, Patience: admitPatience})
	if errors.Is(err, steward.ErrNoRing) {
		fmt.Fprintf(os.Stderr, "note: the ring did not answer, so this goes by checkpoint %d, the steward's newest, "+
			"and names peers that may have moved: to give live ones, use --via ADDR\n", trust.Charter().Serial)
	} else if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	} else {
		s.DrawPeers(ctx, steward.Access{Via: via, Patience: admitPatience})
	}
	return s, lock, nil
}

func (f quotaFlag) quota() uint64 {
	if f.Quota == nil {
		return 0
	}
	return uint64(*f.Quota)
}

type admitCommand struct {
	Requests []string `arg:"" name:"request" help:"Request files, or homes that hold them."`
	stewardFlag
	viaFlag
	quotaFlag
	// ReplaceKey gives an app a new key, with its data and quota; the gain was not measured. It is off because anyone can ask
	// for a key to an app, a thief included. Turn it on once the owner has confirmed the request. See journal/rekeying.md.
	ReplaceKey bool   `help:"Admit a new key to an existing app. First check with its owner that the request is theirs."`
	Out        string `placeholder:"DIR" help:"Where to put the cards. By default, each goes beside its request."`
}

func (*admitCommand) Help() string {
	return "An app that has been admitted before keeps its quota, unless --quota gives another. A quota of 0 is none.\n\n" +
		examples("admit ada.request.json --steward steward", "admit inbox/*.request.json --steward steward --out outbox")
}

// Run signs everything before it writes anything, so that one bad request leaves no half-done batch.
func (c *admitCommand) Run(ctx context.Context) error {
	if c.ReplaceKey && len(c.Requests) > 1 {
		return errors.New("--replace-key takes one request at a time")
	}
	s, lock, err := c.openToAdmit(ctx, c.Via)
	if err != nil {
		return err
	}
	defer lock.Close()
	admissions := map[string]*peer.Admission{}
	var paths []string
	var cards []wire.Card
	for _, path := range c.Requests {
		path = steward.Within(path, steward.RequestFile)
		if len(c.Requests) > 1 && isStewards(path) {
			fmt.Fprintf(os.Stderr, "note: passed over %s, which is a steward's request\n", path)
			continue
		}
		out := filepath.Join(cmp.Or(c.Out, filepath.Dir(path)), steward.CardName(path))
		if admissions[out] != nil {
			return fmt.Errorf("two requests would both be answered in %s: give them different names", out)
		}
		admission, err := c.sign(s, path)
		if err != nil {
			return err
		}
		if err := mayWriteCard(out, admission); err != nil {
			return err
		}
		admissions[out], paths, cards = admission, append(paths, out), append(cards, admission.Card)
	}
	if len(cards) == 0 {
		return errors.New("these are all stewards' requests, which are for `ringcohort council`")
	}
	if c.quota() > 0 && !slices.ContainsFunc(cards, func(card wire.Card) bool { return card.Role == wire.RoleApp }) {
		return errors.New("--quota is for apps: a peer's owner sets its --capacity")
	}
	if err := s.Record(cards...); err != nil {
		return err
	}
	for i, path := range paths {
		if err := jsonfile.Write(path, admissions[path], jsonfile.Public); err != nil {
			return err
		}
		fmt.Printf("admitted %s: %s\n", cards[i].Key, path)
		if c.Quota == nil && cards[i].QuotaBytes > 0 {
			fmt.Printf("  It keeps its quota of %s.\n", humanize.Bytes(cards[i].QuotaBytes))
		}
	}
	return nil
}

// isStewards leaves a file that cannot be read to sign, which reports it.
func isStewards(path string) bool {
	request, err := jsonfile.Read[steward.Request](path)
	return err == nil && request.Steward != nil
}

func (c *admitCommand) sign(s *steward.Steward, path string) (*peer.Admission, error) {
	request, err := jsonfile.Read[steward.Request](path)
	if err != nil {
		return nil, unlessAppFile(path, "a request", err)
	}
	request.OwnerChecked = c.ReplaceKey
	quota := c.quota()
	if c.Quota == nil {
		quota, err = s.EarlierQuota(request)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	admission, err := s.Admit(request, quota)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return admission, nil
}

func mayWriteCard(path string, admission *peer.Admission) error {
	old, err := steward.Replaceable[peer.Admission](path)
	if err != nil || filepath.Base(path) != steward.CardFile {
		return err
	}
	// The card goes straight into a home, or has a name that every home's card shares.
	if old != nil && old.Card.Key != admission.Card.Key {
		return fmt.Errorf("%s is another key's card, and will not be overwritten: choose another place with --out", path)
	}
	return peer.Home(filepath.Dir(path)).MayTake(admission)
}
