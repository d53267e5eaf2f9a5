package main

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	signingClients = 16
	// peerMemory is a server's setting for the store. The default suits a phone.
	peerMemory = "256MiB"
)

var ringcohortProgram = &program{name: "ringcohort", dir: ".", pkg: "./cmd/ringcohort", module: "github.com/lanternfield/ringcohort"}

// ringcohortSystem has just enough peers for one cohort, so every peer holds every arc.
func ringcohortSystem(name string, voters, standbys uint8) *system {
	return &system{
		name: name, program: ringcohortProgram,
		inFlight: []int{256, 1024, 2048, 4096, 8192, 16384}, procs: []int{2, 1, 4}, modes: []string{""},
		start: func(ctx context.Context, b *bench, c *cluster, _ setup) (store, error) {
			app, err := startRing(b, c, wire.Settings{Voters: voters, Standbys: standbys, ArcPeers: wire.NarrowSettings.ArcPeers})
			if err != nil {
				return nil, err
			}
			if err := steward.AwaitArcs(ctx, app, nil); err != nil {
				return nil, err
			}
			return connectDevices(app)
		},
	}
}

func startRing(b *bench, c *cluster, settings wire.Settings) (*ringcohort.App, error) {
	n := int(settings.Voters + settings.Standbys)
	addrs, err := freeAddrs(2 * n)
	if err != nil {
		return nil, err
	}
	ring, err := steward.MakeRing(steward.Plan{Dir: c.dir, Addrs: addrs[:n], Settings: settings, Depth: new(uint8(bits.Len(uint(b.Arcs - 1))))})
	if err != nil {
		return nil, err
	}
	if b.Profile {
		c.pprof = addrs[n:]
	}
	for i, member := range ring.Peers {
		if err := c.spawn([]string{"VERSUS_PPROF=" + addrs[n+i]}, "peer", "--home", member.Home, "--memory", peerMemory); err != nil {
			return nil, err
		}
	}
	return ring.App, nil
}

// devices are clients of one app, each with its own signing key and its own connections.
type devices []*ringcohort.Client

func connectDevices(app *ringcohort.App) (store, error) {
	var d devices
	for range signingClients {
		device, err := app.Device(identity.Ed25519, nil, false, time.Time{})
		var client *ringcohort.Client
		if err == nil {
			client, err = ringcohort.Connect(&device, ringcohort.Remember(""))
		}
		if err != nil {
			d.close()
			return nil, err
		}
		d = append(d, client)
	}
	return d, nil
}

func (d devices) close() {
	for _, client := range d {
		client.Close()
	}
}

func (d devices) of(worker int) *ringcohort.Client { return d[worker%len(d)] }

func (d devices) put(ctx context.Context, worker int, key string, value []byte) error {
	_, err := d.of(worker).Put(ctx, key, value)
	return err
}

func (d devices) read(ctx context.Context, worker int, key string) (ringcohort.Result, error) {
	got, err := d.of(worker).Get(ctx, key)
	if errors.Is(err, ringcohort.ErrNotFound) {
		err = fmt.Errorf("%w: %w", errWrong, err)
	}
	return got, err
}

func (d devices) get(ctx context.Context, worker int, key string) ([]byte, error) {
	got, err := d.read(ctx, worker, key)
	return got.Value, err
}

func (d devices) balance(ctx context.Context, worker int, account string) (int64, error) {
	got, err := d.read(ctx, worker, account)
	return got.Number, err
}

func (d devices) open(ctx context.Context, worker int, account string, balance int64) error {
	_, err := d.of(worker).Add(ctx, account, balance, ringcohort.RequestID(account)) // a retry must not add twice
	return err
}

func (d devices) transfer(ctx context.Context, worker int, from, to string, amount int64) error {
	_, err := d.of(worker).Transfer(ctx, from, to, amount)
	if errors.Is(err, ringcohort.ErrCheckFailed) {
		err = fmt.Errorf("%w: both accounts exist and have plenty, yet %w", errWrong, err)
	}
	return err
}
