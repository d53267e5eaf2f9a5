package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// These rounds aim at single moments and at the edge of the bound. They are best run with -delay, which widens each window.

func (t *trial) between(least, most float64) time.Duration {
	return time.Duration((least + (most-least)*t.rng.Float64()) * 1e9)
}

// bear is a phase within the bound, so that from its 12th second every arc must serve.
func (t *trial) bear(name string, seconds float64) {
	from := now()
	t.phase(name, seconds)
	t.e.Borne = append(t.e.Borne, span{name, from + 12*time.Second, now()})
}

func (t *trial) part(inside []*host) []rule {
	return []rule{drop(inside, t.except(inside)), drop(t.except(inside), inside)}
}

// pauseApp stops an app's process, and gives what resumes it.
func (t *trial) pauseApp(side int) (resume func()) {
	fault("pause")
	app, from := t.apps[side], now()
	app.signal(syscall.SIGSTOP)
	return func() {
		app.signal(syscall.SIGCONT)
		t.e.Paused[side] = append(t.e.Paused[side], [2]time.Duration{from, now() + time.Second})
	}
}

func (t *trial) killApp(side int) {
	fault("kill an app")
	t.apps[side].kill()
	t.startApp(side)
}

// current waits until some peers have a current copy of every arc that they hold.
func (t *trial) current(peers []*peer) {
	took, ok := until(2*time.Minute, func() bool {
		peers = slices.DeleteFunc(peers, func(p *peer) bool {
			s := t.status(p)
			return p.running() == nil || s != nil && !slices.ContainsFunc(s.Arcs, func(a arcStatus) bool { return !a.Current && a.Role != "learner" })
		})
		return len(peers) == 0
	})
	if !t.expect("catches_up", ok, "%v after %v", peers, took) {
		t.roles(peers)
	}
}

// pauses stops coordinators with reads in flight. Some wake cut off, beside an app that slept too and still takes them for the coordinator.
func pauses(t *trial) {
	t.phase("coordinators are paused, again and again", 0)
	for range 14 {
		v := t.voters(1 + t.rng.IntN(t.f()))
		each(v, freeze)
		time.Sleep(t.between(.1, 3))
		each(v, thaw)
		time.Sleep(t.between(0, 1.5))
	}
	for range 5 {
		v := t.voters(t.f())
		each(v, freeze)
		resume := t.pauseApp(sides - 1)
		t.phase(fmt.Sprint("pause ", v, " and an app"), t.between(2, 5).Seconds())
		t.filter(t.part(append(hostsOf(v), t.appHost[sides-1]))...)
		each(v, thaw)
		resume()
		t.hold("they wake cut off", 4, v, sides-1)
		t.filter()
		time.Sleep(2 * time.Second)
	}
	for range 4 { // the role moves while a paused coordinator's messages are still to come
		first := t.voters(1)
		each(first, freeze)
		time.Sleep(t.between(1, 2.5))
		rest := t.voters(t.f() + 1)
		each(rest, freeze)
		each(first, thaw)
		t.phase(fmt.Sprint(first, " wakes as ", rest, " are paused"), t.between(.5, 3).Seconds())
		each(rest, thaw)
		time.Sleep(time.Second)
	}
	v := t.voters(t.f())
	each(v, freeze)
	t.bear(fmt.Sprint("pause f for longer than their grace ", v), 42)
	each(v, thaw)
}

// oneWay cuts links in one direction only.
func oneWay(t *trial) {
	for _, deaf := range []bool{true, false} {
		way := func(inside []*host) rule { return t.part(inside)[map[bool]int{true: 1}[deaf]] }
		word := map[bool]string{true: "deaf", false: "mute"}[deaf]
		v := t.voters(t.f())
		t.filter(way(hostsOf(v)))
		t.bear(fmt.Sprint("f are ", word, " ", v), 24)
		t.filter()
		time.Sleep(5 * time.Second)
		v = t.voters(t.cohort / 2)
		t.filter(way(append(hostsOf(v), t.appHost[sides-1])))
		t.hold(fmt.Sprint("a minority and an app are ", word, " ", v), 12, v, sides-1)
		t.filter()
		time.Sleep(5 * time.Second)
	}
	one := hostsOf(t.voters(1))
	t.filter(drop(one, t.appHost[:]))
	t.bear("a coordinator hears the apps, and they do not hear it", 24)
	v := t.voters(t.f() + 2)
	t.filter(drop(hostsOf(v[1:]), hostsOf(v[:1])))
	t.bear(fmt.Sprint("a coordinator does not hear f+1 voters ", v), 24)
	t.phase("a fifth of the links are cut one way, afresh every few seconds", 0)
	for range 8 {
		var rules []rule
		for _, from := range t.machines {
			if to := slices.DeleteFunc(slices.Clone(t.machines), func(*host) bool { return t.rng.IntN(5) > 0 }); len(to) > 0 {
				rules = append(rules, drop([]*host{from}, to))
			}
		}
		t.filter(rules...)
		time.Sleep(t.between(1, 5))
	}
	t.filter()
}

