package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort"
)

const (
	sides   = 4  // app processes, each on a host of its own
	hubSide = -1 // the harness's own clients, which are never cut off

	leastQuiet = 75 * time.Second
)

// trial is a ring under recorded load.
type trial struct {
	*ring
	rng     *rand.Rand
	rate    float64
	quiet   time.Duration
	fronts  bool
	tangle  int
	hot     int
	firsts  int
	zero    time.Duration
	apps    [sides]*proc
	appHost [sides]*host
	appLog  [sides]string
	logs    []string
	small   map[*peer]bool // given a budget that may keep them out of cohorts
	phases  []phase
	// forgetful are the only peers whose whole homes go back in time, so that no cohort has more than f such voters.
	forgetful []*peer
	// firstRules are those that the ring ran before an upgrade.
	firstRules uint64
	// oldLogs counts the first logs, whose apps ran the earlier release.
	oldLogs  int
	remember bool

	watch  sync.Mutex
	e      evidence
	seen   map[string]bool
	sample map[*peer]*status
	// upToDate is when each peer last said that it was current in an arc's epoch.
	upToDate map[string]time.Duration
	taken    time.Duration
	// revoked are the peers that were written off. They may run on, but are owed no seat.
	revoked []*peer
}

type phase struct {
	name string
	from time.Duration
}

// plan is a trial's ring, load and faults.
type plan struct {
	shape
	name, rounds string
	beside       string // workloads that run beside the workers
	rate         float64
	fronts       bool // the workers also use gateways, watch and list
	tangle       int  // percent of the requests that go to a few twins, tallies and guarded appends
	hot          int  // percent of the requests that go to one busy counter and one busy record
	firsts       int  // percent of the requests that are a new client's first
	remember     bool // each side's apps keep cohorts on disk for the next
	seed         uint64
	quiet        time.Duration // how long each round is watched after its last fault
}

