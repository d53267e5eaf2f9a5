package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A spoiling is a fault that is planted in a record, and the promise that it must break.
type spoiling struct {
	name, promise string
	spoil         func(e *evidence)
}

// plant fails if the record has no request of the kind that the fault needs.
func (s spoiling) plant(e *evidence) (planted bool) {
	defer func() { _ = recover() }()
	s.spoil(e)
	return true
}

// doctor spoils a real record in one way at a time, and says whether the checker noticed each.
func doctor(real *evidence, base verdicts) bool {
	encoded, tries := get(json.Marshal(real)), map[string]int{}
	for _, c := range real.Calls {
		tries[c.ID]++
	}
	// pick gives the last saved request that fits and was sent only once.
	pick := func(e *evidence, fits func(c *call) bool) *call {
		for i := range slices.Backward(e.Calls) {
			if c := &e.Calls[i]; c.Code == "ok" && tries[c.ID] == 1 && fits(c) {
				return c
			}
		}
		return nil
	}
	finalOf := func(e *evidence, key string) *result {
		return &pick(e, func(c *call) bool { return c.Final && !c.writes() && c.Steps[0].Key == key }).Results[0]
	}
	once := func(c *call) bool {
		return len(c.Steps) == 1 && c.writes() && strings.HasPrefix(c.Steps[0].Key, "once/")
	}
	twoAppends := func(c *call) bool { return len(c.Steps) == 2 && c.Steps[0].F == "append" && c.Steps[1].F == "append" }
	caught := true
	for _, d := range append([]spoiling{
		{"a stale read", "linearizable", func(e *evidence) {
			old := pick(e, func(c *call) bool {
				return !c.Final && c.Front != "redis" && c.Steps[0].F == "put" && strings.HasPrefix(c.Steps[0].Key, "reg/")
			})
			newer, stale := *old, *old
			newer.ID, newer.Start, newer.End, newer.Steps = "x", old.End+1, old.End+2, []step{{F: "put", Key: old.Steps[0].Key, Value: "x"}}
			stale.ID, stale.Start, stale.End, stale.Steps = "y", old.End+3, old.End+4, []step{{F: "get", Key: old.Steps[0].Key}}
			stale.Results = []result{{Value: old.ID, Version: old.Results[0].Version}}
			e.Calls = append(e.Calls, newer, stale)
		}},
		{"a lost put", "saved_writes", func(e *evidence) { *finalOf(e, pick(e, once).Steps[0].Key) = result{} }},
		{"a refused put that applied", "unavailable_not_applied", func(e *evidence) { pick(e, once).Code = "unavailable" }},
		{"half a transaction", "whole_transactions", func(e *evidence) {
			c := pick(e, twoAppends)
			list := finalOf(e, c.Steps[0].Key)
			list.Items = slices.DeleteFunc(list.Items, func(id string) bool { return id == c.ID })
		}},
		{"an append made twice", "exactly_once", func(e *evidence) {
			c := pick(e, twoAppends)
			list := finalOf(e, c.Steps[0].Key)
			list.Items = append(list.Items, c.ID)
		}},
		{"a list read that misses an earlier append", "strictly_serializable", func(e *evidence) {
			c := pick(e, func(c *call) bool { return c.Kind == "list" && !c.Final && !c.writes() && len(c.Results[0].Items) > 8 })
			c.Results[0].Items = c.Results[0].Items[:1]
		}},
		{"half a transfer in an audit", "bank_audits", func(e *evidence) {
			pick(e, func(c *call) bool { return c.Kind == "audit" && !c.Final }).Results[0].Number += 7
		}},
		{"a transfer made twice", "exact_balances", func(e *evidence) {
			c := pick(e, func(c *call) bool { return c.Kind == "audit" && c.Final })
			amount := int64(1) // more than the adds that may count or not could explain
			for _, r := range merge(e.Calls, verdicts{}) {
				for _, s := range r.Steps {
					if s.Key == account(0) && r.Kind == "pay" && len(r.Steps) == 2 && e.unresolved(r) {
						amount += max(s.Amount, -s.Amount)
					}
				}
			}
			c.Results[0].Number, c.Results[1].Number = c.Results[0].Number-amount, c.Results[1].Number+amount
		}},
		{"an answer with no peer in reach", "no_minority_answers", func(e *evidence) {
			c := pick(e, func(c *call) bool { return once(c) && !c.Final && c.Try == 0 })
			e.Holds, e.Positions[c.Steps[0].Key] = append(e.Holds, hold{From: c.Start, To: c.End}), 0
		}},
		{"an answer that needed a leaver that had gone", "no_minority_answers", func(e *evidence) {
			c := pick(e, func(c *call) bool { return once(c) && !c.Final && c.Try == 0 })
			h := hold{From: c.Start, To: c.End, Reach: map[int]map[string]bool{c.Side: {}}}
			had := e.cohortsOf(0, never, never)
			co := had[len(had)-1]
			co.Epoch, co.Seen = 1<<40, c.Start
			for _, id := range co.Voters[:2*len(co.Voters)/3+1] {
				h.Reach[c.Side][id] = true
			}
			h.Gone = map[string]time.Duration{co.Voters[0]: c.Start - 1}
			e.Cohorts, e.Holds, e.Positions[c.Steps[0].Key] = append(e.Cohorts, co), append(e.Holds, h), 0
		}},
		{"a late refusal", "refusals_on_time", func(e *evidence) {
			e.Calls = append(e.Calls, call{ID: "x", Steps: audit(), Code: "unavailable", Message: "x", Retryable: true, Start: 1, End: 2 * timeout, Timeout: timeout})
		}},
		{"a final refusal of a sound request", "refusals_on_time", func(e *evidence) {
			e.Calls = append(e.Calls, call{ID: "x", Steps: audit(), Code: "other", Message: "denied", Start: 1, End: 2, Timeout: timeout})
		}},
		{"a ring with room that says full", "full_is_true", func(e *evidence) { e.Cramped, pick(e, once).Code = false, "full" }},
		{"three changes of owner", "two_changes", func(e *evidence) {
			for i := range uint64(3) {
				e.Cohorts = append(e.Cohorts, cohort{"00000000*", 1<<40 + i, []string{fmt.Sprint(i)}, e.Settles[0].To})
			}
		}},
		{"slow settling", "settles_in_60s", func(e *evidence) { e.Settles = append(e.Settles, settle{Last: 61 * time.Second}) }},
		{"a quiet time with no answers", "serves_within_the_bound", func(e *evidence) {
			for i := range e.Calls {
				if c := &e.Calls[i]; c.Start > e.Settles[0].From && !c.writes() && !c.Final {
					e.Calls = append(e.Calls, slices.Repeat([]call{{ID: "x", Steps: c.Steps, Code: "unavailable", Start: 1, End: 2, Timeout: timeout}}, 10)...)
				}
			}
			e.Borne = append(e.Borne, span{"x", 0, 2 * timeout})
		}},
	}, slices.Concat(spoilViews(real, pick), spoilTangles(real, pick), spoilSequels(real, pick), spoilKinds(real), spoilVisitors(real), spoilRounds(real), spoilGroups(real), spoilTickets(real))...) {
		var e evidence
		must(json.Unmarshal(encoded, &e))
		if !d.plant(&e) {
			fmt.Printf("  doctored: %-42s has no place in this record\n", d.name)
			continue
		}
		already := 0
		if base[d.promise] != nil {
			already = len(base[d.promise].broken)
		}
		got := check(&e)[d.promise]
		noticed := got != nil && (len(got.broken) > already || len(got.broken) == got.cases)
		fmt.Printf("  doctored: %-42s caught by %s: %v\n", d.name, d.promise, noticed)
		caught = caught && noticed
	}
	return caught
}

