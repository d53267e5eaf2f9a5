package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// This file judges expiry, collections, capped lists and scans.

const (
	rounding = 2 * time.Millisecond // expiries are in whole milliseconds
	lateness = time.Second          // what is taken for "on time"
)

// lease is a key that was given a ttl between Start and End, and every later look at it.
type lease struct {
	Group, How       string
	Start, End, TTL  time.Duration
	Cleared, Watched bool // its expiry was taken away in time; a watch waited for its end
	Looks            []look
}

type look struct {
	By         string
	Start, End time.Duration
	Found      bool
}

func checkLeases(e *evidence, v verdicts) {
	early := rounding
	if e.Skew > 0 {
		early = 5 * time.Second
	}
	for _, l := range e.Leases {
		gone := never
		for _, k := range l.Looks {
			if !k.Found {
				gone = min(gone, k.End)
			}
		}
		for _, k := range l.Looks {
			if l.Cleared || k.End < l.Start+l.TTL-early {
				v.check("expiry_is_not_early", k.Found, "%s (%s, cleared %v) was gone for %s with %v to go", l.Group, l.How, l.Cleared, k.By, l.Start+l.TTL-k.End)
			} else if k.Start >= l.End+l.TTL+lateness+e.Skew {
				v.check("expiry_is_on_time", !k.Found, "%s (%s) was there for %s %v after its end", l.Group, l.How, k.By, k.Start-l.End-l.TTL)
			}
			if k.Start > gone {
				v.check("expired_stays_gone", !k.Found, "%s (%s) was back for %s after %v", l.Group, l.How, k.By, k.Start-gone)
			}
		}
		if l.Watched {
			v.check("watch_sees_expiry", slices.ContainsFunc(l.Looks, func(k look) bool { return k.By == "watch" && !k.Found }), "%+v", l)
		}
	}
}

// payment inserts its id into some collections. Amounts has what it adds to the balance beside each.
type payment struct {
	ID, Code   string
	Amounts    map[string]int64
	Start, End time.Duration
}

type entry struct {
	ID      uint64
	Payment string
}

// page is one read of a collection. A cursor's pages follow each other, and the last began after all else had ended.
type page struct {
	Key, Kind  string // cursor, tail or statement
	After      uint64 // a cursor's
	Last       int    // how many the others asked for
	Start, End time.Duration
	Entries    []entry
	More       bool
	Balance    int64 // a statement's
}

func checkCollections(e *evidence, v verdicts) {
	payments, order, place := map[string]payment{}, map[string][]entry{}, map[[2]string]int{}
	for _, p := range e.Payments {
		payments[p.ID] = p
	}
	for _, p := range e.Pages {
		for _, got := range p.Entries {
			paid := payments[got.Payment]
			_, meant := paid.Amounts[p.Key]
			v.check("entries_are_committed", meant && paid.Start < p.End && (paid.Code == "ok" || paid.Code == "unknown"), "%s has %v, of %+v", p.Key, got, paid)
			if all, at := order[p.Key], [2]string{p.Key, got.Payment}; p.Kind == "cursor" {
				v.check("entries_arrive_once", place[at] == 0 && (all == nil || all[len(all)-1].ID < got.ID), "%s has %v twice, or out of order", p.Key, got)
				order[p.Key], place[at] = append(all, got), len(all)+1
			}
		}
	}
	for _, p := range e.Payments {
		for key := range p.Amounts {
			if p.Code == "ok" {
				v.check("cursor_misses_nothing", place[[2]string{key, p.ID}] > 0, "the cursor of %s never saw %s", key, p.ID)
			}
		}
	}
	for _, p := range e.Pages {
		all, newest := order[p.Key], p.After
		if n := len(p.Entries); n > 0 {
			newest = p.Entries[n-1].ID
		}
		upTo := sort.Search(len(all), func(i int) bool { return all[i].ID > newest })
		if p.Kind != "cursor" {
			from := max(0, upTo-p.Last)
			v.check("tail_is_the_newest", slices.Equal(p.Entries, all[from:upTo]) && p.More == (from > 0), "%+v, where the cursor saw %v", p, all[from:upTo])
		}
		if p.Kind != "cursor" || !p.More {
			missed := slices.IndexFunc(all[upTo:], func(x entry) bool { return payments[x.Payment].Code == "ok" && payments[x.Payment].End < p.Start })
			v.check("reads_have_saved_entries", missed < 0, "%+v lacks %v", p, all[upTo:upTo+missed+1])
		}
		if p.Kind == "statement" {
			balance := int64(opening)
			for _, x := range all[:upTo] {
				balance += payments[x.Payment].Amounts[p.Key]
			}
			v.check("balance_matches_history", balance == p.Balance, "%s up to %d makes %d, and the balance was %d", p.Key, newest, balance, p.Balance)
		}
	}
}