func init() {
	small := func(peers, arcPeers int) shape {
		return shape{peers: peers, cohort: 7, standbys: 2, arcPeers: arcPeers, hosts: true}
	}
	onDisks := small(8, 16)
	onDisks.diskMB = 400
	far := func(s shape, phones int) shape {
		s.wan, s.phones = weather{delay: 10 * time.Millisecond, jitter: 6 * time.Millisecond, loss: 1, repeats: .2}, phones
		return s
	}
	usual := shape{peers: 80, cohort: 19, standbys: 13, arcPeers: 64, hosts: true}
	homes := far(usual, 4)
	homes.mbit = 10
	narrowArcs := shape{peers: 32, cohort: 19, standbys: 7, arcPeers: 16, hosts: true}
	old := func(s shape) shape {
		s.old = true
		return s
	}
	noStandbys := func(peers, cohort, arcPeers int) shape {
		return shape{peers: peers, cohort: cohort, arcPeers: arcPeers, hosts: true}
	}
	unplugged := far(small(7, 3), 2)
	unplugged.diskMB, unplugged.powerCuts = 400, true
	for _, p := range []plan{
		{name: "upgrade", shape: old(far(small(12, 6), 3)), rounds: "upgrade,crashes", rate: 40, tangle: 40},
		{name: "atonce", shape: old(far(small(12, 6), 3)), rounds: "atonce", rate: 30, tangle: 40},
		{name: "midway", shape: old(far(small(12, 6), 3)), rounds: "midway", rate: 30, tangle: 40},
		{name: "laggards", shape: old(far(small(12, 6), 3)), rounds: "laggards", rate: 40, tangle: 40},
		{name: "stop", shape: old(far(small(12, 6), 3)), rounds: "stop,crashes", rate: 40, tangle: 40},
		{name: "slowcopies", shape: far(noStandbys(7, 7, 64), 0), rounds: "slowcopies", rate: 15},
		{name: "latecopy", shape: far(noStandbys(7, 7, 64), 0), rounds: "latecopy", rate: 15},
		{name: "unattended", shape: far(small(10, 4), 2), rounds: "unattended", rate: 15, tangle: 30},
		{name: "restores", shape: far(small(9, 64), 0), rounds: "restores", rate: 30},
		{name: "copiedhomes", shape: far(small(9, 64), 0), rounds: "copiedhomes", rate: 30},
		{name: "withdrawals", shape: far(small(9, 4), 0), rounds: "withdrawals", rate: 20, tangle: 30},
		{name: "fullresends", shape: far(noStandbys(7, 7, 64), 0), rounds: "fullresends", rate: 15},
		{name: "datedids", shape: far(noStandbys(7, 7, 64), 0), rounds: "datedids", rate: 15},
		{name: "writeoff", shape: noStandbys(7, 7, 64), rounds: "cutsupermajority,loss", rate: 20},
		{name: "longcut", shape: far(noStandbys(9, 7, 64), 0), rounds: "longcut", rate: 15},
		{name: "oversleep", shape: far(noStandbys(7, 7, 10), 0), rounds: "oversleep", rate: 15, tangle: 30},
		{name: "oldcheckpoint", shape: far(noStandbys(6, 4, 64), 0), rounds: "oldcheckpoint", rate: 15},
		{name: "silent", shape: noStandbys(4, 4, 8), rounds: "silent", rate: 15},
		{name: "bursts", shape: far(small(9, 4), 0), rounds: "bursts", rate: 30, tangle: 40},
		{name: "powercuts", shape: unplugged, rounds: "splits", rate: 30, tangle: 40},
		{name: "udp", shape: far(small(14, 6), 3), rounds: "crashes,disks,cuts,members", rate: 40, tangle: 30},
		{name: "pauses", shape: far(small(10, 4), 0), rounds: "pauses,deadapps", rate: 60, tangle: 70},
		{name: "oneway", shape: far(small(12, 6), 3), rounds: "oneway,packets", rate: 40, tangle: 30, beside: "big"},
		{name: "rollbacks", shape: far(small(14, 8), 0), rounds: "rollbacks,ghosts", rate: 40, tangle: 30},
		{name: "handoffs", shape: far(small(7, 3), 2), rounds: "splits,handoffs", rate: 30, tangle: 40},
		{name: "clocks", shape: far(small(10, 4), 0), rounds: "clocks", rate: 30, tangle: 40},
		{name: "doubles", shape: far(small(9, 4), 0), rounds: "doubles", rate: 40, tangle: 40},
		{name: "moves", shape: far(small(12, 6), 3), rounds: "moves", rate: 30, tangle: 30},
		{name: "ages", shape: far(small(10, 4), 2), rounds: "ages,naps", rate: 25, tangle: 30},
		{name: "narrow", shape: far(small(9, 8), 0), rounds: "narrow", rate: 30},
		{name: "eons", shape: far(small(9, 4), 2), rounds: "eons", rate: 20, tangle: 30},
		{name: "chaos", shape: far(small(12, 6), 3), rounds: "chaos", rate: 40, tangle: 40},
		{name: "default", shape: far(usual, 4), rounds: "crashes,rollbacks,pauses,oneway,members", rate: 20, tangle: 30, firsts: 10, remember: true},
		{name: "crowds", shape: homes, rounds: "crashes,disks,cuts,pauses,stalls", rate: 120, tangle: 30, hot: 85, firsts: 3, remember: true},
		{name: "narrowarcs", shape: far(narrowArcs, 4), rounds: "crashes,rollbacks,pauses,oneway,members", rate: 20, tangle: 30},
		{name: "promises", shape: small(14, 6), rounds: "crashes,disks,cuts,members", rate: 160},
		{name: "fronts", shape: small(14, 6), rounds: "crashes,cuts,members", rate: 100, fronts: true},
		{name: "backup", shape: small(12, 6), rounds: "crashes,members", rate: 30, beside: "exports,big,long"},
		{name: "growth", shape: small(7, 4), rounds: "grow,shrink", rate: 30, fronts: true, beside: "exports,long"},
		{name: "thrash", shape: small(14, 3), rounds: "thrash", rate: 20},
		{name: "fulldisk", shape: onDisks, rounds: "fill,readonly", rate: 30, fronts: true},
		{name: "stewards", shape: small(14, 6), rounds: "checkpoints,revocations", rate: 40, fronts: true},
		{name: "recovery", shape: small(14, 6), rounds: "recover,midhandoff,loss", rate: 30, fronts: true},
		{name: "expiry", shape: far(small(7, 3), 2), rounds: "crashes,splits", rate: 15, beside: "ttls,scans"},
		{name: "ttlclocks", shape: far(small(8, 4), 0), rounds: "skew", rate: 15, beside: "ttls"},
		{name: "collections", shape: far(small(7, 3), 2), rounds: "crashes,splits", rate: 15, beside: "payments,capped"},
		{name: "blackouts", shape: unplugged, rounds: "blackouts", rate: 30, tangle: 30, beside: "ttls,payments,scans"},
		{name: "bridges", shape: far(small(10, 4), 0), rounds: "turnover", rate: 20, tangle: 40, beside: "visitors", remember: true},
		{name: "bridgeclocks", shape: far(small(10, 4), 0), rounds: "turnover", rate: 20, tangle: 40, remember: true},
		{name: "remembered", shape: far(small(14, 8), 0), rounds: "ghosts", rate: 20, tangle: 30, beside: "visitors", remember: true},
		{name: "trips", shape: far(noStandbys(16, 4, 4), 0), rounds: "trips", rate: 15},
		{name: "nostandby", shape: far(noStandbys(7, 7, 64), 0), rounds: "nostandby", rate: 15},
		{name: "polls", shape: far(small(9, 64), 0), rounds: "polls", rate: 15},
		{name: "relays", shape: far(small(10, 64), 10), rounds: "relays", rate: 20, beside: "visitors"},
		{name: "helpers", shape: far(noStandbys(13, 13, 64), 0), rounds: "helpers", rate: 20},
		{name: "watches", shape: far(small(7, 3), 2), rounds: "splits,pauses", rate: 20, fronts: true},
		{name: "quotas", shape: small(8, 4), rounds: "quotas", rate: 15},
		{name: "health", shape: small(16, 4), rounds: "health", rate: 15},
		{name: "recoverall", shape: small(16, 4), rounds: "recoverall", rate: 15, beside: "payments,ttls,visitors"},
		{name: "groups", shape: far(small(7, 3), 2), rounds: "crashes,splits,handoffs", rate: 15, beside: "followers,emptying"},
		{name: "groupfronts", shape: far(small(7, 3), 2), rounds: "crashes,splits", rate: 15, beside: "frontfollowers,frontemptying"},
		{name: "scripts", shape: far(small(7, 3), 2), rounds: "crashes,splits", rate: 15, beside: "scripts"},
		{name: "club", shape: unplugged, rounds: "crashes,splits", rate: 15, beside: "club"},
		{name: "clubfronts", shape: far(small(7, 3), 2), rounds: "crashes,splits", rate: 15, beside: "frontclub"},
		{name: "recovergroups", shape: small(9, 64), rounds: "recover", rate: 15, beside: "followers,emptying,club"},
		{name: "rot", shape: far(noStandbys(7, 7, 64), 0), rounds: "rot", rate: 15, beside: "big"},
		{name: "erasure", shape: far(noStandbys(4, 4, 64), 0), rounds: "erasure", rate: 15, beside: "big"},
		{name: "locals", shape: far(small(7, 3), 2), rounds: "crashes,cuts,splits", rate: 15, beside: "locals"},
		{name: "outlines", shape: far(small(7, 3), 2), rounds: "outlines,splits", rate: 15, tangle: 30},
		{name: "npm", shape: far(small(9, 4), 2), rounds: "crashes", rate: 15, beside: "npm"},
		{name: "floods", shape: far(noStandbys(7, 7, 64), 0), rounds: "floods", rate: 15},
		{name: "uplinks", shape: far(noStandbys(7, 7, 64), 0), rounds: "uplinks", rate: 15},
		{name: "newuplinks", shape: far(noStandbys(7, 7, 64), 0), rounds: "newuplinks", rate: 15},
		{name: "busyhosts", shape: far(noStandbys(7, 7, 64), 0), rounds: "busyhosts", rate: 15},
		{name: "lockless", shape: far(noStandbys(16, 4, 4), 0), rounds: "lockless", rate: 15},
		{name: "dialback", shape: far(noStandbys(7, 7, 64), 0), rounds: "dialback", rate: 15},
		{name: "monthly", shape: far(small(9, 64), 0), rounds: "monthly", rate: 30},
		{name: "rights", shape: far(small(7, 3), 2), rounds: "splits", rate: 15, beside: "trespasses"},
	} {
		scenarios[p.name] = func(flags *flag.FlagSet) func() bool {
			flags.IntVar(&p.peers, "peers", p.peers, "")
			flags.IntVar(&p.cohort, "cohort", p.cohort, "")
			flags.IntVar(&p.standbys, "standbys", p.standbys, "")
			flags.IntVar(&p.arcPeers, "arc-peers", p.arcPeers, "")
			flags.StringVar(&p.fileSystem, "fs", "", "btrfs or xfs, for disks that are filled and never aborted")
			flags.StringVar(&p.rounds, "rounds", p.rounds, fmt.Sprint("some of ", slices.Sorted(maps.Keys(rounds))))
			flags.StringVar(&p.beside, "beside", p.beside, fmt.Sprint("some of ", slices.Sorted(maps.Keys(workloads))))
			// -fronts checks the gateways too; the gain was not measured. It is off in trials that are about peers, since gateways
			// take cores. Turn it on to try those faults on HTTP and Redis. See journal/promises-check.md.
			flags.BoolVar(&p.fronts, "fronts", p.fronts, "also use HTTP, Redis, watches and listings")
			flags.IntVar(&p.phones, "phones", p.phones, "of every ten peers, how many only dial out")
			flags.IntVar(&p.tangle, "tangle", p.tangle, "percent of the requests that contend for a few keys across arcs")
			flags.IntVar(&p.hot, "hot", p.hot, "percent of the requests that go to two busy keys, from many clients")
			flags.IntVar(&p.firsts, "firsts", p.firsts, "percent of the requests that are a new client's first")
			flags.Float64Var(&p.mbit, "uplink", p.mbit, "each peer's Mbit/s; needs -delay")
			flags.DurationVar(&p.wan.delay, "delay", p.wan.delay, "one way. With 0, peers share a bridge and talk over TCP")
			flags.DurationVar(&p.wan.jitter, "jitter", p.wan.jitter, "needs -delay")
			flags.Float64Var(&p.wan.loss, "loss", p.wan.loss, "percent of the packets; needs -delay")
			flags.Float64Var(&p.rate, "rate", p.rate, "requests a second")
			flags.DurationVar(&p.quiet, "quiet", leastQuiet, "after each round, if that is to be longer")
			flags.String("from", "0.5", "the version on which an upgrade begins, which run.sh builds")
			flags.Uint64Var(&p.seed, "seed", rand.Uint64N(1e6), "chooses faults and requests, not keys' or peers' positions")
			return func() bool { return p.run() }
		}
	}
	scenarios["recheck"] = func(flags *flag.FlagSet) func() bool {
		return func() bool {
			var e evidence
			must(json.Unmarshal(get(os.ReadFile(flags.Arg(0))), &e))
			return judge(&e)
		}
	}
}