// spoilViews covers the fronts, watches, listings, backups and budgets, as far as the record has them.
func spoilViews(real *evidence, pick func(*evidence, func(*call) bool) *call) (all []spoiling) {
	lastEvent := func(e *evidence, fits func(ev event) bool) *event {
		for i := range slices.Backward(e.Events) {
			if fits(e.Events[i]) {
				return &e.Events[i]
			}
		}
		return nil
	}
	register := func(ev event) bool { return ev.Value != "" && ev.Watcher == real.Watchers[1] }
	page := func(e *evidence) *listing {
		return &e.Listings[slices.IndexFunc(e.Listings, func(l listing) bool { return l.Pages == 1 && l.Count > 3 })]
	}
	delay := func(by time.Duration) func(*evidence) {
		return func(e *evidence) {
			for i := range e.Events {
				e.Events[i].At += by
			}
		}
	}
	if len(real.Events) > 0 {
		all = append(all, []spoiling{
			{"a stale GET over Redis", "linearizable", func(e *evidence) {
				old := e.Events[slices.IndexFunc(e.Events, register)]
				pick(e, func(c *call) bool { return c.Front == "redis" && c.Steps[0].Key == old.Key && !c.writes() }).Results[0].Value = old.Value
			}},
			{"a wrong reply to INCRBY", "linearizable", func(e *evidence) {
				pick(e, func(c *call) bool { return c.Front == "redis" && c.Kind == "count" && c.writes() }).Results[0].Number = -1
			}},
			{"an Idempotency-Key with a second ETag", "exactly_once", func(e *evidence) {
				again := *pick(e, func(c *call) bool { return c.Front == "http" && c.Kind == "reg" && c.Steps[0].F == "put" })
				again.Try, again.Results = 1, []result{{Version: again.Results[0].Version + 1}}
				e.Calls = append(e.Calls, again)
			}},
			{"an ETag that falls", "versions_rise", func(e *evidence) {
				pick(e, func(c *call) bool { return c.Front == "http" && c.Steps[0].Key == watched[0] && c.Steps[0].F == "put" }).Results[0].Version = 1
			}},
			{"two balances at one version", "one_state_a_version", func(e *evidence) {
				lastEvent(e, func(ev event) bool { return ev.Key == account(0) }).Number++
			}},
			{"a watch that goes back", "watch_never_goes_back", func(e *evidence) { lastEvent(e, register).Version = 1 }},
			{"a resumed watch that repeats itself", "watch_resumes", func(e *evidence) {
				again := *lastEvent(e, register)
				again.Resumed = true
				e.Events = append(e.Events, again)
			}},
			{"a watch that shows what nobody wrote", "watch_shows_real_writes", func(e *evidence) { lastEvent(e, register).Value = "x" }},
			{"a watch that misses the last state", "watch_ends_current", func(e *evidence) {
				lastEvent(e, func(ev event) bool { return ev.Watcher == e.Watchers[0] && ev.Key == account(0) }).Watcher = "x"
			}},
			{"watches that get no hints", "watches_are_pushed", delay(12 * time.Second)},
			{"watches that miss their checks too", "watch_keeps_up", delay(48 * time.Second)},
			{"a page with half a transaction", "page_of_one_instant", func(e *evidence) { page(e).Count++ }},
			{"a listing with a key twice", "listing_each_key_once", func(e *evidence) { l := page(e); l.Keys = append(l.Keys, l.Keys[0]) }},
			{"a stale listing", "listing_each_key_once", func(e *evidence) { l := page(e); l.Keys, l.Count = nil, 0 }},
		}...)
	}
	if n := len(real.Exports) - 1; n >= 0 {
		all = append(all, []spoiling{
			{"an export with half a transfer", "export_of_one_instant", func(e *evidence) { e.Exports[n].History = e.Exports[n].History[1:] }},
			{"an export that lacks a key", "export_complete", func(e *evidence) { e.Exports[n].Still-- }},
			{"a stale export", "export_complete", func(e *evidence) { e.Exports[n].SavedBefore = []string{"x"} }},
			{"an import that differs", "import_restores", func(e *evidence) { e.Exports[n].Copy = "differs" }},
		}...)
	}
	if len(real.LongReads) > 0 {
		all = append(all, spoiling{"a long list with a hole", "long_list_whole", func(e *evidence) { e.LongReads[0].InSequence-- }})
	}
	if len(real.Facts) > 0 {
		all = append(all, spoiling{"a command that fails", real.Facts[0].Promise, func(e *evidence) { e.Facts = append(e.Facts, fact{Promise: e.Facts[0].Promise}) }})
	}
	if real.Stored > 0 {
		all = append(all, spoiling{"2% of the bytes bounce", "no_bouncing", func(e *evidence) { e.Holdings = []holding{{Fetched: e.Stored / 50}} }})
	}
	return all
}
