package main

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/steward"
)

// serveHealth surveys the ring again and again, resting for an arc's timeout in between. A scrape gets the last whole survey.
func serveHealth(ctx context.Context, w *steward.Watch, addr string) error {
	listener, err := listenOn(addr)
	if err != nil {
		return err
	}
	var last healthCollector
	registry := prometheus.NewRegistry()
	registry.MustRegister(&last)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server, ctx := errgroup.WithContext(ctx)
	server.Go(func() error { return serveHTTP(ctx, listener, mux, w.Timeout) })
	fmt.Printf("ready: metrics on http://%s/metrics\n", listener.Addr())
	for ctx.Err() == nil {
		rest := w.Timeout
		if view, _ := w.Survey(ctx); view != nil { // a ring that does not answer shows as silent arcs
			last.Store(newHealthReport(view, w.Charter()))
			rest *= time.Duration(max(1, len(view.Arcs)/arcsPerRest))
		}
		select {
		case <-ctx.Done():
		case <-time.After(rest):
		}
	}
	return server.Wait()
}

// arcsPerRest lengthens the pause between surveys of a large ring, so that their traffic does not grow with it.
const arcsPerRest = 512

type healthCollector struct{ atomic.Pointer[healthReport] }

// Describe sends nothing, which tells the registry that the set of metrics varies.
func (*healthCollector) Describe(chan<- *prometheus.Desc) {}

func (c *healthCollector) Collect(out chan<- prometheus.Metric) {
	send := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ringcohort_ring_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	r := c.Load()
	if r == nil {
		return
	}
	for state, count := range r.counts() {
		send("arcs", "Arcs in each state.", float64(*count), prometheus.Labels{"state": state})
	}
	for rules, share := range r.Releases {
		send("voters_ratio", "Share of the voters' seats, by the newest rules that their peers run.", share, prometheus.Labels{"rules": fmt.Sprint(rules)})
	}
	var requests, busiest, slowest float64
	for _, arc := range r.Arcs {
		requests, busiest, slowest = requests+arc.RequestsPerS, max(busiest, arc.RequestsPerS), max(slowest, arc.WaitP99Ms)
	}
	send("requests_per_second", "Reads and steps of transactions, in all arcs.", requests, nil)
	send("busiest_arc_requests_per_second", "The same in the busiest.", busiest, nil)
	send("slowest_arc_wait_seconds", "The p99 wait of writes at the slowest arc's coordinator.", slowest/1000, nil)
	send("peers", "Peers that hold an arc.", float64(r.Peers), nil)
	send("peers_down", "Those of them that are down.", float64(r.PeersDown), nil)
	send("stored_bytes", "One copy of every arc that answered.", float64(r.Bytes), nil)
	send("checkpoint_age_seconds", "Age of the newest checkpoint.", float64(r.CheckpointAgeS), nil)
	send("oldest_anchor_age_seconds", "Longest time since a checkpoint renewed an arc's anchor.", float64(r.OldestAnchorAgeS), nil)
}