func judge(e *evidence) bool {
	v := check(e)
	held, caught := v.print(), doctor(e, v)
	var broken []string
	for _, name := range slices.Sorted(maps.Keys(v)) {
		if v[name].broken != nil {
			broken = append(broken, name)
		}
	}
	injected := 0
	for _, n := range e.Faults {
		injected += n
	}
	fmt.Printf("faults: %v\nTOTAL %d calls, %d faults, %d checks, broken: %v, doctored records caught: %v\n", e.Faults, len(e.Calls), injected, len(v), broken, caught)
	return held && caught
}

func (p plan) run() bool {
	say("seed %d, rounds %v, %v requests a second", p.seed, p.rounds, p.rate)
	t := &trial{ring: newRing(p.name, p.shape), rng: rand.New(rand.NewPCG(p.seed, 0)), rate: p.rate, quiet: max(p.quiet, leastQuiet), fronts: p.fronts, tangle: p.tangle, hot: p.hot, firsts: p.firsts, zero: now(),
		remember: p.remember, small: map[*peer]bool{}, seen: map[string]bool{}, upToDate: map[string]time.Duration{}}
	t.e.Paused, t.e.Positions, t.e.Edits = map[int][][2]time.Duration{}, map[string]uint64{}, map[string][]edit{}
	db := t.open()
	for i := range bankAccounts {
		if t.old {
			sh(t.bin, "add", account(i), fmt.Sprint(opening), "--app", t.app)
			continue
		}
		must(insist(db, account(i), ringcohort.Op{Kind: ringcohort.OpAdd, Key: account(i), Amount: opening}))
	}
	db.Close()
	stop, stopped := make(chan bool), make(chan bool)
	go t.monitor(stop, stopped)
	for side := range sides {
		t.appHost[side] = t.newHost(true)
		t.startApp(side)
	}
	ctx, end := context.WithCancel(context.Background())
	var beside sync.WaitGroup
	for name := range strings.FieldsSeq(strings.ReplaceAll(p.beside, ",", " ")) {
		work := workloads[name](t)
		beside.Go(func() { work(ctx) })
	}
	t.phase("calm", 10)
	for name := range strings.SplitSeq(p.rounds, ",") {
		rounds[name](t)
		t.settle(name)
	}
	t.phase("read-back", 0)
	for _, app := range t.apps {
		app.signal(syscall.SIGTERM)
	}
	end()
	beside.Wait()
	for side, app := range t.apps {
		until(2*time.Minute, func() bool { _, err := os.Stat(t.appLog[side] + ".idle"); return err == nil || app.exited() })
	}
	close(stop)
	<-stopped
	t.readBack()
	t.endApps()
	_, most := t.usage()
	say("largest peer: peak %.0f MB, %d descriptors", most.peak, most.fds)
	udp, tcp := t.betweenPeers()
	say("packets between peers: %d over UDP, %d over TCP", udp, tcp)
	if t.wire != nil {
		say("the harness delivered %d of %d packets over 10 ms late", t.wire.late.Load(), t.wire.carried.Load())
	}
	if t.wire != nil && !p.old {
		t.expect("udp_was_used", udp > tcp, "%d over UDP, and %d over TCP", udp, tcp)
	}
	t.e.Faults, t.e.Cramped = maps.Clone(faults.by), p.diskMB > 0 || len(t.small) > 0
	t.close()
	t.expect("no_alarms_logged", len(t.alarms) == 0, "%v", t.alarms)
	t.e.Calls, t.e.Crashes = t.history(), append(t.e.Crashes, t.crashes...)
	must(os.WriteFile(t.dir+"/evidence.json", get(json.Marshal(t.e)), 0o644))
	t.figures()
	return judge(&t.e)
}