// narrow drops large datagrams, as a tunnel does: first on the lines of f voters, and then on all.
func narrow(t *trial) {
	v := t.voters(t.f())
	rules := t.part(hostsOf(v))
	for i := range rules {
		rules[i].protocol, rules[i].longer = "udp", 1100
	}
	t.filter(rules...)
	t.bear(fmt.Sprint("no UDP packet of over 1,100 bytes reaches or leaves ", v), 40)
	t.filter(rule{protocol: "udp", longer: 1100})
	t.bear("nor any other host", 60)
	t.filter()
}

// packets makes the network unkind to one protocol, and then to all.
func packets(t *trial) {
	for _, c := range []struct {
		name string
		rule
	}{{"no UDP", rule{protocol: "udp"}}, {"no TCP", rule{protocol: "tcp"}}} {
		t.filter(c.rule)
		t.bear(c.name, 30)
		t.filter()
		t.phase("healed", 5)
	}
	t.filter(rule{percent: 25})
	t.phase("25% loss", 15)
	t.filter()
	if t.wire != nil {
		fault("network")
		t.wire.weather.Store(&weather{delay: t.wan.delay, jitter: 150 * time.Millisecond, loss: 2, repeats: 30})
		t.phase("packets are reordered by 150 ms, and 30% come again up to 3 s late", 8)
		v := t.voters(t.f())
		each(v, func(p *peer) { p.kill(); t.start(p) })
		t.phase(fmt.Sprint("restart ", v, " meanwhile"), 12)
		t.wire.weather.Store(&t.wan)
	}
}

// rollbacks has f whole homes go back in time, which their peers cannot notice, while others crash and miss writes.
func rollbacks(t *trial) {
	if t.forgetful == nil {
		t.forgetful = t.voters(t.f())
	}
	forget := slices.DeleteFunc(slices.Clone(t.forgetful), func(p *peer) bool { return p.running() == nil })
	for i := range 6 {
		var miss []*peer
		for _, p := range t.voters(t.cohort - t.f()) {
			if !slices.Contains(forget, p) && len(miss) < t.f() {
				miss = append(miss, p)
			}
		}
		all := t.live()
		rest := slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return slices.Contains(forget, p) || slices.Contains(miss, p) })
		each(forget, copyMachine)
		if i%2 == 0 {
			each(miss, (*peer).kill)
		} else {
			t.filter(t.part(hostsOf(miss))...) // they stay up, and know nothing of what follows
		}
		t.phase(fmt.Sprint("copied the homes of ", forget, "; ", miss, " miss what follows"), []float64{4, 4, 4, 4, 4, 50}[i])
		each(append(rest, forget...), (*peer).kill)
		each(forget, rollBack)
		t.filter()
		// One voter that remembers completes the smallest super-majority.
		t.rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		for _, wave := range [][]*peer{append(slices.Clone(forget), miss...), rest[:1], rest[1:]} {
			each(slices.DeleteFunc(slices.Clone(wave), func(p *peer) bool { return p.running() != nil }), t.restart)
			t.hold(fmt.Sprint("start ", wave), 4, nil)
		}
		time.Sleep(3 * time.Second)
	}
}

