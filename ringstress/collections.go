//go:build !earlier

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() { workloads["payments"], workloads["capped"] = payments, cappedList }

const (
	ledgerAccounts = 6
	inbox          = "inbox" // a collection that its reader trims
)

func holder(i int) string    { return fmt.Sprint("a", i) }
func historyOf(i int) string { return "{" + holder(i) + "}history" }

// payroll is an app whose payments each insert into two histories and the inbox.
type payroll struct {
	*trial
	file          string
	payer, reader *ringcohort.Client
	gateway       *gateway
}

// payments moves money, while a cursor follows each collection and others read tails and statements.
func payments(t *trial) func(context.Context) {
	app := t.newApp("ledger")
	l := payroll{t, app, openBlank(app), openBlank(app), newGateway(t.bin, app, t.dir+"/ledger.gateway", 2)}
	keys := []string{inbox}
	for i := range ledgerAccounts {
		must(insist(l.payer, holder(i), ringcohort.Op{Kind: ringcohort.OpAdd, Key: holder(i), Amount: opening}))
		keys = append(keys, historyOf(i))
	}
	return func(ctx context.Context) {
		defer l.payer.Close()
		defer l.reader.Close()
		var others, cursors sync.WaitGroup
		var ended atomic.Bool
		for payer := range 4 {
			others.Go(func() { repeat(ctx, 400*time.Millisecond, func(n int) { l.pay(fmt.Sprint("t", payer, ".", n)) }) })
		}
		others.Go(func() { repeat(ctx, 150*time.Millisecond, l.tail) })
		others.Go(func() { repeat(ctx, time.Second, l.statement) })
		for _, key := range keys {
			cursors.Go(func() { l.followCursor(key, &ended) })
		}
		others.Wait()
		for i := range ledgerAccounts {
			l.statement(i)
		}
		ended.Store(true)
		cursors.Wait()
	}
}

// pay resends until it is answered. One payment in twenty has a client of its own instead, which goes away in the middle.
func (l payroll) pay(id string) {
	pair, amount := rand.Perm(ledgerAccounts), 1+rand.Int64N(60)
	p := payment{ID: id, Amounts: map[string]int64{historyOf(pair[0]): -amount, historyOf(pair[1]): amount, inbox: 0}, Start: now()}
	ops := []ringcohort.Op{{Kind: ringcohort.OpAdd, Key: holder(pair[0]), Amount: -amount, Min: new(int64(0))}, {Kind: ringcohort.OpAdd, Key: holder(pair[1]), Amount: amount}}
	if rand.N(5) == 0 { // a note, in one arc, which may overtake payments
		p.Amounts, ops = map[string]int64{historyOf(pair[0]): 0}, nil
	}
	for key := range p.Amounts {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpInsert, Key: key, Value: []byte(id)})
	}
	if rand.N(20) == 0 {
		db := openBlank(l.file)
		defer db.Close()
		ctx, cancel := context.WithCancel(context.Background())
		time.AfterFunc(rand.N(400*time.Millisecond), cancel)
		_, err := db.Do(ctx, ringcohort.Txn{Ops: ops})
		p.Code = codeOf(err)
	} else if p.Code = codeOf(insist(l.payer, id, ops...)); !answered(p.Code) {
		p.Code = "unknown"
	}
	p.End = now()
	l.note(func(e *evidence) { e.Payments = append(e.Payments, p) })
}

// keep records a page, if it was answered.
func (l payroll) keep(p page, got ringcohort.Result, err error) bool {
	if !answered(codeOf(err)) {
		return false
	}
	p.End, p.More = now(), got.More
	for _, item := range got.Items {
		p.Entries = append(p.Entries, entry{item.ID, string(item.Value)})
	}
	l.note(func(e *evidence) { e.Pages = append(e.Pages, p) })
	return true
}

