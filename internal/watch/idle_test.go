package watch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/kv"
)

// countedDisk adds up the bytes that are read.
type countedDisk struct {
	kv.Disk
	read *int
}

func (d countedDisk) Get(key []byte) []byte {
	value := d.Disk.Get(key)
	*d.read += len(key) + len(value)
	return value
}

func (d countedDisk) Scan(within kv.Range, visit func(key, value []byte) bool) {
	d.Disk.Scan(within, func(key, value []byte) bool {
		*d.read += len(key) + len(value)
		return visit(key, value)
	})
}

// fill stores 20,000 keys that have ttls, and 9 MB.
func (w *world) fill() {
	for i := range 200 {
		var ops []client.Op
		for j := range 100 {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint(i, j), TTL: 24 * time.Hour})
		}
		if w.do(ops...); i < 10 {
			w.do(client.Op{Kind: client.OpPut, Key: fmt.Sprint(i), Value: noise(900_000)})
		}
	}
}

// BenchmarkIdle gives what the loops in the background cost one peer, and one client, while nothing changes.
func BenchmarkIdle(b *testing.B) {
	for _, c := range []struct {
		name  string
		begin func(w *world)
	}{
		{"one key", func(*world) {}},
		{"just filled", (*world).fill},
		{"a watch of 900 kB", func(w *world) {
			w.do(client.Op{Kind: client.OpPut, Key: "k", Value: noise(900_000)})
			w.watch(w.writer, "k")
		}},
		{"2,000 watches in one client", func(w *world) {
			for i := range 2000 {
				w.watch(w.writer, fmt.Sprint(i))
			}
		}},
		{"an arc inspected every 2 s", func(w *world) {
			for at := range time.Duration(400) {
				w.After(at*2*time.Second, func() { w.writer.Client.Inspect(0, time.Second, func(client.Inspection, error) {}) })
			}
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				const peers, seconds = 26, 600
				w := newWorld(b, 101, peers)
				w.do(client.Op{Kind: client.OpPut, Key: "k"})
				c.begin(w)
				w.Run(3 * time.Minute)
				w.diskRead = 0
				kilobytes, cpu := w.peersWork(func() {
					b.ReportMetric(float64(bytesOf(w.writer, func() { w.Run(seconds * time.Second) }))/seconds, "client-B/s")
				})
				b.ReportMetric(kilobytes*1e3/peers, "sent-B/s")
				b.ReportMetric(cpu/peers, "cpu-ms/s")
				b.ReportMetric(float64(w.diskRead)/peers/seconds, "read-B/s")
			}
		})
	}
}