// endApps gives the watches 2 s after the read-back, whose resends may write, and gathers what they and the listings saw.
func (t *trial) endApps() {
	time.Sleep(2 * time.Second)
	for side, app := range t.apps {
		if app.exited() {
			t.e.Crashes = append(t.e.Crashes, "an app: "+app.cmd.ProcessState.String())
		}
		app.kill()
		if name := strings.TrimSuffix(filepath.Base(t.appLog[side]), ".jsonl"); t.fronts {
			t.e.Watchers = append(t.e.Watchers, name+" go", name+" http")
		}
	}
	for _, name := range t.logs {
		log, _ := os.ReadFile(name + ".sights")
		for line := range bytes.Lines(log) {
			var s sight
			if _ = json.Unmarshal(line, &s); s.Event != nil {
				t.e.Events = append(t.e.Events, *s.Event)
			} else if s.Listing != nil {
				t.e.Listings = append(t.e.Listings, *s.Listing)
			}
		}
	}
}

// expect records a case that is judged as it happens, such as a command's exit status.
func (t *trial) expect(promise string, holds bool, format string, args ...any) bool {
	f := fact{promise, holds, fmt.Sprintf(format, args...)}
	if !holds {
		say("BROKEN %s: %.600s", promise, f.What)
	}
	t.watch.Lock()
	defer t.watch.Unlock()
	t.e.Facts = append(t.e.Facts, f)
	return holds
}

