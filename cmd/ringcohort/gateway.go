package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/gateway"
	"github.com/lanternfield/ringcohort/gateway/redis"
)

type gatewayCommand struct {
	appFlags
	Listen string `default:"127.0.0.1:7380" help:"Where to serve HTTP. With no host, as in :8080, it stays on loopback."`
	// Redis lets programs use the ring through a Redis client; the gain was not measured. It is off because it opens a second
	// port to the app's data. Turn it on for a program that speaks Redis. See journal/bugs/F11-redis-differences.md.
	Redis string `placeholder:"ADDR" help:"Where to serve Redis clients too. The token is their password. They are answered within 2.5s, unless --timeout is given."`
	// AllowFlush lets a cache library's clear() work. It is off because FLUSHDB would take the app's ledger along with its cache.
	// Turn it on for an app that holds only a cache. See journal/redis-scripts.md.
	AllowFlush bool   `help:"Let Redis's FLUSHDB delete all of the app's keys."`
	Token      string `env:"RINGCOHORT_TOKEN" help:"The bearer token. By default, one is made and shown."`
}

func (c *gatewayCommand) Run(ctx context.Context, parsed *kong.Context) error {
	var ports heldPorts
	defer ports.release()
	return c.withClient(func(client *ringcohort.Client) error {
		var ready struct {
			Gateway string `json:"gateway"`
			Redis   string `json:"redis,omitzero"`
			Token   string `json:"token,omitzero"`
		}
		web, err := ports.listen(c.Listen)
		if err != nil {
			return err
		}
		defer web.Close()
		ready.Gateway = "http://" + web.Addr().String()
		text := "ready: gateway on " + ready.Gateway
		if c.Token == "" {
			ready.Token = rand.Text()
		}
		token := cmp.Or(c.Token, ready.Token)

		servers, ctx := errgroup.WithContext(ctx)
		if c.Redis != "" {
			listener, err := ports.listen(c.Redis)
			if err != nil {
				return err
			}
			ready.Redis = listener.Addr().String()
			text += ", Redis on " + ready.Redis
			server := redis.New(client, token, c.redisTimeout(parsed))
			server.AllowFlush = c.AllowFlush
			if c.Remember != "off" {
				notes := fmt.Sprintf("%s.redis-%s", cmp.Or(c.Remember, c.App+".seen"), url.QueryEscape(ready.Redis))
				if err := server.KeepNotesIn(notes); err != nil { // an app file in a read-only place is usual
					fmt.Fprintf(os.Stderr, "warning: after a crash, a Redis library's resend could apply twice: %v\n", err)
				}
			}
			servers.Go(func() error { return server.Serve(ctx, listener) })
		}
		servers.Go(func() error { return serveHTTP(ctx, gateway.Limit(web), gateway.New(client, token), c.Timeout) })
		if ready.Token != "" {
			text += "\ntoken: " + ready.Token + "\nstatus page: " + ready.Gateway + "/status#token=" + ready.Token
		}
		return errors.Join(c.show(ready, "%s\n", text), servers.Wait())
	})
}

func (c *gatewayCommand) redisTimeout(parsed *kong.Context) time.Duration {
	if slices.ContainsFunc(parsed.Path, func(step *kong.Path) bool { return step.Flag != nil && step.Flag.Name == "timeout" }) {
		return c.Timeout
	}
	return redis.DefaultTimeout
}

// heldPorts stay bound after their listeners close. A successor must not start while this gateway still writes, or it
// would not know which of those writes are in doubt.
type heldPorts []*os.File

func (h *heldPorts) listen(addr string) (net.Listener, error) {
	listener, err := listenForApp(addr)
	if err != nil {
		return nil, err
	}
	twin, err := listener.(*net.TCPListener).File()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	*h = append(*h, twin)
	return listener, nil
}

func (h *heldPorts) release() {
	for _, twin := range *h {
		twin.Close()
	}
}

// serveHTTP ends its watches with ctx, and then answers the requests that are under way.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, timeout time.Duration) error {
	var mu sync.Mutex
	var lastDue time.Time
	// owe notes an answer that is due after some time, and says when the last one is.
	owe := func(after time.Duration) time.Time {
		mu.Lock()
		defer mu.Unlock()
		if due := time.Now().Add(after); due.After(lastDue) {
			lastDue = due
		}
		return lastDue
	}
	server := &http.Server{
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if asked, err := time.ParseDuration(r.URL.Query().Get("timeout")); err == nil && asked <= gateway.MaxTimeout {
				owe(asked)
			}
			handler.ServeHTTP(w, r)
		}),
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithDeadline(context.WithoutCancel(ctx), owe(timeout).Add(time.Second)) // for the answer to be sent
	defer cancel()
	_ = server.Shutdown(grace)
	return server.Close()
}

// listenOn leaves loopback only for an address that names another host.
func listenOn(addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, fmt.Errorf("%q is not an address such as 127.0.0.1:7380", addr)
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address", err)
	}
	return listener, nil
}

func listenForApp(addr string) (net.Listener, error) {
	listener, err := listenOn(addr)
	if err != nil {
		return nil, err
	}
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		fmt.Fprintf(os.Stderr, "warning: %s is not encrypted, so the token and the app's data cross the network in the clear; put a TLS proxy in front\n", listener.Addr())
	}
	return listener, nil
}
