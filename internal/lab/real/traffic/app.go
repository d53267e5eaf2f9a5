package traffic

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/load"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Seat is one client of a plan, and the host that runs it.
type Seat struct {
	App  int
	Lane load.Lane
	Host int
}

// Seats deals a plan's apps to the least busy hosts, largest first. An app that offers more than
// clientRate requests a second gets several clients, since one client's work is done on one core.
func Seats(p *plan.Plan, hosts int, clientRate float64) (seats []Seat) {
	busy := make([]float64, hosts)
	for i, app := range p.Clients {
		rate := 0.0
		for _, stream := range p.Streams {
			switch mean := p.Requests(&stream) / p.Duration.Seconds(); {
			case !stream.OneApp:
				rate += mean * app.Share
			case i == 0:
				rate += mean
			}
		}
		parts := int(min(max(1, math.Ceil(rate/clientRate)), load.MaxParts))
		for part := range parts {
			host := slices.Index(busy, slices.Min(busy))
			busy[host] += rate / float64(parts)
			seats = append(seats, Seat{App: i, Lane: load.Lane{Part: part, Parts: parts}, Host: host})
		}
	}
	return seats
}

// Start connects a client of config.File and schedules its load. Config's Clock, Client, Cold,
// Device, Watch and Position are filled in here. No write is sent until beforeWrite has returned. A new client is
// told of doors as well as the file's peers.
func Start(config load.Config, zero time.Time, networkOf func(client int) transport.Network, beforeWrite func(context.Context), doors func() []wire.Hint) (app *App, disconnect func() error, err error) {
	if config.Position, err = Positions(config.File); err != nil {
		return nil, nil, err
	}
	outlined := config.File.Outlined(identity.Ed25519)
	connect := func(file client.App, network transport.Network) (*ringcohort.Client, error) {
		file.Peers = slices.Concat(doors(), file.Peers)
		return ringcohort.Connect(&file, ringcohort.Network(network), ringcohort.Remember(""))
	}
	send := func(ctx context.Context, via *ringcohort.Client, txn client.Txn) (client.Reply, error) {
		if txn.Writes() {
			beforeWrite(ctx)
		}
		return via.Do(ctx, txn)
	}
	network := networkOf(config.App)
	warm, err := connect(*config.File, network)
	if err != nil {
		return nil, nil, err
	}
	loop := &load.Loop{Zero: zero, CPU: proc.CPU}
	adapt := func(open func() (*ringcohort.Client, error)) load.Client {
		return loop.Client(func(ctx context.Context, txn client.Txn) (client.Reply, error) {
			via, err := open()
			if err != nil {
				return client.Reply{}, err
			}
			return send(ctx, via, txn)
		})
	}
	config.Client = adapt(func() (*ringcohort.Client, error) { return warm, nil })
	config.Watch = func(key string, tell func(client.Result, error)) func() {
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			for state, err := range warm.Watch(ctx, key) {
				loop.Run(func() { tell(state, err) })
			}
		}()
		return cancel
	}
	config.Device = func(n int) (load.Client, func(), error) {
		// It starts with its first request. On the loop, it would hold up all the app's other requests.
		open := sync.OnceValues(func() (*ringcohort.Client, error) {
			file := *config.File // but for its key, it is what App.Device makes
			file.Charters, file.Entries = outlined, genesis.DeviceEntries(config.File, n)
			network := networkOf(n)
			if config.Plan.Device(n).Page {
				network = transport.Doors(network.Dial)
			}
			return connect(file, network)
		})
		exit := func() {
			if device, err := open(); err == nil {
				device.Close()
			}
		}
		return adapt(open), func() { go exit() }, nil
	}
	cold := loop.Client(func(ctx context.Context, txn client.Txn) (client.Reply, error) {
		fresh, err := connect(*config.File, network)
		if err != nil {
			return client.Reply{}, err
		}
		defer func() { go fresh.Close() }() // hanging up is no part of the request's wait
		return send(ctx, fresh, txn)
	})
	config.Cold = func() (load.Client, func(), error) { return cold, func() {}, nil }
	return start(loop, config), warm.Close, nil
}
