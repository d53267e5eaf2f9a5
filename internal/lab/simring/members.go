package simring

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// NewOwner starts the client of an app with members.
func (r *Ring) NewOwner(name string) *App {
	file := r.Genesis.App(name)
	file.Members = true
	return r.Connect(file, sim.HostConfig{})
}

// Members gives the calls on an app's members and accounts. Their requests run the world, one at a time.
func (a *App) Members() *members.App { return a.members(new(sync.Mutex)) }

func (a *App) members(turn *sync.Mutex) *members.App {
	return &members.App{
		File: a.File, Scheme: a.ring.Genesis.Scheme, Random: rand.NewChaCha8(a.ring.NewSeed()),
		Now: func() time.Time {
			turn.Lock()
			defer turn.Unlock()
			return a.ring.Now()
		},
		Do: func(_ context.Context, t client.Txn) (client.Reply, error) {
			turn.Lock()
			defer turn.Unlock()
			return a.Go(t).Wait()
		},
		Records: func(_ context.Context, group string, kind txn.RecordKind, cursor string) (page client.Page, err error) {
			turn.Lock()
			defer turn.Unlock()
			done := false
			a.Client.Records(group, kind, cursor, a.Timeout, func(p client.Page, e error) { page, err, done = p, e, true })
			if !a.ring.RunUntil(2*a.Timeout, func() bool { return done }) {
				err = ErrHung
			}
			return page, err
		},
	}
}

// Accept uses an invitation up, and starts the member's client.
func (r *Ring) Accept(ctx context.Context, invitation string, machine sim.HostConfig) (*App, error) {
	guest, err := client.ParseLink(invitation)
	if err != nil {
		return nil, err
	}
	phone := r.Connect(guest, machine)
	defer phone.Kill()
	file, err := phone.Members().Join(ctx)
	if err != nil {
		return nil, err
	}
	issued := r.Connect(client.OnRingOf(file, guest), machine)
	if !file.Unclaimed {
		return issued, nil
	}
	return issued.Claim(ctx, fmt.Sprint(r.NewSeed()))
}

// Claim starts the client of the pass that replaces a reserved one.
func (a *App) Claim(ctx context.Context, secret string) (claimed *App, err error) {
	var turn sync.Mutex
	_, err = a.members(&turn).Claim(ctx, secret, func(file *client.App) (*members.App, error) {
		claimed = a.ring.Connect(file, sim.HostConfig{})
		return claimed.members(&turn), nil
	})
	return claimed, err
}
