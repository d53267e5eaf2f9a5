package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type roomCommand struct {
	Arc  string `arg:"" help:"The arc that finds no new holders."`
	Size size   `arg:"" help:"What it may take of any peer's free space, such as 4GB. Give a third more than it stores. 0 undoes this."`
	draftFlags
}

func (*roomCommand) Help() string {
	return "Peers decline an arc that is far larger than their others, since a captured arc full of junk looks the same. " +
		"This tells them that its size is honest. Nobody's --capacity is passed.\n\n" + examples("room '01*' 4GB --steward steward")
}

func (c *roomCommand) Run(ctx context.Context) error {
	arc, err := ring.ParseArc(c.Arc)
	if err != nil {
		return err
	}
	return c.draft(ctx, func(*steward.Steward) (steward.Changes, error) {
		return steward.Changes{Rooms: map[wire.ID]uint64{identity.ArcID(arc): uint64(c.Size)}, KeepAnchors: true}, nil
	})
}

func roomText(arc wire.ID, bytes uint64) string {
	return fmt.Sprintf("vouches for %s in arc %s", humanize.Bytes(bytes), identity.ArcOf(arc))
}