func (t *trial) startApp(side int) {
	name := fmt.Sprint("w", len(t.logs))
	t.appLog[side] = t.dir + "/" + name + ".jsonl"
	t.logs = append(t.logs, t.appLog[side])
	if t.old {
		t.oldLogs = len(t.logs)
	}
	t.apps[side] = spawn(t.dir+"/"+name+".log", t.appHost[side].wrap(get(os.Executable())+map[bool]string{true: ".old"}[t.old], "worker", "-app", t.app, "-history", t.logs[len(t.logs)-1],
		"-hot", fmt.Sprint(t.hot), "-firsts", fmt.Sprint(t.firsts),
		"-name", name, "-side", fmt.Sprint(side), "-rate", fmt.Sprint(t.rate/sides), "-zero", t.zero.String(), "-seed", fmt.Sprint(t.rng.Uint64()), fmt.Sprint("-fronts=", t.fronts),
		"-tangle", fmt.Sprint(t.tangle), "-remember", map[bool]string{true: fmt.Sprint(t.dir, "/side", side, ".seen")}[t.remember])...)
}

// phase names what is now going on, and lets it go on for some seconds.
func (t *trial) phase(name string, seconds float64) {
	say("%s", name)
	t.phases = append(t.phases, phase{name, now()})
	time.Sleep(time.Duration(seconds * 1e9))
}