// followCursor pages through a collection until it reaches the end after all others have stopped.
func (l payroll) followCursor(key string, ended *atomic.Bool) {
	var cursor uint64
	for failures := 0; failures < 20; {
		last, p := ended.Load(), page{Key: key, Kind: "cursor", After: cursor, Start: now()}
		got, err := l.reader.Items(context.Background(), ringcohort.Op{Key: key, Item: cursor, Limit: 1 + rand.N(20)})
		if kept := l.keep(p, got, err); last && !kept {
			failures++
		} else if last && !got.More {
			return
		}
		if n := len(got.Items); n > 0 {
			if cursor = got.Items[n-1].ID; key == inbox {
				_, err := l.reader.Trim(context.Background(), key, cursor)
				l.expect("trims_are_taken", codeOf(err) != "check_failed" && codeOf(err) != "other", "up to %d, which was read: %v", cursor, err)
			}
		}
		if !got.More {
			time.Sleep(rand.N(time.Second))
		}
	}
	l.expect("no_stuck_keys", false, "%s cannot be read", key)
}

func (l payroll) tail(n int) {
	p := page{Key: historyOf(rand.N(ledgerAccounts)), Kind: "tail", Last: 1 + rand.N(10), Start: now()}
	if n%2 == 0 {
		got, err := l.reader.Tail(context.Background(), p.Key, p.Last)
		l.keep(p, got, err)
		return
	}
	var reply struct {
		More  bool
		Items []struct {
			ID    uint64 `json:",string"`
			Value string
		}
	}
	body, _, err := l.gateway.request("GET", fmt.Sprint("/v1/keys/", url.PathEscape(p.Key), "?last=", p.Last), timeout, nil, nil)
	if err == nil {
		must(json.Unmarshal(body, &reply))
	}
	got := ringcohort.Result{More: reply.More}
	for _, item := range reply.Items {
		got.Items = append(got.Items, ringcohort.Item{ID: item.ID, Value: []byte(item.Value)})
	}
	l.keep(p, got, err)
}

// statement reads a balance with the end of its history.
func (l payroll) statement(n int) {
	p := page{Key: historyOf(n % ledgerAccounts), Kind: "statement", Last: 30, Start: now()}
	reply, err := l.reader.Do(context.Background(), ringcohort.Txn{Ops: []ringcohort.Op{
		{Kind: ringcohort.OpGet, Key: holder(n % ledgerAccounts)}, {Kind: ringcohort.OpGet, Key: p.Key, Last: p.Last}}})
	if err == nil {
		p.Balance = reply.Results[0].Number
		l.keep(p, reply.Results[1], nil)
	}
}

// cappedList appends 1, 2, 3 and so on to a list that keeps its newest few, and reads all of it or its tail, in Go and over Redis.
func cappedList(t *trial) func(context.Context) {
	const key, keep = "recent", 12
	app := t.newApp("capped")
	db, front := openBlank(app), newGateway(t.bin, app, t.dir+"/capped.gateway", 3)
	var sent, saved atomic.Int64
	return func(ctx context.Context) {
		defer db.Close()
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			repeat(ctx, 300*time.Millisecond, func(int) {
				text := fmt.Sprint(sent.Add(1))
				must(insist(db, text, ringcohort.Op{Kind: ringcohort.OpAppend, Key: key, Value: []byte(text), Keep: keep}))
				saved.Add(1)
			})
		})
		repeat(ctx, 300*time.Millisecond, func(n int) {
			last := 1 + rand.N(2*keep)
			r := cappedRead{Length: min(last, keep), Least: int(saved.Load())}
			var got ringcohort.Result
			var err error
			if n%2 == 0 {
				got, err = db.Tail(context.Background(), key, last)
			} else {
				conn := front.dialRedis()
				items, _ := conn.do("LRANGE", key, fmt.Sprint(-last), "-1").([]any)
				conn.close()
				for _, item := range items {
					got.Items = append(got.Items, ringcohort.Item{Value: []byte(item.(string))})
				}
				err = conn.err
			}
			for _, item := range got.Items {
				r.Items = append(r.Items, get(strconv.Atoi(string(item.Value))))
			}
			if r.Most = int(sent.Load()); answered(codeOf(err)) {
				t.note(func(e *evidence) { e.CappedReads = append(e.CappedReads, r) })
			}
		})
	}
}