// ghosts moves an arc's voters to an island, f at a time, each lot once it has been replaced. The first never see their epoch end,
// and the second forget it. An app that slept through it all then wakes among them, and must get no answer from the old cohort.
func ghosts(t *trial) {
	var old []*peer
	for _, c := range t.arcs() {
		if voters := t.named(c.Voters); old == nil || !slices.ContainsFunc(t.forgetful, func(p *peer) bool { return !slices.Contains(voters, p) }) {
			old = voters
		}
	}
	if t.forgetful == nil {
		t.forgetful = old[:t.f()]
	}
	others := slices.DeleteFunc(slices.Clone(old), func(p *peer) bool { return slices.Contains(t.forgetful, p) })
	each(t.forgetful, copyMachine)
	resume := t.pauseApp(sides - 1)
	var island []*peer
	for _, lot := range [][]*peer{others[:t.f()], t.forgetful, others[t.f() : 2*t.f()]} {
		each(lot, freeze)
		island = append(island, lot...)
		t.phase(fmt.Sprint("pause ", lot, " until they are replaced"), 0)
		took, ok := until(90*time.Second, func() bool {
			for _, c := range t.arcs() {
				if slices.ContainsFunc(lot, func(p *peer) bool { return slices.Contains(c.Voters, p.id) }) {
					return false
				}
			}
			return true
		})
		t.expect("absent_voters_are_replaced", ok, "%v after %v", lot, took)
		time.Sleep(3 * time.Second)
	}
	t.filter(t.part(append(hostsOf(island), t.appHost[sides-1]))...)
	each(t.forgetful, func(p *peer) { p.kill(); rollBack(p); t.start(p) })
	each(island, thaw)
	resume()
	t.hold(fmt.Sprint("they wake on an island with the app, and ", t.forgetful, " have their old homes"), 25, island, sides-1)
	last := others[t.f() : 2*t.f()]
	each(last, (*peer).kill)
	each(last, t.restart)
	if t.remember { // the next run finds the old cohort on its disk
		t.killApp(sides - 1)
	}
	t.hold(fmt.Sprint("restart ", last), 12, island, sides-1)
	t.filter()
}

// spring runs cause, and pauses the first peer that logs some words, or all peers, within a millisecond or so. It gives that first peer, if there was one.
func (t *trial) spring(words string, limit time.Duration, all bool, cause func()) *peer {
	struck := make(chan *peer, 1)
	set := &trap{words, func(p *peer) {
		freeze(p)
		if all {
			// The cause may be waiting for a newcomer's first status. The blow still reaches that peer.
			each(slices.DeleteFunc(t.live(), t.unidentified), freeze)
		}
		struck <- p
	}}
	t.trap.Store(set)
	cause()
	select {
	case first := <-struck:
		return first
	case <-time.After(limit):
		if t.trap.CompareAndSwap(set, nil) {
			say("nobody logged %q", words)
			return nil
		}
		return <-struck
	}
}

// ambush strikes as spring pauses, so that the first peer is alone in what it knows.
func (t *trial) ambush(words string, limit time.Duration, blow int, cause func()) bool {
	first := t.spring(words, limit, blow%6 >= 3, cause)
	if first == nil {
		return false
	}
	all := t.live()
	for _, p := range t.peerList() {
		if p.mu.Lock(); p.frozen && p.proc != nil {
			all = append(all, p)
		}
		p.mu.Unlock()
	}
	rest := slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return p == first })
	t.rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	wiped := append([]*peer{first}, rest[:t.f()-1]...)
	at := fmt.Sprintf("at %q: ", words)
	switch blow % 6 {
	case 0:
		first.kill()
		t.phase(fmt.Sprint(at, "kill ", first), 5)
		t.start(first)
	case 1:
		each(wiped, func(p *peer) { p.kill(); p.wipe(); t.start(p) })
		t.phase(fmt.Sprint(at, "wipe ", wiped), 6)
	case 2:
		t.phase(fmt.Sprint(at, "pause ", first), 8)
		thaw(first)
	case 3:
		each(all, (*peer).kill)
		each(rest, t.restart)
		t.phase(fmt.Sprint(at, "kill all, and restart all but ", first), 8)
		t.start(first)
	case 4:
		each(all, (*peer).kill)
		each(wiped, (*peer).wipe)
		each(all, t.restart)
		t.phase(fmt.Sprint(at, "kill all, and wipe ", wiped), 8)
	case 5:
		half := append([]*peer{first}, rest[:len(rest)/2]...)
		t.filter(t.part(hostsOf(half))...)
		each(all, thaw)
		t.phase(fmt.Sprint(at, "cut in half ", half), 6)
		t.filter()
	}
	time.Sleep(3 * time.Second)
	t.current(t.live())
	return true
}

