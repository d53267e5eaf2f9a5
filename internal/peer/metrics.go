package peer

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/spent"
)

func (p *Peer) serveMetrics() error {
	addr := p.settings.Metrics
	if addr == "" {
		return nil
	}
	if strings.HasPrefix(addr, ":") {
		addr = "127.0.0.1" + addr
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{p}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if err := p.disk.Hung(); err != nil { // before the loop is asked, which may be waiting for it
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		status := p.Status()
		if found := troubles(&status); len(found) > 0 {
			http.Error(w, strings.Join(found, "\n"), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	if _, err := p.serve(addr, mux); err != nil {
		return fmt.Errorf("cannot serve metrics: %w; give another address with --metrics, or --metrics %s", err, Off)
	}
	return nil
}

// troubles says why a peer cannot do its duty just now. It is empty for a healthy peer.
func troubles(status *node.Status) (found []string) {
	if status.WrongClock != "" {
		found = append(found, status.WrongClock)
	}
	for _, arc := range status.Arcs {
		switch {
		case arc.Role != node.RoleCoordinator && arc.Role != node.RoleVoter:
		case arc.Reachable < arc.Need && !arc.Copying:
			found = append(found, fmt.Sprintf("arc %s has no super-majority: %d voters answer, and %d must", arc.Arc, arc.Reachable, arc.Need))
		case !arc.Current:
			found = append(found, fmt.Sprintf("arc %s is catching up", arc.Arc))
		}
	}
	return found
}

// collector reads everything when it is scraped, so that metrics cost nothing in between.
type collector struct{ peer *Peer }

// Describe sends nothing, which tells the registry that the set of metrics varies.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	send := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ringcohort_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	status, traffic := c.peer.report(), c.peer.loop.Stats()
	send(gauge, "size_estimate", "Estimated peers in the ring.", status.SizeEstimate, nil)
	send(gauge, "reach", "Share of the ring that the peer offers to store.", status.Reach, nil)
	send(gauge, "stored_bytes", "Size of the arcs held.", float64(status.StoredBytes), nil)
	send(gauge, "disk_bytes", "All that the home takes.", float64(status.DiskBytes), nil)
	send(counter, "written_bytes_total", "Bytes written to the disk.", float64(status.WrittenBytes), nil)
	times := c.peer.Spent()
	send(counter, "stalled_seconds_total", "Time in which a timer was overdue.", times.Stalled.Seconds(), nil)
	send(counter, "on_disk_seconds_total", "Time in which anything waited for a sync.", times.OnDisk.Seconds(), nil)
	out <- histogram("sync_seconds", "Waits for the disk.", times.Syncs, nil)
	for _, arc := range times.Arcs {
		labels := prometheus.Labels{"arc": arc.Arc.String()}
		send(counter, "arc_writes_total", "Steps of transactions in committed blocks.", float64(arc.Writes), labels)
		send(counter, "arc_reads_total", "Reads taken as coordinator.", float64(arc.Reads), labels)
		send(counter, "arc_refused_total", "Requests turned away for lack of time.", float64(arc.Refused), labels)
		if arc.Coordinated() {
			out <- histogram("arc_wait_seconds", "Waits of writes at this coordinator, until their receipts.", arc.Wait, labels)
			out <- histogram("arc_queue_seconds", "The part of those before their blocks.", arc.Queue, labels)
			out <- histogram("arc_rounds_seconds", "The rest of them.", arc.Rounds, labels)
			out <- histogram("arc_backlog_seconds", "Samples of this coordinator's wait for its uplink.", arc.Uplink, labels)
		}
	}
	send(gauge, "troubled_arcs", "Arcs where the peer cannot vote just now.", float64(len(troubles(&status))), nil)
	send(gauge, "links", "Open links.", float64(traffic.Links), nil)
	send(gauge, "queued_bytes", "Bytes waiting to be sent.", float64(traffic.QueuedBytes), nil)
	send(counter, "handoff_in_bytes_total", "Bytes of copies received.", float64(status.HandoffBytesIn), nil)
	send(counter, "handoff_out_bytes_total", "Bytes of copies sent.", float64(status.HandoffBytesOut), nil)
	send(counter, "received_bytes_total", "Bytes of messages received.", float64(traffic.BytesIn), nil)
	send(counter, "sent_bytes_total", "Bytes of messages sent.", float64(traffic.BytesOut), nil)
	send(counter, "dropped_messages_total", "Messages that found their queue full.", float64(traffic.Dropped), nil)
	for _, arc := range status.Arcs {
		labels := prometheus.Labels{"arc": arc.Arc, "role": arc.Role}
		send(gauge, "arc_height", "Newest committed block.", float64(arc.Height), labels)
		send(gauge, "arc_epoch", "Present epoch.", float64(arc.Epoch), labels)
		send(gauge, "arc_sending_ratio", "Share of the time in which the peer's uplink was lately busy.", arc.Load.Sending, labels)
		send(gauge, "arc_bytes", "Certified size.", float64(arc.Bytes), labels)
		send(gauge, "arc_reachable_voters", "Voters that the peer can reach.", float64(arc.Reachable), labels)
	}
}

// histogram has a bucket for each doubling, from 1 ms to 16 s.
func histogram(name, help string, h spent.Histogram, labels prometheus.Labels) prometheus.Metric {
	buckets := map[float64]uint64{}
	for bound := time.Millisecond; bound < 20*time.Second; bound *= 2 {
		buckets[bound.Seconds()] = h.Below(bound)
	}
	return prometheus.MustNewConstHistogram(prometheus.NewDesc("ringcohort_"+name, help, nil, labels), h.Count(), h.Total.Seconds(), buckets)
}