// cappedRead is the end of a list of 1, 2, 3 and so on. It should have Length items, once there are so many.
type cappedRead struct {
	Items       []int
	Length      int
	Least, Most int // items saved before it began, and sent before it ended
}

func checkCapped(e *evidence, v verdicts) {
	for _, r := range e.CappedReads {
		newest := slices.Max(append([]int{0}, r.Items...))
		var want []int
		for n := max(0, newest-r.Length) + 1; n <= newest; n++ {
			want = append(want, n)
		}
		v.check("cap_keeps_the_newest", slices.Equal(r.Items, want) && r.Least <= newest && newest <= r.Most, "%+v", r)
	}
}

// life is when a key must have existed, and when it may have.
type life struct {
	App, Key      string
	Surely, Maybe span
}

// census is the keys of one whole scan or export.
type census struct {
	App        string
	Start, End time.Duration
	Keys       []string
}

func tally(keys []string) map[string]int {
	times := map[string]int{}
	for _, key := range keys {
		times[key]++
	}
	return times
}

func checkScans(e *evidence, final map[string]result, v verdicts) {
	for _, c := range e.Censuses {
		times := tally(c.Keys)
		var missed []string
		for _, l := range e.Lives {
			if l.App == c.App && l.Surely.From < c.Start && l.Surely.To > c.End && times[l.Key] != 1 {
				missed = append(missed, l.Key)
			}
			if l.App == c.App && l.Maybe.From < c.End && l.Maybe.To > c.Start {
				delete(times, l.Key)
			}
		}
		v.check("scan_each_key_once", missed == nil, "%s, from %v to %v, lacks or repeats %v", c.App, c.Start, c.End, missed)
		v.check("scan_invents_no_key", len(times) == 0, "%s, from %v to %v, has %v", c.App, c.Start, c.End, times)
	}
	if e.LastScan != nil {
		times := tally(e.LastScan)
		for key, res := range final {
			if res.Version != 0 {
				v.check("scan_each_key_once", times[key] == 1, "the read-back found %s, and the scan after it did %d times", key, times[key])
			}
		}
	}
}

// firstOf gives the first that fits. It panics if none does, which tells the doctor that a fault has no place.
func firstOf[T any](all []T, fits func(T) bool) *T { return &all[slices.IndexFunc(all, fits)] }

