// Package dev runs a whole ring on one machine: a process for each peer, and a gateway.
package dev

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/gateway"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	ringFile     = "ring.json"
	readyTimeout = 2 * time.Minute
)

// Config describes the ring to found. A ring that is already in Dir keeps its own shape.
type Config struct {
	Dir   string
	Peers int
	// The gateway listens on BasePort, and the peers on the ports after it.
	BasePort int
	Settings wire.Settings
	// Program is the ringcohort executable, and Command is how the user would run it.
	Program, Command string
	Out              io.Writer
}

// Ring is the content of DIR/ring.json.
type Ring struct {
	Gateway string `json:"gateway"`
	Token   string `json:"token"`
	Peers   []Peer `json:"peers"`
}

// Peer is one of a Ring's peers. PID is 0 once the ring has been stopped.
type Peer struct {
	steward.Member
	PID int `json:"pid"`
}

// Run founds the ring if need be, and runs it until ctx ends.
func Run(ctx context.Context, config Config) error {
	began := time.Now()
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return err
	}
	r, err := config.prepare(dir)
	if err != nil {
		return err
	}
	app, err := ringcohort.LoadApp(filepath.Join(dir, steward.AppFile))
	if err != nil {
		return err
	}
	stopGateway, err := r.serve(app)
	if err != nil {
		return err
	}
	defer stopGateway()

	running := newProcesses(config.Out)
	defer r.stop(dir, running)
	for i := range r.Peers {
		if r.Peers[i].PID, err = running.start(config.Program, r.Peers[i].Home); err != nil {
			return err
		}
	}
	if err := r.save(dir); err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := steward.AwaitArcs(starting, app, nil); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("the ring did not start: %w; each peer's log is %s in its home", err, logFile)
	}
	config.greet(r, time.Since(began))
	<-ctx.Done()
	return nil
}

// prepare reads the ring in dir, or founds one, and checks that its ports are free.
func (c *Config) prepare(dir string) (*Ring, error) {
	if path := filepath.Join(dir, ringFile); jsonfile.Exists(path) {
		r, err := jsonfile.Read[Ring](path)
		if err != nil {
			return nil, err
		}
		for i := range r.Peers {
			r.Peers[i].Home = steward.HomeIn(dir, i) // the directory may have moved
		}
		fmt.Fprintf(c.Out, "starting the ring of %d peers in %s, which keeps its size and ports; delete that directory for a new one\n", len(r.Peers), c.Dir)
		return r, r.checkPorts("if this ring is still running, stop it first")
	}
	switch {
	case jsonfile.Exists(filepath.Join(dir, steward.StewardDir)):
		return nil, fmt.Errorf("%s has a steward but no %s: delete it if it is a ring left half made, or give another --dir", c.Dir, ringFile)
	case c.Peers < 1:
		return nil, errors.New("--peers must be at least 1")
	case c.BasePort < 1 || c.BasePort+c.Peers > math.MaxUint16:
		return nil, fmt.Errorf("--base-port must be from 1 to %d, to leave a port for each peer after it", math.MaxUint16-c.Peers)
	case identity.CheckSettings(c.Settings) != nil:
		return nil, fmt.Errorf("--cohort must be from 1 to %d, and --standbys at most that", identity.MaxVoters)
	}
	addr := func(i int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(c.BasePort+i)) }
	r := &Ring{Gateway: "http://" + addr(0), Token: rand.Text(), Peers: make([]Peer, c.Peers)}
	plan := steward.Plan{Dir: dir, Settings: c.Settings}
	for i := range r.Peers {
		r.Peers[i].Addr = addr(1 + i)
		plan.Addrs = append(plan.Addrs, addr(1+i))
	}
	if err := r.checkPorts("give another --base-port"); err != nil {
		return nil, err
	}
	fmt.Fprintf(c.Out, "founding a ring of %d peers in %s\n", c.Peers, c.Dir)
	made, err := steward.MakeRing(plan)
	if err != nil {
		return nil, err
	}
	for i, member := range made.Peers {
		r.Peers[i].Member = member
	}
	return r, r.save(dir)
}

func (r *Ring) save(dir string) error {
	return jsonfile.Write(filepath.Join(dir, ringFile), r, jsonfile.Secret)
}

func (r *Ring) stop(dir string, running *processes) {
	running.stop()
	for i := range r.Peers {
		r.Peers[i].PID = 0
	}
	_ = r.save(dir) // only so that nobody signals a reused pid
}

func (r *Ring) gatewayAddr() string { return strings.TrimPrefix(r.Gateway, "http://") }

func (r *Ring) checkPorts(advice string) error {
	addrs := []string{r.gatewayAddr()}
	for _, peer := range r.Peers {
		addrs = append(addrs, peer.Addr)
	}
	for _, addr := range addrs {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("the ring needs %s to %s, but %w; %s", addrs[0], addrs[len(addrs)-1], err, advice)
		}
		listener.Close()
	}
	return nil
}

func (r *Ring) serve(app *ringcohort.App) (stop func(), err error) {
	listener, err := net.Listen("tcp", r.gatewayAddr())
	if err != nil {
		return nil, err
	}
	client, err := ringcohort.Connect(app, ringcohort.Remember(""))
	if err != nil {
		listener.Close()
		return nil, err
	}
	server := &http.Server{Handler: withExample(gateway.New(client, r.Token)), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // ends with stop
	return func() {
		server.Close()
		client.Close()
	}, nil
}

func (c *Config) greet(r *Ring, took time.Duration) {
	app := ""
	if filepath.Clean(c.Dir) != ".ring" {
		app = " --app " + filepath.Join(c.Dir, steward.AppFile)
	}
	unbuilt := ""
	if findPackage() == "" {
		unbuilt = "\n" + howToBuild() + "\n"
	}
	fmt.Fprintf(c.Out, `ready in %.1f s: %d peers, and a gateway on %s

Try these in another terminal:

  %[4]s put greeting hello%[5]s
  %[4]s get greeting%[5]s
  %[4]s locate greeting%[5]s
  %[4]s status --home %[6]s
  curl -H 'Authorization: Bearer %[7]s' %[3]s/v1/keys/greeting

The status page is at %[3]s/status#token=%[7]s

An example app is at %[3]s%[9]s
Its owner's file comes from:

  %[4]s invite app club --members --steward %[10]s --out club.json
%[11]s
Ctrl-C stops the ring. Its data stays in %[8]s.
`, took.Seconds(), len(r.Peers), r.Gateway, c.Command, app, steward.HomeIn(c.Dir, 0), r.Token, c.Dir,
		examplePath, filepath.Join(c.Dir, steward.StewardDir), unbuilt)
}