// splits grows the ring, with a blow as each wave's first split commits.
func splits(t *trial) {
	before, blow := len(t.arcs()), t.rng.IntN(6)
	for wave := range 3 {
		if blow++; t.powerCuts {
			blow = 3 + wave%2 // those that kill every peer
		}
		t.phase("four join", 0)
		t.ambush("arcs_after=2", 25*time.Second, blow, func() {
			for range 4 {
				if len(t.addresses()) > 0 {
					t.join()
				}
			}
		})
	}
	t.expect("arcs_split", len(t.arcs()) > before, "%d arcs became %d", before, len(t.arcs()))
}

// retire runs `leave`, and wipes the disk once that says that it may. A peer that is not let go runs on.
func (t *trial) retire(p *peer, was *proc) {
	out, status := t.command(p.host, 4*time.Minute, "leave", "--home", p.home)
	if t.expect("leave_finishes", status == 0, "%v: status %d: …%s", p, status, out[max(0, len(out)-400):]) {
		was.kill()
		p.wipe()
	}
}

// handoffs has one voter leave after another, with a blow as an epoch ends or a copy does. A leaver that is let go wipes its disk.
func handoffs(t *trial) {
	var leavers sync.WaitGroup
	for blow := range 9 {
		if len(t.live()) < t.cohort+t.standbys+1 {
			t.join()
		}
		v := slices.DeleteFunc(t.voters(4), func(p *peer) bool { return p.n < 2 || slices.Contains(t.forgetful, p) })
		if len(v) == 0 {
			continue
		}
		t.phase(fmt.Sprint(v[0], " leaves"), 0)
		t.ambush([]string{"epoch ended", "epoch ended", "msg=copied"}[blow%3], 20*time.Second, blow+blow/3, func() {
			p := v[0]
			was := p.beginLeaving()
			leavers.Go(func() { t.retire(p, was) })
		})
	}
	leavers.Wait()
}

// deadApps kills, pauses and cuts off apps in the middle of their transactions, and coordinators while they finish those.
func deadApps(t *trial) {
	t.phase("apps die, and coordinators too", 0)
	for i := range 60 {
		side := t.rng.IntN(sides)
		switch t.rng.IntN(5) {
		case 0:
			resume := t.pauseApp(side)
			time.Sleep(t.between(1, 3))
			resume()
		case 1:
			t.filter(t.part(t.appHost[side : side+1])[t.rng.IntN(2)])
			time.Sleep(t.between(1, 3))
			t.filter()
		default:
			t.killApp(side)
			time.Sleep(t.between(.3, 1.7))
		}
		if i%4 == 0 {
			v := t.voters(1)
			each(v, func(p *peer) { p.kill(); t.start(p) })
		}
	}
}

// doubles runs f homes twice, at the same addresses, and shows each other host one copy or the other. Together the two are a lying voter,
// which proposes and signs two histories.
func doubles(t *trial) {
	t.forgetful = t.voters(t.f())
	originals, copies := hostsOf(t.forgetful), []*host{}
	for _, h := range originals {
		copies = append(copies, t.hostAt(h.ip))
	}
	honest := t.except(slices.Concat(originals, copies))
	running := make([]*proc, len(copies))
	stop := func() {
		for _, p := range running {
			if p != nil {
				t.expect("no_crashes", !p.exited(), "a double: %v", p.cmd.ProcessState)
				p.kill()
			}
		}
	}
	t.phase(fmt.Sprint(t.forgetful, " run twice"), 0)
	for i := range 60 {
		t.rng.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
		n := 1 + t.rng.IntN(len(honest)-1)
		a, b := slices.Clone(honest[:n]), slices.Clone(honest[n:])
		rules := []rule{drop(slices.Concat(b, copies), originals), drop(originals, slices.Concat(b, copies)), drop(slices.Concat(a, originals), copies), drop(copies, slices.Concat(a, originals, []*host{hub}))}
		if t.rng.IntN(2) == 0 {
			rules = append(rules, drop(a, b), drop(b, a))
		}
		t.filter(rules...)
		if i%4 == 0 {
			stop()
			for n, p := range t.forgetful {
				copyHome(p)
				running[n] = spawn(p.home+".double.log", copies[n].wrap(t.bin, "peer", "--home", p.home+".old")...)
			}
		}
		time.Sleep(t.between(.5, 6))
	}
	stop()
	t.filter()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.alarms = slices.DeleteFunc(t.alarms, func(line string) bool { // its double can have a rival block certified in its own term
		return strings.Contains(line, "no voter may sign") && slices.ContainsFunc(t.forgetful, func(p *peer) bool { return strings.HasPrefix(line, fmt.Sprint(p, " ")) })
	})
}

