//go:build !earlier

package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

// histories pays into collections that readers page through and trim, and caps a list, while peers are killed.
func init() {
	scenarios["histories"] = func(*flag.FlagSet) func() bool { return histories }
}

// statement is one account's collection, and the entries that have been acknowledged since its reader last looked.
type statement struct {
	key   string
	mu    sync.Mutex
	fresh []string
}

func histories() bool {
	r := newRing("histories", shape{peers: 8, cohort: 4, arcPeers: 2})
	defer r.close()
	db, reader := r.open(), r.open()
	defer db.Close()
	defer reader.Close()
	paying, stopPaying := context.WithCancel(context.Background())
	reading, stopReading := context.WithCancel(context.Background())
	var payers, readers sync.WaitGroup
	var judging sync.Mutex
	v, accounts := verdicts{}, make([]statement, 5)
	check := func(promise string, holds bool, of any) {
		judging.Lock()
		defer judging.Unlock()
		v.check(promise, holds, "%v", of)
	}
	for i := range accounts {
		accounts[i].key = fmt.Sprint("history", i)
		readers.Go(func() { accounts[i].follow(reading, reader, check) })
	}
	for payer := range 8 {
		payers.Go(func() {
			for n := 0; paying.Err() == nil; n++ {
				pair := rand.Perm(len(accounts))
				err := payInto(db, fmt.Sprint(payer, "/", n), &accounts[pair[0]], &accounts[pair[1]])
				check("payments_commit", err == nil, err)
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	payers.Go(func() { keepCapped(paying, db, check) })
	for _, p := range r.live() {
		time.Sleep(2 * time.Second)
		p.kill()
		time.Sleep(2 * time.Second)
		r.start(p)
	}
	stopPaying()
	payers.Wait()
	stopReading()
	readers.Wait()
	v.check("no_crashes", r.crashes == nil, "%v", r.crashes)
	return v.print()
}

func payInto(db *ringcohort.Client, id string, accounts ...*statement) error {
	var ops []ringcohort.Op
	for _, s := range accounts {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpInsert, Key: s.key, Value: []byte(id)})
	}
	err := insist(db, id, ops...)
	for _, s := range accounts {
		s.mu.Lock()
		s.fresh = append(s.fresh, id)
		s.mu.Unlock()
	}
	return err
}

// follow reads to the end, requires all that had been acknowledged by then, and trims what it has read.
func (s *statement) follow(ctx context.Context, db *ringcohort.Client, check func(string, bool, any)) {
	seen, cursor := map[string]bool{}, uint64(1)
	for last := false; !last; time.Sleep(20 * time.Millisecond) {
		last = ctx.Err() != nil
		s.mu.Lock()
		due := s.fresh
		s.fresh = nil
		s.mu.Unlock()
		_, ended := until(time.Minute, func() bool {
			reply, err := db.Do(context.Background(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpGet, Key: s.key, Item: cursor}}})
			if err != nil {
				return false
			}
			for _, entry := range reply.Results[0].Items {
				check("entries_once", !seen[string(entry.Value)], string(entry.Value))
				seen[string(entry.Value)], cursor = true, entry.ID
			}
			return !reply.Results[0].More
		})
		check("reads_finish", ended, s.key)
		for _, id := range due {
			check("no_entry_missed", seen[id], id)
		}
		err := insist(db, fmt.Sprint(s.key, "/", cursor), ringcohort.Op{Kind: ringcohort.OpTrim, Key: s.key, Item: cursor})
		check("trims_commit", err == nil, err)
	}
}

func keepCapped(ctx context.Context, db *ringcohort.Client, check func(string, bool, any)) {
	const keep = 5
	var sent []string
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		id := fmt.Sprint("chat", len(sent))
		sent = append(sent, id)
		must(insist(db, id, ringcohort.Op{Kind: ringcohort.OpAppend, Key: "chat", Value: []byte(id), Keep: keep}))
		if got, err := db.Tail(context.Background(), "chat", 2*keep); answered(codeOf(err)) {
			same := func(item ringcohort.Item, id string) bool { return string(item.Value) == id }
			check("cap_keeps_the_newest", slices.EqualFunc(got.Items, sent[max(0, len(sent)-keep):], same), id)
		}
	}
}