// hold is a phase in which the apps of the given sides reach only the peers that are cut off, and the others only the rest.
func (t *trial) hold(name string, seconds float64, cut []*peer, cutSides ...int) {
	time.Sleep(200 * time.Millisecond)
	h := hold{From: now(), Reach: map[int]map[string]bool{hubSide: {}}}
	up := t.live()
	for _, p := range t.peerList() {
		if p.stillLeaving() { // it votes until it has handed over
			up, h.Leaving = append(up, p), append(h.Leaving, p.id)
		}
	}
	for side := range sides {
		h.Reach[side] = map[string]bool{}
		for _, p := range up {
			h.Reach[hubSide][p.id] = true
			h.Reach[side][p.id] = slices.Contains(cut, p) == slices.Contains(cutSides, side)
		}
	}
	t.phase(name, seconds)
	h.To, h.Gone = now(), map[string]time.Duration{}
	for _, id := range h.Leaving {
		if p := t.byID(id); !p.stillLeaving() {
			h.Gone[id] = p.leaving.ended
		}
	}
	t.e.Holds = append(t.e.Holds, h)
}

// monitor asks every running peer for its status, over and over.
func (t *trial) monitor(stop, stopped chan bool) {
	defer close(stopped)
	log := get(os.Create(t.dir + "/cohorts.txt"))
	for n, tick := 0, time.Tick(1500*time.Millisecond); ; n++ {
		live, taken, sample := t.toSample(n), now(), map[*peer]*status{}
		parallel(8, len(live), func(i int) {
			s := t.status(live[i])
			t.watch.Lock()
			defer t.watch.Unlock()
			if sample[live[i]] = s; s == nil {
				return
			}
			for _, a := range s.Arcs {
				if a.Current {
					t.upToDate[fmt.Sprint(live[i], a.Arc, a.epoch())] = taken
				}
				slices.Sort(a.Voters)
				if name := fmt.Sprint(a.Arc, a.epoch(), a.Voters); !t.seen[name] && len(a.Voters) > 0 {
					t.seen[name], t.e.Cohorts = true, append(t.e.Cohorts, cohort{a.Arc, a.epoch(), a.Voters, now()})
					fmt.Fprintf(log, "%.1f %s generation %d epoch %d %v standbys %v\n", (now() - began).Seconds(), a.Arc, a.Generation, a.Epoch, t.named(a.Voters), t.named(a.Standbys))
				}
			}
		})
		t.watch.Lock()
		t.sample, t.taken = sample, taken
		t.watch.Unlock()
		select {
		case <-stop:
			return
		case <-tick:
		}
	}
}

// toSample spares a large ring's cores: it gives each voter every other time, and each other peer every tenth.
func (t *trial) toSample(n int) []*peer {
	live, voters := t.live(), map[string]bool{}
	t.watch.Lock()
	defer t.watch.Unlock()
	if len(live) <= 40 || n == 0 {
		return live
	}
	for i := range uint64(16) {
		for _, c := range t.e.cohortsOf(i<<60|1, never, never) {
			for _, id := range c.Voters {
				voters[id] = true
			}
		}
	}
	return slices.DeleteFunc(live, func(p *peer) bool {
		return !t.unidentified(p) && (n+p.n)%map[bool]int{true: 2, false: 10}[voters[p.id]] != 0
	})
}

func (t *trial) named(ids []string) (peers []*peer) {
	for _, id := range ids {
		if p := t.byID(id); p != nil {
			peers = append(peers, p)
		}
	}
	slices.SortFunc(peers, func(a, b *peer) int { return a.n - b.n })
	return peers
}

