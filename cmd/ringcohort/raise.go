package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type raiseCommand struct {
	Standbys uint8  `placeholder:"N" help:"Standbys in each cohort. New rings have ${standbys}."`
	ArcPeers uint16 `placeholder:"N" help:"How many peers an arc may span before it splits. New rings have ${arc_peers}."`
	draftFlags
}

func (*raiseCommand) Help() string {
	return "Neither can be lowered again. Each further standby is one more copy of all the ring's data, which peers take slowly. " +
		"Arcs never merge, so --arc-peers only puts later splits off.\n\n" + examples("raise --standbys 13 --arc-peers 64 --steward steward")
}

func (c *raiseCommand) Run(ctx context.Context) error {
	if c.Standbys == 0 && c.ArcPeers == 0 {
		return errors.New("give --standbys or --arc-peers, with a number above the ring's")
	}
	return c.draft(ctx, func(s *steward.Steward) (steward.Changes, error) {
		trust, err := s.Trust()
		if err != nil {
			return steward.Changes{}, err
		}
		now := trust.Charter().Settings
		next := wire.Settings{Voters: now.Voters, Standbys: cmp.Or(c.Standbys, now.Standbys), ArcPeers: cmp.Or(c.ArcPeers, now.ArcPeers)}
		if identity.Raise(now, next) != next {
			return steward.Changes{}, fmt.Errorf("the ring has %s, and neither can be lowered", settingsText(now))
		}
		return steward.Changes{Settings: next, KeepAnchors: true}, identity.CheckSettings(next)
	})
}

func settingsText(s wire.Settings) string {
	if s.ArcPeers == 0 {
		return fmt.Sprintf("%d standbys, and arcs of any number of peers", s.Standbys)
	}
	return fmt.Sprintf("%d standbys, and arcs of up to %d peers", s.Standbys, s.ArcPeers)
}
