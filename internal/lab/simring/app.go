package simring

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ErrHung means that a client did not call back, long after its timeout.
var ErrHung = errors.New("the client outlasted its timeout")

// App is one client of an app, on a host of its own.
type App struct {
	*sim.Host
	File   *client.App
	Client *client.Client
	// Timeout is for Do, Put and Get. It is 5 s at first.
	Timeout time.Duration

	ring    *Ring
	charter *identity.Trust
	// outlined is what a device's file has in place of a large charter.
	outlined []wire.SignedCharter
	outline  func() []wire.SignedCharter
	// devices counts an app's, and device is a device's place among them, from 1.
	devices, device int
}

// NewApp starts a client. Clients with the same name belong to the same app.
func (r *Ring) NewApp(name string) *App { return r.Connect(r.Genesis.App(name), sim.HostConfig{}) }

// Connect starts a client of any app file. It sets the host's name and grant.
func (r *Ring) Connect(file *client.App, machine sim.HostConfig) *App {
	machine.Name, machine.Grant = file.Name, &file.Grant
	a := &App{Host: r.World.Add(machine), File: file, Timeout: 5 * time.Second, ring: r}
	a.charter = r.newTrust(a.Host)
	a.outline = sync.OnceValue(func() []wire.SignedCharter { return file.Outlined(a.charter.Scheme) })
	a.Start(func(h host.Host, _ kv.Disk) host.Machine {
		a.Client = a.newClient(h)
		return a.Client
	})
	return a
}

// Device makes another host for the app, with no Client. The app's own events may call its Cold.
func (a *App) Device(machine sim.HostConfig) *App {
	machine.Name, machine.Grant, machine.Beside = a.File.Name, &a.File.Grant, a.Host
	a.devices++
	device := &App{Host: a.ring.World.Add(machine), File: a.File, ring: a.ring, charter: a.charter, device: a.devices}
	if a.charter.Charter().Rooted {
		device.outlined = a.outline()
	}
	return device
}

func (a *App) newClient(h host.Host) *client.Client {
	file := *a.File
	file.Peers = slices.Concat(a.ring.doors, file.Peers)
	if a.device > 0 {
		file.Entries = genesis.DeviceEntries(a.File, a.device)
	}
	trust := a.charter.Fork()
	if a.outlined != nil {
		trust, _ = identity.NewDeviceTrust(trust.Scheme, a.outlined...) // it was made from a sound one
	}
	c, err := client.New(h, trust, &file)
	if err != nil {
		panic(err) // only a test's own mistake makes a malformed app file
	}
	return c
}

// Cold starts another client on the app's host, with no connections and no directory.
func (a *App) Cold() (cold *client.Client, exit func()) {
	process := a.Spawn(func(h host.Host) host.Machine {
		cold = a.newClient(h)
		return cold
	})
	return cold, func() { process.After(0, process.Exit) }
}

// Position is where a key lies on the ring.
func (a *App) Position(key string) ring.Position { return a.Client.Position(key) }

// Call is a request under way.
type Call struct {
	Reply client.Reply
	Err   error
	Done  bool
	// Took is the simulated time until it was done.
	Took   time.Duration
	Cancel func()

	app *App
}

// Go begins a request and returns at once.
func (a *App) Go(txn client.Txn) *Call {
	call, began := &Call{app: a}, a.Elapsed()
	call.Cancel = a.Client.Do(txn, a.Timeout, func(reply client.Reply, err error) {
		call.Reply, call.Err, call.Done, call.Took = reply, err, true, a.Elapsed()-began
	})
	return call
}

// Wait runs the world until the call is done.
func (c *Call) Wait() (client.Reply, error) {
	if !c.app.ring.RunUntil(2*c.app.Timeout, func() bool { return c.Done }) {
		return client.Reply{}, ErrHung
	}
	return c.Reply, c.Err
}

// Do runs ops as one transaction.
func (a *App) Do(ops ...client.Op) (client.Reply, error) { return a.Go(client.Txn{Ops: ops}).Wait() }

// Put stores a value.
func (a *App) Put(key, value string) error {
	_, err := a.Do(client.Op{Kind: client.OpPut, Key: key, Value: []byte(value)})
	return err
}

// Get reads a key. An absent one is no error.
func (a *App) Get(key string) (client.Result, error) {
	reply, err := a.Do(client.Op{Kind: client.OpGet, Key: key})
	if err != nil {
		return client.Result{}, err
	}
	return reply.Results[0], nil
}

// HoldUp keeps what the client sends until Intercept(nil). release then sends all of that, late.
func (a *App) HoldUp() (release func()) {
	var held []func()
	a.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		held = append(held, func() { a.Process().Send(to, m) })
		return nil
	})
	return func() {
		for _, send := range held {
			send()
		}
	}
}
