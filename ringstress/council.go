package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

// These rounds use the stewards' commands for the whole ring. They need several arcs.

// quotas sets a quota of half of what an app stores, while its program and a device run on their old cards, and later raises it.
func quotas(t *trial) {
	const records, binds = 1400, 80 // 2 MB; seconds
	app, device := t.newApp("club"), t.dir+"/phone.json"
	sh(t.bin, "device", "--app", app, "--out", device)
	clients := []*ringcohort.Client{openBlank(app), openBlank(device)}
	defer clients[0].Close()
	defer clients[1].Close()
	stock(clients[0], records)
	const tries = 16
	// outcomes retries each write while it is told to, and counts how they end.
	outcomes := func(write func(db *ringcohort.Client, i int) error) map[string]float64 {
		var mu sync.Mutex
		codes := map[string]float64{}
		parallel(4, tries, func(i int) {
			var code string
			until(20*time.Second, func() bool {
				code = codeOf(write(clients[i%2], i))
				return code != "unavailable" && code != "unknown"
			})
			mu.Lock()
			defer mu.Unlock()
			codes[code]++
		})
		return codes
	}
	grow := func(db *ringcohort.Client, i int) error {
		_, err := db.Put(context.Background(), fmt.Sprint("more", i), record("more"), ringcohort.IfVersion(0))
		return err
	}

	asleep := t.voters(t.f())
	each(asleep, freeze)
	t.decree("quota", app, "1MB", "--timeout", "4s")
	each(asleep, thaw)
	t.bear(fmt.Sprint("the quota was lowered while ", asleep, " slept"), binds)
	t.measure("quota_binds", tries, outcomes(grow)["full"], tries, "new keys refused as full")
	out, _ := t.steward(t.stewards[0], time.Minute, "apps", "--json")
	t.measure("apps_shows_use", records*1000, usedUnderQuota(out), records*4000, "bytes of %d records of 1 to 2 kB", records)
	t.intact(clients[1], records)
	t.measure("over_quota_can_delete", tries, outcomes(func(db *ringcohort.Client, i int) error {
		_, err := db.Delete(context.Background(), stockKey(records-1-i))
		return err
	})["ok"], tries, "deletes saved")

	t.decree("checkpoint", "--timeout", "4s")
	t.restartAll()
	t.measure("quota_binds", tries, outcomes(grow)["full"], tries, "new keys refused after another checkpoint and a restart")
	t.decree("quota", app, "50MB", "--timeout", "4s")
	t.bear("the quota was raised", binds)
	t.measure("quota_binds", tries, outcomes(grow)["ok"], tries, "the refused keys, still absent and now saved")
	t.intact(clients[0], records-tries)
}

// usedUnderQuota gives what `apps --json` says of the one app that has a quota.
func usedUnderQuota(out string) float64 {
	var apps []struct {
		Quota float64 `json:"quota_bytes"`
		Used  float64 `json:"used_bytes"`
	}
	_ = json.NewDecoder(strings.NewReader(out[max(0, strings.Index(out, "[")):])).Decode(&apps) // other text has no such app
	for _, app := range apps {
		if app.Quota > 0 {
			return app.Used
		}
	}
	return 0
}

func (t *trial) restartAll() {
	all := t.live()
	each(all, (*peer).kill)
	each(all, t.restart)
	t.serving("a restart of every peer", time.Minute)
}

// headcounts says how each arc would stand without some more peers.
func (t *trial) headcounts(without []*peer) map[string]headcount {
	counts := map[string]headcount{}
	for arc, c := range t.arcs() {
		up := slices.DeleteFunc(t.named(c.Voters), func(p *peer) bool { return p.running() == nil || slices.Contains(without, p) })
		counts[arc] = headcount{len(up), len(c.Voters), slices.ContainsFunc(up, func(p *peer) bool { return p.id == c.Voters[len(c.Voters)-1] })}
	}
	return counts
}

