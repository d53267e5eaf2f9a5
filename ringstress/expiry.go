//go:build !earlier

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() { workloads["ttls"] = ttls }

// tenant is an app whose keys expire.
type tenant struct {
	*trial
	writer, reader *ringcohort.Client
	gateway        *gateway
}

// ttls makes short-lived keys in every way, and looks at each through every front before, at and after its end.
// At last it imports a backup from the start, and looks at all of them again.
func ttls(t *trial) func(context.Context) {
	app := t.newApp("leases")
	a := tenant{t, openBlank(app), openBlank(app), newGateway(t.bin, app, t.dir+"/leases.gateway", 1)}
	var all []*lease
	for i := range 8 {
		all = append(all, a.grant(fmt.Sprint("early", i), "put", []time.Duration{time.Minute, 24 * time.Hour}[i%2]))
	}
	out, status := t.command(hub, time.Minute, "export", "--app", app, "--out", "leases.jsonl")
	t.expect("backup_finishes", status == 0, "export: %s", out)
	return func(ctx context.Context) {
		defer a.writer.Close()
		defer a.reader.Close()
		ways := []string{"put", "http", "redis", "add", "append", "insert", "across", "expire", "keep", "resend", "clear", "persist"}
		var followers sync.WaitGroup
		for n := 0; ctx.Err() == nil; n++ {
			followers.Go(func() {
				if l := a.grant(fmt.Sprint("l", n), ways[n%len(ways)], time.Duration(2000+rand.N(18_000))*time.Millisecond); l != nil {
					a.follow(l)
					t.note(func(*evidence) { all = append(all, l) })
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		followers.Wait()
		out, status := t.command(hub, time.Minute, "import", "leases.jsonl", "--app", app)
		t.expect("backup_finishes", status == 0, "import: %s", out)
		parallel(16, len(all), func(i int) {
			_, read := until(time.Minute, func() bool { return a.look(all[i], "go") })
			t.expect("no_stuck_keys", read, "%s cannot be read", all[i].Group)
			t.note(func(e *evidence) { e.Leases = append(e.Leases, *all[i]) })
		})
	}
}

func (l *lease) key() string { return "{" + l.Group + "}lease" }

// grant makes a key, and gives nil if its fate cannot be known.
func (a tenant) grant(group, how string, ttl time.Duration) *lease {
	l := &lease{Group: group, How: how, TTL: ttl, Start: now()}
	key := l.key()
	first := ringcohort.Op{Kind: ringcohort.OpPut, Key: key, Value: []byte(group), TTL: ttl}
	second := ringcohort.Op{Kind: ringcohort.OpPut, Key: key, Value: []byte(group)}
	var beside []ringcohort.Op
	switch how {
	case "add":
		first = ringcohort.Op{Kind: ringcohort.OpAdd, Key: key, Amount: 1, TTL: ttl}
	case "append":
		first.Kind = ringcohort.OpAppend
	case "insert":
		first.Kind = ringcohort.OpInsert
	case "across":
		for i := range 3 {
			beside = append(beside, ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint(group, "/", i), TTL: ttl})
		}
	case "expire":
		first.TTL, second = 0, ringcohort.Op{Kind: ringcohort.OpExpire, Key: key, TTL: ttl}
	case "keep":
		second.KeepTTL = true
	case "persist":
		second = ringcohort.Op{Kind: ringcohort.OpPersist, Key: key}
	}
	if first.Kind != ringcohort.OpPut { // only the op that creates the key may set its ttl
		second = first
		second.TTL = time.Hour
	}
	var err error
	switch how {
	case "http":
		_, _, err = a.gateway.request("PUT", "/v1/keys/"+url.PathEscape(key)+"?ttl="+ttl.String(), timeout, http.Header{"Idempotency-Key": {group}}, first.Value)
	case "redis":
		conn := a.gateway.dialRedis()
		conn.do("SET", key, group, "PX", fmt.Sprint(ttl.Milliseconds()))
		conn.close()
		err = conn.err
	default:
		err = insist(a.writer, group, append(beside, first)...)
	}
	if l.End = now(); err != nil {
		return nil
	}
	switch how {
	case "put", "http", "redis", "across":
	case "resend":
		time.Sleep(rand.N(2 * ttl))
		err = insist(a.reader, group, first)
	default:
		start := now()
		err = insistOn(a.writer, ringcohort.Txn{RequestID: group + " again", Checks: []ringcohort.Check{{Key: key, Exists: new(true)}}, Ops: []ringcohort.Op{second}})
		l.Looks = append(l.Looks, look{"a check", start, now(), err == nil})
		if err == nil && how == "expire" {
			l.Start, l.End = start, now()
		}
		l.Cleared = err == nil && (how == "clear" || how == "persist")
	}
	if !answered(codeOf(err)) {
		return nil
	}
	return l
}

// follow watches a key, and reads it most often around its end.
func (a tenant) follow(l *lease) {
	ctx, stop := context.WithTimeout(context.Background(), l.TTL+3*time.Minute)
	defer stop()
	var lookers sync.WaitGroup
	defer lookers.Wait()
	if l.Watched = !l.Cleared && rand.N(4) == 0; l.Watched {
		lookers.Go(func() {
			since := now()
			for got, err := range a.reader.Watch(ctx, l.key()) {
				if err == nil {
					a.note(func(*evidence) { l.Looks = append(l.Looks, look{"watch", since, now(), got.Found}) })
				}
				if !got.Found {
					return
				}
			}
		})
		if rand.N(2) == 0 { // no read prompts the arc
			return
		}
	}
	soonest, latest := l.Start+l.TTL, l.End+l.TTL+lateness
	for _, at := range []time.Duration{soonest - 6*time.Second, soonest - time.Second, soonest - 200*time.Millisecond, soonest + 100*time.Millisecond, latest, latest + rand.N(20*time.Second)} {
		lookers.Go(func() {
			time.Sleep(at - now())
			a.look(l, []string{"go", "http", "redis", "list"}[rand.N(4)])
		})
	}
}

// look records whether a front finds the key, and says whether it answered.
func (a tenant) look(l *lease, by string) bool {
	start, found := now(), true
	var err error
	switch by {
	case "go":
		_, err = a.reader.Get(context.Background(), l.key())
	case "http":
		_, _, err = a.gateway.request("GET", "/v1/keys/"+url.PathEscape(l.key()), timeout, nil, nil)
	case "redis":
		conn := a.gateway.dialRedis()
		found = conn.do("EXISTS", l.key()) == "1"
		conn.close()
		err = conn.err
	case "list":
		var page ringcohort.Page
		page, err = a.reader.List(context.Background(), l.Group, "", 0)
		found = slices.ContainsFunc(page.Entries, func(e ringcohort.Entry) bool { return e.Key == l.key() })
	}
	if !answered(codeOf(err)) {
		return false
	}
	seen := look{by, start, now(), found && err == nil}
	a.note(func(*evidence) { l.Looks = append(l.Looks, seen) })
	return true
}
