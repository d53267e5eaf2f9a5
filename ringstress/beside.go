package main

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort"
)

// A workload prepares its data, and gives what is to run through a trial's rounds.
// Those that earlier releases' clients cannot run add themselves, from files that the tag "earlier" leaves out.
var workloads = map[string]func(t *trial) func(context.Context){"exports": exports, "big": bigValues, "long": longList, "visitors": visitors}

// note reads or changes the record, from any goroutine.
func (t *trial) note(change func(e *evidence)) {
	t.watch.Lock()
	defer t.watch.Unlock()
	change(&t.e)
}

// repeat counts from 0, with a pause after each, until the context ends.
func repeat(ctx context.Context, pause time.Duration, do func(n int)) {
	for n := 0; ctx.Err() == nil; n++ {
		do(n)
		time.Sleep(pause)
	}
}

// openBlank gives a client that remembers nothing from others.
func openBlank(app string) *ringcohort.Client {
	return get(ringcohort.Open(app, ringcohort.Remember("")))
}

// insist resends a write until it is answered.
func insist(db *ringcohort.Client, id string, ops ...ringcohort.Op) error {
	return insistOn(db, ringcohort.Txn{RequestID: id, Ops: ops})
}

func insistOn(db *ringcohort.Client, txn ringcohort.Txn) (err error) {
	if _, ok := until(5*time.Minute, func() bool {
		_, err = db.Do(context.Background(), txn)
		return answered(codeOf(err))
	}); !ok {
		say("gave up %s: %v", txn.RequestID, err)
	}
	return err
}

// scan lists all of an app's keys, and tries each page for a minute.
func scan(db *ringcohort.Client, limit int) (keys []string, whole bool) {
	for cursor := ""; ; {
		var page ringcohort.Page
		if _, ok := until(time.Minute, func() bool {
			var err error
			page, err = db.Scan(context.Background(), cursor, limit)
			return err == nil
		}); !ok {
			return nil, false
		}
		for _, entry := range page.Entries {
			keys = append(keys, entry.Key)
		}
		if cursor = page.Next; cursor == "" {
			return keys, true
		}
	}
}

// served says whether a good request succeeded. If not, its error must be one that the manual says to retry.
func (t *trial) served(what string, err error) bool {
	if code := codeOf(err); err != nil {
		t.expect("errors_are_retryable", code == "unavailable" || code == "unknown", "%s: %v", what, err)
	}
	return err == nil
}

// persist repeats a call for as long as its error says to.
func (t *trial) persist(what string, call func(context.Context) error) bool {
	var err error
	until(5*time.Minute, func() bool {
		err = call(context.Background())
		return codeOf(err) != "unavailable" && codeOf(err) != "unknown"
	})
	return t.expect("retries_succeed", err == nil, "%s: %v", what, err)
}