// health kills more and more of an arc's voters, and asks before their grace has run out.
func health(t *trial) {
	for _, n := range []int{0, t.f(), t.f() + 1, t.cohort} {
		dead := t.voters(t.cohort)[:n]
		each(dead, (*peer).kill)
		t.hold(fmt.Sprint("health without ", dead), float64(min(n, 1)*15), nil)
		c := checkup{Arcs: t.headcounts(nil), States: map[string]string{}}
		var out string
		out, c.Status = t.steward(t.stewards[0], time.Minute, "health", "--json")
		c.Later = t.headcounts(nil)
		var report struct{ Arcs []struct{ Arc, State string } }
		err := json.NewDecoder(strings.NewReader(out[max(0, strings.Index(out, "{")):])).Decode(&report)
		t.expect("stewards_commands_work", err == nil, "health: %s", out)
		for _, a := range report.Arcs {
			for arc := range c.Arcs { // neighbours that are silent cannot be told apart
				if a.State != "healthy" && (covers(a.Arc, startOf(arc)) || covers(arc, startOf(a.Arc))) {
					c.States[arc] = a.State
				}
			}
		}
		t.note(func(e *evidence) { e.Checkups = append(e.Checkups, c) })
		each(dead, t.restart)
		t.serving("their return", time.Minute)
		t.current(t.live())
	}
}

func startOf(arc string) uint64 {
	return get(strconv.ParseUint((strings.TrimSuffix(arc, "*") + strings.Repeat("0", 64))[:64], 2, 64))
}

// recoverAll puts several arcs out at once: for a dry run, for a recovery, and with one arc left too few survivors.
func recoverAll(t *trial) {
	t.rescue(2, 0, "--dry-run")
	t.rescue(2, 0)
	t.settle("recover --all")
	t.rescue(1, 1)
}

// victims draws peers whose loss puts at least so many arcs out with a majority left, and just so many with fewer.
func (t *trial) victims(safe, lossy int) []*peer {
	for range 20_000 {
		lost, s, l := t.some(t.f()+1+t.rng.IntN(t.cohort)), 0, 0
		for _, h := range t.headcounts(lost) {
			if !h.majority() {
				l++
			} else if h.out() {
				s++
			}
		}
		if s >= safe && l == lossy && !slices.Contains(lost, t.all[0]) {
			return lost
		}
	}
	panic("the cohorts overlap too much for this round")
}

func (t *trial) rescue(safe, lossy int, flags ...string) {
	newest := func() (serial int) {
		for _, p := range t.live() {
			if s := t.status(p); s != nil {
				serial = max(serial, int(s.Checkpoint))
			}
		}
		return serial
	}
	serial := newest()
	lost, before := t.victims(safe, lossy), t.arcs()
	each(lost, (*peer).kill)
	t.hold(fmt.Sprint("kill ", lost), 12, nil)
	r := rescue{Arcs: t.headcounts(nil), DryRun: flags != nil, Recovered: map[string]bool{}}
	var out string
	out, r.Status = t.steward(t.stewards[0], 3*time.Minute, append([]string{"recover", "--all"}, flags...)...)
	t.phase(fmt.Sprintf("recover --all %v: status %d: %s", flags, r.Status, strings.ReplaceAll(out, "\n", " / ")), 0)
	if !r.DryRun && lossy == 0 {
		t.serving("recover --all", time.Minute)
	}
	each(lost, t.restart)
	t.serving("the old voters' return", time.Minute)
	t.current(t.live()) // one that was halted and not recovered never is
	t.phase("they are back", 4)
	r.Checkpoints = newest() - serial
	t.note(func(e *evidence) {
		for arc, was := range before {
			had := e.cohortsOf(startOf(arc), never, never)
			r.Recovered[arc] = had[len(had)-1].Epoch>>32 > was.Epoch>>32
		}
		e.Rescues = append(e.Rescues, r)
	})
}