// spoilKinds covers this file's checks, as far as the record has cases for them.
func spoilKinds(real *evidence) (all []spoiling) {
	if len(real.Leases) > 0 {
		see := func(e *evidence, cleared bool, afterEnd time.Duration, found ...bool) {
			l := firstOf(e.Leases, func(l lease) bool { return l.Cleared == cleared })
			for i, f := range found {
				at := map[bool]time.Duration{true: l.Start, false: l.End}[afterEnd < 0] + l.TTL + afterEnd + time.Duration(i)
				l.Looks = append(l.Looks, look{"x", at, at, f})
			}
		}
		all = append(all, []spoiling{
			{"a key that expires early", "expiry_is_not_early", func(e *evidence) { see(e, false, -cmp.Or(min(e.Skew, 6*time.Second), 2*rounding), false) }},
			{"an expiry that was not cleared", "expiry_is_not_early", func(e *evidence) { see(e, true, time.Hour, false) }},
			{"a key that outlives its ttl", "expiry_is_on_time", func(e *evidence) { see(e, false, lateness+e.Skew, true) }},
			{"an expired key that comes back", "expired_stays_gone", func(e *evidence) { see(e, false, 0, false, true) }},
			{"a watch that misses an expiry", "watch_sees_expiry", func(e *evidence) { firstOf(e.Leases, func(l lease) bool { return l.Watched }).Looks = nil }},
		}...)
	}
	if len(real.Pages) > 0 {
		long := func(e *evidence, kind string) *page {
			return firstOf(e.Pages, func(p page) bool {
				return p.Kind == kind && len(p.Entries) > 2 && slices.ContainsFunc(e.Payments, func(paid payment) bool {
					return paid.ID == p.Entries[len(p.Entries)-1].Payment && paid.Code == "ok" && paid.End < p.Start
				})
			})
		}
		dropLast := func(p *page) { p.Entries, p.Last = p.Entries[:len(p.Entries)-1], p.Last-1 }
		all = append(all, []spoiling{
			{"an entry that a cursor or trim passes", "cursor_misses_nothing", func(e *evidence) { dropLast(long(e, "cursor")) }},
			{"an entry that arrives twice", "entries_arrive_once", func(e *evidence) { p := long(e, "cursor"); p.Entries[1].Payment = p.Entries[0].Payment }},
			{"an entry of a failed payment", "entries_are_committed", func(e *evidence) {
				firstOf(e.Payments, func(p payment) bool { return p.Code == "ok" }).Code = "check_failed"
			}},
			{"a tail that lacks a saved entry", "reads_have_saved_entries", func(e *evidence) { dropLast(long(e, "tail")) }},
			{"a tail with a hole", "tail_is_the_newest", func(e *evidence) { p := long(e, "tail"); p.Entries = slices.Delete(p.Entries, 1, 2) }},
			{"a balance that is ahead of its history", "balance_matches_history", func(e *evidence) { long(e, "statement").Balance++ }},
		}...)
	}
	if len(real.CappedReads) > 0 {
		capped := func(e *evidence) *cappedRead {
			return firstOf(e.CappedReads, func(r cappedRead) bool { return len(r.Items) > 0 && r.Items[0] > 1 })
		}
		all = append(all, []spoiling{
			{"a list that passes its cap", "cap_keeps_the_newest", func(e *evidence) { r := capped(e); r.Items = slices.Insert(r.Items, 0, r.Items[0]-1) }},
			{"a cap that drops the newest", "cap_keeps_the_newest", func(e *evidence) { r := capped(e); r.Least = slices.Max(r.Items) + 1 }},
		}...)
	}
	if n := len(real.Censuses) - 1; n >= 0 {
		all = append(all, []spoiling{
			{"an export that misses a key", "scan_each_key_once", func(e *evidence) {
				c := &e.Censuses[n]
				lasting := firstOf(e.Lives, func(l life) bool { return l.App == c.App && l.Surely.To == never })
				c.Keys = slices.DeleteFunc(c.Keys, func(key string) bool { return key == lasting.Key })
			}},
			{"an export with a deleted key", "scan_invents_no_key", func(e *evidence) {
				c := &e.Censuses[n]
				c.Keys = append(c.Keys, firstOf(e.Lives, func(l life) bool { return l.App == c.App && l.Maybe.To < c.Start }).Key)
			}},
		}...)
	}
	if real.LastScan != nil {
		all = append(all, spoiling{"a scan that misses a key", "scan_each_key_once", func(e *evidence) { e.LastScan[slices.Index(e.LastScan, account(0))] = "x" }})
	}
	return all
}
