package main

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// This file judges followers' copies of groups, and sorted pages.

const (
	editCount = "edits" // the key in which each edit leaves its number
	briefTTL  = 2 * time.Second
)

// contents has each key's value, balance or length.
type contents map[string]int64

// edit is one transaction of a group's only writer. A key that it deleted has 0.
type edit struct {
	Start, End time.Duration
	Leaves     contents
}

// mirror is a follower's copy after a page with no more. Start is 0 for a watch, which may lag.
type mirror struct {
	Group, By, Keys string
	Start, End      time.Duration
	Edits           int
	Brief           []int // the edits whose keys with a ttl it has
}

// sortedPage is one answer of Sorted.
type sortedPage struct {
	Group, Prefix, After string
	Reverse              bool
	Limit                int
	Start, End           time.Duration
	Keys                 []string
	Values               contents
}

// among gives a state's keys that the page could have, in its order.
func (p sortedPage) among(state contents) []string {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(state)), func(key string) bool {
		return !strings.HasPrefix(key, p.Prefix) || p.After != "" && (key == p.After || key > p.After == p.Reverse)
	})
	if p.Reverse {
		slices.Reverse(keys)
	}
	return keys
}

// fits says whether a page has all the keys and values of one state, up to its limit, or to where an earlier state's names ended it.
func (p sortedPage) fits(names, values contents) bool {
	keys := p.among(values)
	if earlier := p.among(names); len(earlier) > p.Limit {
		last := earlier[p.Limit-1]
		keys = slices.DeleteFunc(keys, func(key string) bool { return key != last && key > last != p.Reverse })
	}
	keys = keys[:min(len(keys), p.Limit)]
	return slices.Equal(keys, p.Keys) && !slices.ContainsFunc(keys, func(key string) bool { return values[key] != p.Values[key] })
}

// editsBetween counts those that were saved before a read began, and those that were sent before it ended.
func editsBetween(all []edit, start, end time.Duration) (least, most int) {
	return sort.Search(len(all), func(i int) bool { return all[i].End > start }), sort.Search(len(all), func(i int) bool { return all[i].Start > end })
}

func checkGroups(e *evidence, v verdicts) {
	states := map[string][]contents{}
	for group, edits := range e.Edits {
		states[group] = []contents{{}}
		for i, ed := range edits {
			next := maps.Clone(states[group][i])
			maps.Copy(next, ed.Leaves)
			maps.DeleteFunc(next, func(_ string, n int64) bool { return n == 0 })
			states[group] = append(states[group], next)
		}
	}
	reached := map[string]int{}
	for _, m := range e.Mirrors {
		edits := e.Edits[m.Group]
		least, most := editsBetween(edits, m.Start, m.End)
		want := fmt.Sprint(states[m.Group][min(m.Edits, most)])
		v.check("copy_of_one_instant", m.Keys == want, "%s of %s has %s, and not %s", m.By, m.Group, m.Keys, want)
		v.check("copy_is_current", m.Edits >= least, "%s of %s at %v has %d edits of %d", m.By, m.Group, m.End, m.Edits, least)
		v.check("copy_never_goes_back", m.Edits >= reached[m.Group+m.By], "%s of %s went from %d to %d", m.By, m.Group, reached[m.Group+m.By], m.Edits)
		reached[m.Group+m.By] = m.Edits
		for _, n := range m.Brief {
			over := m.Start - edits[n-1].End - briefTTL
			v.check("copy_drops_expired_keys", over < lateness, "%s of %s has the key of edit %d, %v after its end", m.By, m.Group, n, over)
		}
	}
	for _, p := range e.SortedPages {
		least, most := editsBetween(e.Edits[p.Group], p.Start, p.End)
		possible, fits := states[p.Group][least:most+1], false
		for i, names := range possible {
			fits = fits || slices.ContainsFunc(possible[i:], func(values contents) bool { return p.fits(names, values) })
		}
		v.check("sorted_pages_are_true", fits, "%+v, of %v", p, possible)
	}
}

func spoilGroups(real *evidence) []spoiling {
	if len(real.Mirrors) == 0 {
		return nil
	}
	last := func(e *evidence) *mirror { return &e.Mirrors[len(e.Mirrors)-1] }
	again := func(e *evidence) {
		old := *firstOf(e.Mirrors, func(m mirror) bool { return m.Group == last(e).Group && m.By == last(e).By })
		old.Start, old.End = last(e).End, last(e).End
		e.Mirrors = append(e.Mirrors, old)
	}
	quietPage := func(e *evidence) *sortedPage {
		return firstOf(e.SortedPages, func(p sortedPage) bool {
			least, most := editsBetween(e.Edits[p.Group], p.Start, p.End)
			return least == most && len(p.Keys) > 2
		})
	}
	return []spoiling{
		{"a deletion that a follower misses", "copy_of_one_instant", func(e *evidence) { last(e).Keys = strings.Replace(last(e).Keys, "]", " value/99:1]", 1) }},
		{"a stale page of changes", "copy_is_current", again},
		{"a copy that goes back", "copy_never_goes_back", again},
		{"an expiry that a follower misses", "copy_drops_expired_keys", func(e *evidence) { last(e).Brief = append(last(e).Brief, 1) }},
		{"a sorted page with a hole", "sorted_pages_are_true", func(e *evidence) { p := quietPage(e); p.Keys = slices.Delete(p.Keys, 1, 2) }},
		{"a page out of order", "sorted_pages_are_true", func(e *evidence) { slices.Reverse(quietPage(e).Keys) }},
		{"a sorted page with an old value", "sorted_pages_are_true", func(e *evidence) { p := quietPage(e); p.Values[p.Keys[0]]-- }},
	}
}
