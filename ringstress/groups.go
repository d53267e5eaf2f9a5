//go:build !earlier

package main

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() { workloads["followers"], workloads["emptying"] = followers, emptying }

// followed is a group with one writer, so its state after each edit is known.
type followed struct {
	*trial
	group  string
	writer *ringcohort.Client
	reader groupCalls
}

// groupCalls are those of the Go client that other fronts also have.
type groupCalls interface {
	Changes(ctx context.Context, group, cursor string, limit int) (ringcohort.Changes, error)
	WatchGroup(ctx context.Context, group, cursor string) iter.Seq2[ringcohort.Changes, error]
	Sorted(ctx context.Context, group string, r ringcohort.Range) (ringcohort.Page, error)
	Names(ctx context.Context, group, after string, limit int) (ringcohort.Page, error)
	DeleteGroup(ctx context.Context, group, prefix string) (int, error)
	GroupUsage(ctx context.Context, group string) (ringcohort.Usage, error)
	Usage(ctx context.Context) (ringcohort.Usage, error)
}

func followers(t *trial) func(context.Context) {
	return t.follow(t.newApp("followed"), func(db *ringcohort.Client) groupCalls { return db })
}

// follow edits three groups, while others keep copies of them and read sorted pages. Each group's reader is offered a client of its own.
func (t *trial) follow(app string, reader func(*ringcohort.Client) groupCalls) func(context.Context) {
	return func(ctx context.Context) {
		parallel(3, 3, func(i int) {
			db := openBlank(app)
			g := followed{t, fmt.Sprint("{g", i, "}"), openBlank(app), reader(db)}
			defer g.writer.Close()
			defer db.Close()
			reading, stop := context.WithCancel(context.Background())
			var readers sync.WaitGroup
			readers.Go(func() { g.poll(reading, "often", time.Second) })
			readers.Go(func() { g.poll(reading, "seldom", 20*time.Second) })
			readers.Go(func() { g.watchGroup(reading) })
			readers.Go(func() { repeat(reading, 400*time.Millisecond, g.sorted) })
			state := contents{}
			repeat(ctx, 300*time.Millisecond, func(n int) { g.edit(state, n+1) })
			time.Sleep(25*time.Second + briefTTL) // a watch with no hints may be 24 s late
			stop()
			readers.Wait()
		})
	}
}

func someName() string {
	return fmt.Sprint([]string{"value/", "count/", "list/"}[rand.N(3)], rand.N(12))
}

// edit changes a few keys of each kind. A third of the edits span arcs, and a tenth leave a key that expires.
func (g followed) edit(state contents, n int) {
	text := []byte(strconv.Itoa(n))
	ed := edit{Leaves: contents{editCount: int64(n)}}
	ops := []ringcohort.Op{{Kind: ringcohort.OpAdd, Key: g.group + editCount, Amount: 1}}
	for range rand.N(6) {
		name := someName()
		op := ringcohort.Op{Key: g.group + name}
		switch _, used := ed.Leaves[name]; {
		case used:
			continue
		case rand.N(3) == 0:
			op.Kind, ed.Leaves[name] = ringcohort.OpDelete, 0
		case strings.HasPrefix(name, "value/"):
			op.Kind, op.Value, ed.Leaves[name] = ringcohort.OpPut, text, int64(n)
		case strings.HasPrefix(name, "count/"):
			op.Kind, op.Amount, ed.Leaves[name] = ringcohort.OpAdd, int64(n), state[name]+int64(n)
		default:
			op.Kind, op.Value, ed.Leaves[name] = ringcohort.OpAppend, text, state[name]+1
		}
		ops = append(ops, op)
	}
	if rand.N(3) == 0 {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpAdd, Key: fmt.Sprint("elsewhere", rand.N(20)), Amount: 1})
	}
	if rand.N(10) == 0 {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint(g.group, "brief/", n), Value: text, TTL: briefTTL})
	}
	ed.Start = now()
	must(insist(g.writer, fmt.Sprint(g.group, n), ops...))
	ed.End = now()
	maps.Copy(state, ed.Leaves)
	g.note(func(e *evidence) { e.Edits[g.group] = append(e.Edits[g.group], ed) })
}

func (g followed) name(key string) string { return strings.TrimPrefix(key, g.group) }

func numberIn(e ringcohort.Entry) int64 {
	if e.Kind == ringcohort.KindValue {
		return get(strconv.ParseInt(string(e.Value), 10, 64))
	}
	return e.Number
}

// apply brings a copy up to date as the manual says, and records it if the page was the last.
func (g followed) apply(held contents, page ringcohort.Changes, by string, start time.Duration) {
	if page.Reset {
		say("%s of %s is reset", by, g.group)
		clear(held)
	}
	for _, key := range page.Deleted {
		delete(held, g.name(key))
	}
	for _, e := range page.Entries {
		held[g.name(e.Key)] = numberIn(e)
	}
	if page.More {
		return
	}
	m, lasting := mirror{Group: g.group, By: by, Start: start, End: now(), Edits: int(held[editCount])}, contents{}
	for name, n := range held {
		if strings.HasPrefix(name, "brief/") {
			m.Brief = append(m.Brief, int(n))
		} else {
			lasting[name] = n
		}
	}
	m.Keys = fmt.Sprint(lasting)
	g.note(func(e *evidence) { e.Mirrors = append(e.Mirrors, m) })
}

