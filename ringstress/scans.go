//go:build !earlier

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() { workloads["scans"] = scans }

// scans has two apps make keys of every kind, three to a group, and delete some or let them expire.
// Meanwhile each is scanned, and exported by a device that may only back it up.
func scans(t *trial) func(context.Context) {
	names := []string{"choir", "allotments"}
	for _, name := range names {
		sh(t.bin, "device", "--app", t.newApp(name), "--backup", "--out", t.dir+"/"+name+".backup.json")
	}
	return func(ctx context.Context) {
		parallel(len(names), len(names), func(i int) {
			name := names[i]
			db := openBlank(t.dir + "/" + name + ".json")
			defer db.Close()
			var writers sync.WaitGroup
			writers.Go(func() {
				repeat(ctx, 500*time.Millisecond, func(n int) { writers.Go(func() { t.liveAndDie(db, name, n) }) })
			})
			take := func(n int) {
				c, whole := census{App: name, Start: now()}, false
				if n%2 == 0 {
					c.Keys, whole = scan(db, []int{0, 10, 50}[rand.N(3)])
				} else {
					c.Keys, whole = t.exportedKeys(name)
				}
				if c.End = now(); whole {
					t.note(func(e *evidence) { e.Censuses = append(e.Censuses, c) })
				}
			}
			repeat(ctx, 4*time.Second, take)
			writers.Wait()
			take(0)
			take(1)
		})
	}
}

// liveAndDie makes a key, and records when it existed. Groups are used again after they may have emptied.
func (t *trial) liveAndDie(db *ringcohort.Client, app string, n int) {
	key, lasts := fmt.Sprint("{g", n/3%40+n/240*40, "}", app, n), time.Duration(1+rand.N(15))*time.Second
	op := ringcohort.Op{Kind: []ringcohort.OpKind{ringcohort.OpPut, ringcohort.OpAppend, ringcohort.OpInsert}[rand.N(3)], Key: key, Value: []byte(key)}
	if rand.N(4) == 0 {
		op = ringcohort.Op{Kind: ringcohort.OpAdd, Key: key, Amount: 1}
	}
	fate := []string{"stays", "expires", "is deleted"}[rand.N(3)]
	if fate == "expires" {
		op.TTL = lasts
	}
	l := life{App: app, Key: key, Maybe: span{From: now(), To: never}}
	if insist(db, key, op) == nil {
		l.Surely = span{From: now(), To: never}
		switch fate {
		case "expires": // an export's hold may keep it longer
			l.Surely.To = l.Maybe.From + lasts - rounding
		case "is deleted":
			time.Sleep(lasts)
			if l.Surely.To = now(); insist(db, key+" goes", ringcohort.Op{Kind: ringcohort.OpDelete, Key: key}) == nil {
				l.Maybe.To = now()
			}
		}
	}
	t.note(func(e *evidence) { e.Lives = append(e.Lives, l) })
}

func (t *trial) exportedKeys(app string) (keys []string, whole bool) {
	out, status := t.command(hub, 3*time.Minute, "export", "--app", app+".backup.json", "--out", app+".jsonl")
	if t.expect("backup_fails_retryably", status == 0 || status == 75, "export of %s: status %d: %s", app, status, out); status != 0 {
		return nil, false
	}
	for line := range bytes.Lines(get(os.ReadFile(t.dir + "/" + app + ".jsonl"))) {
		var j struct{ Key string }
		if json.Unmarshal(line, &j) == nil && j.Key != "" {
			keys = append(keys, j.Key)
		}
	}
	return keys, true
}