// readdress gives a host a new address, as a new lease or another network would.
func (t *trial) readdress(h *host, forApp bool) {
	fault("address")
	old := h.ip
	h.ip = t.newAddress(forApp)
	sh(h.wrap("sh", "-c", "ip addr del "+old+"/24 dev eth0 && ip addr add "+h.ip+"/24 dev eth0")...)
	if t.wire != nil {
		t.wire.ports[lastByte(h.ip)].Store(t.wire.ports[lastByte(old)].Swap(nil))
	}
}

// moves changes addresses: of running apps and phones, then of public peers one by one, and then of all at once. One founder stays put, for new clients.
func moves(t *trial) {
	move := func(p *peer) {
		t.readdress(p.host, false)
		if p.addr != "" {
			p.addr = fmt.Sprint(p.ip, ":", 13000+p.n)
			t.start(p, "--advertise", p.addr)
		} else if p.running() == nil {
			t.start(p)
		}
	}
	public := slices.DeleteFunc(t.live(), func(p *peer) bool { return p.addr == "" || p.n == 0 })
	for range 2 {
		for _, p := range t.live() {
			if p.addr == "" {
				move(p)
			}
		}
		for _, h := range t.appHost {
			t.readdress(h, true)
		}
		t.bear("apps and phones roam", 24)
	}
	t.phase("public peers move, one by one", 0)
	for _, p := range public {
		p.kill()
		move(p)
		time.Sleep(4 * time.Second)
	}
	t.bear("they have moved", 45)
	each(public, (*peer).kill)
	for _, p := range public {
		move(p)
	}
	t.phase("all but one move at once", 0)
}

// chaos overlaps every kind of fault for five minutes. Only the f forgetful peers lose data.
func chaos(t *trial) { t.mix(20) }

// eons is chaos in which peers also join and leave, and minutes pass at once, so that short faults become long ones.
func eons(t *trial) { t.mix(28) }

// mix draws its faults from the first so many kinds.
func (t *trial) mix(kinds int) {
	if t.forgetful == nil {
		t.forgetful = t.some(t.f())
	}
	each(t.forgetful, copyHome)
	var busy sync.Map
	var wg sync.WaitGroup
	t.phase("chaos", 0)
	for end := now() + 5*time.Minute; now() < end; time.Sleep(t.between(.2, 3)) {
		live := t.live()
		if len(live) == 0 {
			continue
		}
		p, n, lasts := live[t.rng.IntN(len(live))], t.rng.IntN(kinds), t.between(.2, []float64{3, 3, 8, 60}[t.rng.IntN(4)])
		switch {
		case n < 3:
			t.rng.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
			off := live[:1+t.rng.IntN(1+len(live)/3)]
			say("  cut off %v", off)
			t.filter(t.part(hostsOf(off))[t.rng.IntN(2):]...)
			continue
		case n < 8:
			say("  heal")
			t.filter()
			continue
		case n < 10:
			t.killApp(t.rng.IntN(sides))
			continue
		case n >= 24:
			d := t.between(20, []float64{200, 900}[n%2]).Round(time.Second)
			say("  %v pass", d)
			t.skip(d)
			continue
		case n >= 22:
			if len(t.addresses()) > 0 && len(live) < t.peers+5 {
				say("  %v joins", t.join())
			}
			continue
		case n >= 20 && (p.n < 2 || slices.Contains(t.forgetful, p) || len(live) <= t.peers):
			continue
		case n < 13:
			p = t.forgetful[t.rng.IntN(len(t.forgetful))]
		}
		if _, taken := busy.LoadOrStore(p, true); taken {
			continue
		}
		wg.Go(func() {
			defer busy.Delete(p)
			switch {
			case n >= 20:
				say("  %v leaves", p)
				t.retire(p, p.beginLeaving())
			case n == 10:
				say("  copy the home of %v", p)
				copyHome(p)
			case n < 13:
				say("  %v loses its %s", p, []string{"newest state", "data"}[n-11])
				p.kill()
				[]func(*peer){rollBack, (*peer).wipe}[n-11](p)
				t.start(p)
			case n < 17:
				say("  kill %v for %v", p, lasts.Round(time.Second))
				p.kill()
				time.Sleep(lasts)
				t.start(p)
			default:
				say("  pause %v for %v", p, lasts.Round(time.Second))
				freeze(p)
				time.Sleep(lasts)
				thaw(p)
			}
		})
	}
	t.filter()
	wg.Wait()
}