func (g followed) poll(ctx context.Context, by string, longestPause time.Duration) {
	held, cursor, copies := contents{}, "", 0
	for ctx.Err() == nil {
		start := now()
		page, err := g.reader.Changes(context.Background(), g.group, cursor, []int{0, 3, 10}[rand.N(3)])
		if g.served("changes", err) {
			g.apply(held, page, by, start)
			if cursor = page.Cursor; page.More {
				continue
			}
			copies++
		}
		select {
		case <-ctx.Done():
		case <-time.After(rand.N(longestPause)):
		}
	}
	g.measure("round_reached_its_case", 3, float64(copies), unbounded, "whole copies by %s of %s", by, g.group)
}

func (g followed) watchGroup(ctx context.Context) {
	held := contents{}
	for page, err := range g.reader.WatchGroup(ctx, g.group, "") {
		if ctx.Err() == nil && g.expect("errors_are_retryable", err == nil, "the watch of %s ended: %v", g.group, err) {
			g.apply(held, page, "a watch", 0)
		}
	}
	g.apply(held, ringcohort.Changes{}, "a watch", now())
}

func (g followed) sorted(int) {
	p := sortedPage{Group: g.group, Prefix: []string{"value/", "count/1", "l"}[rand.N(3)], Reverse: rand.N(2) == 0, Limit: 1 + rand.N(12), Start: now(), Values: contents{}}
	r := ringcohort.Range{Prefix: g.group + p.Prefix, Reverse: p.Reverse, Limit: p.Limit}
	if rand.N(2) == 0 {
		p.After = someName()
		r.After = g.group + p.After
	}
	page, err := g.reader.Sorted(context.Background(), g.group, r)
	if p.End = now(); !g.served("sorted", err) {
		return
	}
	for _, e := range page.Entries {
		p.Keys, p.Values[g.name(e.Key)] = append(p.Keys, g.name(e.Key)), numberIn(e)
	}
	g.note(func(e *evidence) { e.SortedPages = append(e.SortedPages, p) })
}

func emptying(t *trial) func(context.Context) {
	db := openBlank(t.newApp("emptied"))
	return t.empty(db, db)
}

// empty fills a group, deletes the keys with one prefix and then the rest, and reads what is left and its usage after each.
func (t *trial) empty(db *ringcohort.Client, front groupCalls) func(context.Context) {
	const doomed, spared = 150, 20
	return func(ctx context.Context) {
		defer db.Close()
		ids := 0
		repeat(ctx, 3*time.Second, func(n int) {
			group, sizes := fmt.Sprint("{e", n, "}"), map[string]int{}
			var ops []ringcohort.Op
			for i := range doomed + spared {
				key := fmt.Sprint(group, map[bool]string{true: "old/", false: "older/"}[i < doomed], i)
				ops, sizes[key] = append(ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: key, Value: record(key)}), len(record(key))
				if len(ops) == 10 {
					must(insist(db, key, ops...))
					ops, ids = nil, ids+1
				}
			}
			t.weigh(front, group, sizes, ids)
			for _, prefix := range []string{group + "old/", ""} {
				t.persist("a bulk delete", func(ctx context.Context) error { _, err := front.DeleteGroup(ctx, group, prefix); return err })
				maps.DeleteFunc(sizes, func(key string, _ int) bool { return strings.HasPrefix(key, prefix) })
				t.weigh(front, group, sizes, ids)
			}
		})
	}
}

// weigh compares an app's only group with the keys that it should have, and their values' sizes. The app has made up so many request ids.
func (t *trial) weigh(db groupCalls, group string, sizes map[string]int, ids int) {
	const idBytes = 44            // as the manual says
	const mostOverheadBytes = 500 // for a key's name, seal and indexes
	var page ringcohort.Page
	var ofGroup, ofApp ringcohort.Usage
	t.persist("names", func(ctx context.Context) (err error) { page, err = db.Names(ctx, group, "", 1000); return err })
	t.persist("a group's usage", func(ctx context.Context) (err error) { ofGroup, err = db.GroupUsage(ctx, group); return err })
	t.persist("usage", func(ctx context.Context) (err error) { ofApp, err = db.Usage(ctx); return err })
	wrong, least := len(sizes), 0.0
	for _, e := range page.Entries {
		wrong += map[bool]int{true: -1, false: 1}[sizes[e.Key] > 0]
	}
	for _, size := range sizes {
		least += float64(size)
	}
	most := least + float64(mostOverheadBytes*len(sizes))
	t.note(func(e *evidence) {
		e.Figures = append(e.Figures, figure{"bulk_delete_is_exact", "keys that are missing or left in " + group, 0, float64(wrong), 0},
			figure{"usage_is_true", "bytes in " + group, least, float64(ofGroup.UsedBytes), most})
		if len(ofApp.MissingArcs) == 0 {
			kept := float64(ids * idBytes)
			e.Figures = append(e.Figures, figure{"usage_is_true", "bytes in the app of " + group, least + kept, float64(ofApp.UsedBytes), most + kept})
		}
	})
}