// unsettled says why the latest sample is not settled: each key's voters must be the nearest live peers,
// and each must have been current in the newest epoch within 6 s. One sample is too strict, since a lost packet makes a voter lack a block for a moment.
func (t *trial) unsettled() string {
	for i := range uint64(16) {
		had := t.e.cohortsOf(i<<60|1, 0, never)
		c := had[len(had)-1]
		voters, bits := t.named(c.Voters), strings.TrimSuffix(c.Arc, "*")
		centre := get(strconv.ParseUint((bits + "1" + strings.Repeat("0", 63))[:64], 2, 64))
		nearest := slices.DeleteFunc(t.live(), func(p *peer) bool {
			return slices.Contains(t.revoked, p) || t.small[p] && !slices.Contains(voters, p)
		})
		distance := func(p *peer) uint64 { return min(p.position-centre, centre-p.position) }
		slices.SortFunc(nearest, func(a, b *peer) int { return cmp.Compare(distance(a), distance(b)) })
		nearest = t.seat(nearest)
		if slices.SortFunc(nearest, func(a, b *peer) int { return a.n - b.n }); len(nearest) == t.cohort && !slices.Equal(nearest, voters) {
			return fmt.Sprintf("arc %s has voters %v, and the nearest are %v", c.Arc, voters, nearest)
		}
		for _, p := range voters {
			if t.sample[p] != nil && t.taken-t.lastCurrent(p, had) > 6*time.Second {
				return fmt.Sprintf("voter %v is not current in epoch %d of arc %s", p, c.Epoch, c.Arc)
			}
		}
	}
	return ""
}

// lastCurrent is when a peer was last current in the newest of some cohorts. After a handoff that kept the arc and its voters,
// the epoch before counts too, but only up to that handoff.
func (t *trial) lastCurrent(p *peer, had []cohort) time.Duration {
	n := len(had) - 1
	last := t.upToDate[fmt.Sprint(p, had[n].Arc, had[n].Epoch)]
	if n > 0 && had[n-1].Arc == had[n].Arc && slices.Equal(had[n-1].Voters, had[n].Voters) {
		last = max(last, min(t.lastCurrent(p, had[:n]), had[n].Seen))
	}
	return last
}

// seat picks the voters from peers in order of distance: the nearest, with at least f+1 that accept connections.
func (t *trial) seat(peers []*peer) (voters []*peer) {
	for _, p := range peers {
		if p.addr != "" && len(voters) <= t.f() {
			voters = append(voters, p)
		}
	}
	for _, p := range peers {
		if len(voters) < t.cohort && !slices.Contains(voters, p) {
			voters = append(voters, p)
		}
	}
	return voters
}

// settle watches for t.quiet after the last fault, and for up to 3 minutes while the ring is not settled.
func (t *trial) settle(round string) {
	s := settle{Round: round, From: now(), Last: now()}
	t.phase("quiet after "+round, 0)
	for ; now()-s.From < t.quiet || now()-s.Last < 10*time.Second && now()-s.From < 3*time.Minute; time.Sleep(500 * time.Millisecond) {
		t.watch.Lock()
		if why := t.unsettled(); why != "" && t.taken > s.From {
			s.Last, s.Why = t.taken, why
		}
		t.watch.Unlock()
	}
	if s.To = now(); s.Last-s.From > time.Minute {
		for _, p := range t.peerList() {
			if out, err := t.cli(p, 3*time.Second, "status", "--json"); err == nil {
				must(os.WriteFile(p.home+".unsettled.json", out, 0o644))
			}
		}
	}
	t.watch.Lock()
	defer t.watch.Unlock()
	t.e.Settles, t.e.Borne = append(t.e.Settles, s), append(t.e.Borne, span{"the quiet after " + round, s.From + 45*time.Second, s.To})
	most := 0
	for i := range uint64(16) {
		most = max(most, t.e.changes(i<<60|1, s))
	}
	say("SETTLE %s: last unsettled at %.0f s (%s); at most %d changes", round, (s.Last - s.From).Seconds(), s.Why, most)
}

