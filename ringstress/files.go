package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// These rounds look into the peers' files, or damage them. They need enough data for tables, which "-beside big" gives.

func (p *peer) files(pattern string) []string { return get(filepath.Glob(p.home + "/data/" + pattern)) }

// rot spoils f stores at a time. Each peer is started again whenever it exits, as a service is, until it is current.
func rot(t *trial) {
	t.phase("tables fill", 20)
	rotting, spoilt := t.voters(t.f()), 0
	for i := range 8 {
		pattern, how := []string{"*.blob", "*.blob", "*.blob", "*.sst"}[i%4], []string{"change", "cut", "delete"}[i%3]
		for _, p := range rotting {
			p.kill()
			for _, name := range p.files(pattern) {
				fault("disk")
				spoilt++
				switch data := get(os.ReadFile(name)); {
				case how == "delete" || len(data) == 0:
					must(os.Remove(name))
				case how == "cut":
					must(os.Truncate(name, int64(t.rng.IntN(len(data)))))
				default:
					for range 1 + len(data)/100_000 {
						data[t.rng.IntN(len(data))] ^= 1
					}
					must(os.WriteFile(name, data, 0o600))
				}
			}
		}
		t.phase(fmt.Sprint(how, " ", pattern, " of ", rotting), 0)
		each(rotting, func(p *peer) { t.supervise(p, 20*time.Second) })
		t.current(slices.Clone(rotting))
	}
	each(rotting, func(p *peer) { p.kill(); p.wipe(); t.start(p) }) // damage that nobody has read would end them later
	t.measure("round_reached_its_case", 8, float64(spoilt), unbounded, "files spoilt")
	t.mu.Lock()
	defer t.mu.Unlock()
	t.alarms = slices.DeleteFunc(t.alarms, func(line string) bool {
		return strings.Contains(line, "corrupt store") && !strings.Contains(line, "panic")
	})
}

// supervise allows a peer to end with status 1, which is how it reports damage.
func (t *trial) supervise(p *peer, length time.Duration) {
	p.damaged.Store(true)
	t.start(p)
	for end := now() + length; now() < end; time.Sleep(time.Second) {
		if p.running() == nil {
			t.start(p)
		}
	}
}

// erasure deletes or overwrites every other value, and lets 17 hours pass. Receipts say how each was sealed.
func erasure(t *trial) {
	db, ctx := t.open(), context.Background()
	defer db.Close()
	var samples [][]byte
	for i := range 120 {
		id := fmt.Sprint([]string{"small", "fat", "mid"}[i%3], "-erased", i)
		t.persist("a put", func(ctx context.Context) error {
			written, err := db.Put(ctx, id, padded(id))
			if err == nil {
				var receipt struct{ Transaction []byte }
				must(json.Unmarshal(get(json.Marshal(written.Receipt)), &receipt))
				samples = append(samples, receipt.Transaction[len(receipt.Transaction)/2:][:24])
			}
			return err
		})
	}
	count := func() (found [2]float64) {
		for _, p := range t.live() {
			for _, name := range p.files("*") {
				data, _ := os.ReadFile(name) // a compaction may have removed it
				for i, sample := range samples {
					if filepath.Base(name) != "ballast" && bytes.Contains(data, sample) {
						if found[i%2]++; i%2 == 1 && t.leapt > 16*time.Hour {
							say("  %s has value %d", name, i)
						}
					}
				}
			}
		}
		return found
	}
	t.phase("the values reach tables", 15)
	t.measure("round_reached_its_case", 60, count()[1], unbounded, "copies of the values that are to go")
	for i := 1; i < len(samples); i += 2 {
		id := fmt.Sprint([]string{"small", "fat", "mid"}[i%3], "-erased", i)
		t.persist("a removal", func(context.Context) (err error) {
			if i%4 == 1 {
				_, err = db.Delete(ctx, id)
			} else {
				_, err = db.Put(ctx, id, nil)
			}
			return err
		})
	}
	t.phase("17 hours pass", 0)
	for range 17 * 4 {
		t.skip(15 * time.Minute)
		time.Sleep(2 * time.Second)
	}
	found := count()
	t.measure("round_reached_its_case", 60, found[0], unbounded, "copies of the values that stay")
	t.measure("deleted_values_are_erased", 0, found[1], 0, "copies of the others")
}
