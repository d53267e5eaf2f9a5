package steward

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/transport"
)

const (
	probeTimeout = host.RequestTimeout
	probePause   = 100 * time.Millisecond
)

// AwaitArcs returns once every arc has answered an app's read with proof. network may be nil.
func AwaitArcs(ctx context.Context, app *client.App, network transport.Network) error {
	trust, err := identity.NewTrust(identity.Ed25519, app.Charters...)
	if err != nil {
		return err
	}
	v, err := newVisit(trust, app, Access{Network: network})
	if err != nil {
		return err
	}
	defer v.loop.Close()
	// The client does the reading, since it also gets a dead coordinator replaced.
	var reader *client.Client
	v.loop.Call(func() {
		if reader, err = client.New(v.loop, v.trust, app); err == nil {
			v.also = reader
		}
	})
	if err != nil {
		return err
	}
	var arcs errgroup.Group
	arcs.SetLimit(arcsAtOnce)
	for _, anchor := range v.trust.Charter().Anchors {
		arcs.Go(func() error {
			cohorts, err := v.cohortsIn(ctx, anchor.Arc.Arc)
			for i := 0; err == nil && i < len(cohorts); i++ {
				err = awaitRead(ctx, v.loop, reader, cohorts[i].Arc.Arc)
			}
			return err
		})
	}
	return arcs.Wait()
}

func awaitRead(ctx context.Context, loop *transport.Loop, reader *client.Client, arc ring.Arc) error {
	outcome := make(chan error, 1)
	read := func() {
		var key string
		for key == "" || !arc.Contains(reader.Position(key)) {
			key = host.NewID(loop).String()
		}
		reader.Do(client.Txn{Ops: []client.Op{{Kind: "get", Key: key}}}, probeTimeout, func(_ client.Reply, err error) { outcome <- err })
	}
	loop.Post(read)
	for last := context.DeadlineExceeded; ; {
		select {
		case last = <-outcome:
			if last == nil {
				return nil
			}
			loop.Post(func() { loop.After(probePause, read) })
		case <-ctx.Done():
			return fmt.Errorf("arc %s does not answer: %w", arc, last)
		}
	}
}