func (t *trial) history() []call {
	latest := map[string]call{}
	for i, name := range t.logs {
		file := get(os.Open(name))
		lines := bufio.NewScanner(file)
		for lines.Buffer(nil, 1<<24); lines.Scan(); {
			var c call
			if json.Unmarshal(lines.Bytes(), &c) == nil { // a killed app may leave half a line
				c.Outdated = i < t.oldLogs
				latest[fmt.Sprint(c.ID, " ", c.Try)] = c
			}
		}
		file.Close()
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b call) int { return cmp.Compare(a.Start, b.Start) })
}

// readBack, with a new client, resends the adds of unknown outcome and a tenth of the answered writes, and then reads every key.
func (t *trial) readBack() {
	calls := t.history()
	t.logs = append(t.logs, t.dir+"/final.jsonl")
	rec, db := newRecorder(t.app, t.logs[len(t.logs)-1], hubSide), t.open()
	defer db.Close()
	deadline := now() + 150*time.Second
	insist := func(todo []call) {
		parallel(32, len(todo), func(i int) {
			c := todo[i]
			for c.Try, c.Final = 1000, true; !answered(rec.do(db, c, timeout).Code) && now() < deadline; c.Try++ {
				time.Sleep(time.Second)
			}
		})
	}
	var resends []call
	keys := map[string]bool{}
	for _, r := range merge(calls, verdicts{}) {
		traceless := r.Kind == "count" || r.Kind == "tally" || r.Kind == "pay" && len(r.Steps) == 2
		if r.writes() && r.Front != "redis" && t.e.age(r.Start) < 58*time.Minute && (r.Code == "unknown" && traceless || answered(r.Code) && t.rng.IntN(10) == 0) {
			resends = append(resends, *r)
		}
		for _, s := range r.Steps {
			keys[s.Key] = true
		}
	}
	insist(resends)
	reads := []call{{ID: "final", Kind: "audit", Steps: audit()}}
	for key := range keys {
		kind, _, _ := strings.Cut(key, "/")
		if strings.HasSuffix(key, "}count") {
			kind = "count"
		} else if kind == "once" || kind == "paid" || key[0] == '{' {
			kind = "reg"
		}
		if kind != "account" {
			reads = append(reads, call{ID: "final " + key, Kind: kind, Steps: []step{{F: "get", Key: key}}})
		}
	}
	deadline = now() + 150*time.Second
	insist(reads)
	var whole bool
	t.e.LastScan, whole = scan(db, 0)
	t.expect("no_stuck_keys", whole, "the last scan did not finish")
	all := slices.Collect(maps.Keys(keys))
	parallel(32, len(all), func(i int) {
		if at, err := db.Locate(context.Background(), all[i]); err == nil {
			t.watch.Lock()
			defer t.watch.Unlock()
			t.e.Positions[all[i]] = get(strconv.ParseUint(at.Position, 16, 64))
		}
	})
	say("resent %d writes, read %d keys, located %d", len(resends), len(reads), len(t.e.Positions))
}

// figures prints how first tries fared in each phase, leaving out those that had to be refused.
func (t *trial) figures() {
	for i, p := range t.phases[:len(t.phases)-1] {
		var w [3]window
		var lastFailure time.Duration
		barred := 0
		for _, c := range t.e.Calls {
			if c.Start < p.from || c.Start >= t.phases[i+1].from || c.Try > 0 || c.Timeout < timeout || c.End == 0 || c.HungUp {
				continue
			}
			class := &w[0]
			if c.Steps[0].Key != c.Steps[len(c.Steps)-1].Key {
				class = &w[2]
			} else if c.writes() {
				class = &w[1]
			}
			if answered(c.Code) {
				class.waits = append(class.waits, c.End-c.Start)
			} else if t.e.minority(&c) > 0 {
				barred++
			} else {
				if class.failed == nil {
					class.failed = map[string]int{}
				}
				class.failed[c.Code]++
				lastFailure = c.Start - p.from
			}
		}
		fmt.Printf("  %-44.44s", p.name)
		for j, name := range []string{"get", "write", "multi"} {
			slices.Sort(w[j].waits)
			fmt.Printf(" | %s %d/%d %.0f/%.0fms", name, len(w[j].waits), len(w[j].waits)+w[j].failures(), w[j].ms(.5), w[j].ms(.99))
		}
		fmt.Printf(" | minority %d, last failure +%.1fs\n", barred, lastFailure.Seconds())
	}
}
