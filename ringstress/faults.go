package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Each round ends with its last fault undone, or its last peer gone for good.
var rounds = map[string]func(t *trial){
	"crashes": crashes, "disks": disks, "cuts": cuts, "members": members,
	"night": night, "starved": starved, "slowdisk": slowDisk,
	"grow": grow, "shrink": shrink, "thrash": thrash, "fill": fill, "readonly": readOnly, "outgrow": outgrow,
	"checkpoints": checkpoints, "revocations": revocations, "recover": recoverArcs, "midhandoff": midHandoff, "loss": acceptLoss,
	"pauses": pauses, "oneway": oneWay, "packets": packets, "narrow": narrow, "ghosts": ghosts, "rollbacks": rollbacks, "handoffs": handoffs, "splits": splits,
	"deadapps": deadApps, "clocks": clocks, "chaos": chaos, "doubles": doubles, "moves": moves, "ages": ages, "eons": eons, "lateclocks": lateClocks, "naps": naps, "upgrade": upgrade,
	"laggards": laggards, "atonce": atOnce, "restores": restores, "longcut": longCut, "oversleep": oversleep,
	"oldcheckpoint": oldCheckpoint, "silent": silentArcs, "bursts": bursts, "unattended": unattended,
	"midway": midway, "stop": stopToUpgrade, "slowcopies": slowCopies, "latecopy": lateCopy,
	"withdrawals": withdrawals, "fullresends": fullResends, "datedids": datedIDs, "copiedhomes": copiedHomes, "cutsupermajority": cutSuperMajority,
	"skew": skew, "blackouts": blackouts, "trips": roundTrips, "turnover": turnover, "nostandby": noStandby, "polls": polls, "relays": relays, "helpers": helpers,
	"quotas": quotas, "health": health, "recoverall": recoverAll, "outlines": outlines, "floods": floods,
	"stalls": stalls, "rot": rot, "erasure": erasure, "uplinks": uplinks, "newuplinks": newUplinks, "busyhosts": busyHosts, "lockless": lockless, "dialback": dialBack, "monthly": monthly,
}

func (t *trial) f() int { return (t.cohort - 1) / 3 }

func (t *trial) some(n int) []*peer {
	live := t.live()
	t.rng.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	return live[:n]
}

// voters gives n voters of one arc, its coordinator first.
func (t *trial) voters(n int) (chosen []*peer) {
	if _, ok := until(time.Minute, func() bool {
		all := t.some(len(t.live()))
		for _, p := range append(slices.DeleteFunc(slices.Clone(all), t.seemsToFollow), all...) {
			if s := t.status(p); s != nil {
				for _, a := range s.Arcs {
					others := slices.DeleteFunc(t.named(a.Voters), func(v *peer) bool { return v == p || v.running() == nil })
					if a.Role == "coordinator" && len(others) >= n-1 {
						t.rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
						chosen = append([]*peer{p}, others[:n-1]...)
						return true
					}
				}
			}
		}
		return false
	}); !ok {
		panic("no arc has a coordinator")
	}
	return chosen
}

// seemsToFollow goes by the last sample, which saves asking every peer of a large ring.
func (t *trial) seemsToFollow(p *peer) bool {
	t.watch.Lock()
	defer t.watch.Unlock()
	return t.sample[p] == nil || !slices.ContainsFunc(t.sample[p].Arcs, func(a arcStatus) bool { return a.Role == "coordinator" })
}

func each(peers []*peer, do func(p *peer)) {
	parallel(len(peers), len(peers), func(i int) { do(peers[i]) })
}

func (t *trial) restart(p *peer) { t.start(p) }
func freeze(p *peer)             { p.freeze(true) }
func thaw(p *peer)               { p.freeze(false) }

func hostsOf(peers []*peer) (hosts []*host) {
	for _, p := range peers {
		hosts = append(hosts, p.host)
	}
	return hosts
}

func (t *trial) except(hosts []*host) []*host {
	return slices.DeleteFunc(slices.Clone(t.machines), func(h *host) bool { return slices.Contains(hosts, h) })
}

// cut parts some peers and the last app from the rest, and then heals.
func (t *trial) cut(peers []*peer, seconds float64) {
	inside := append(hostsOf(peers), t.appHost[sides-1])
	t.filter(drop(inside, t.except(inside)), drop(t.except(inside), inside))
	t.hold(fmt.Sprint("cut ", len(peers), " off: ", peers), seconds, peers, sides-1)
	t.filter()
}

func crashes(t *trial) {
	v := t.voters(1)
	each(v, (*peer).kill)
	t.phase(fmt.Sprint("kill a coordinator ", v), 6)
	each(v, t.restart)
	v = t.voters(t.f())
	each(v, freeze)
	t.phase(fmt.Sprint("freeze f, with a coordinator ", v), 8)
	each(v, thaw)
	t.apps[0].kill()
	t.startApp(0)
	from := now()
	t.apps[1].signal(syscall.SIGSTOP)
	t.phase("kill one app, freeze another", 8)
	t.apps[1].signal(syscall.SIGCONT)
	t.e.Paused[1] = append(t.e.Paused[1], [2]time.Duration{from, now() + time.Second})
	v = t.voters(t.f() + 1)
	each(v, (*peer).kill)
	t.hold(fmt.Sprint("kill f+1 ", v), 12, nil)
	each(v, t.restart)
	t.phase("restart them", 6)
	all, solo := t.live(), t.voters(1)
	each(all, (*peer).kill)
	each(solo, t.restart)
	t.hold(fmt.Sprint("kill all, restart one alone ", solo), 12, nil)
	each(slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return p == solo[0] }), t.restart)
	t.phase("restart all", 8)
	for range 3 {
		each(all, (*peer).kill)
		each(all, t.restart)
		t.phase("kill and restart all", 3+2*t.rng.Float64())
	}
}

// disks stays within the promised bound: f peers at a time lose their state.
func disks(t *trial) {
	caughtUp := func(peers []*peer, name string) {
		t.phase(name, 5)
		took, ok := until(time.Minute, func() bool {
			return !slices.ContainsFunc(peers, func(p *peer) bool {
				s := t.status(p)
				return s == nil || len(s.Arcs) == 0 || slices.ContainsFunc(s.Arcs, func(a arcStatus) bool { return !a.Current })
			})
		})
		say("current again: %v, after %v", ok, took+5*time.Second)
		time.Sleep(3 * time.Second)
	}
	backup := func(p *peer) {
		freeze(p)
		time.Sleep(50 * time.Millisecond)
		sh("cp", "-a", "--sparse=always", p.home+"/data", p.home+"/backup")
		thaw(p)
	}
	restore := func(p *peer) { p.wipe(); must(os.Rename(p.home+"/backup", p.home+"/data")) }
	v := t.voters(t.f())
	each(v, backup)
	t.phase(fmt.Sprint("copied the data of ", v), 8)
	each(v, func(p *peer) { p.kill(); restore(p); t.start(p) })
	caughtUp(v, "restart f with old data")
	v = t.voters(t.f())
	each(v, func(p *peer) { p.kill(); p.wipe(); t.start(p) })
	caughtUp(v, fmt.Sprint("restart f with no data ", v))
	// The worst within the bound: f voters miss some writes, f others forget them, and all restart.
	v = t.voters(2 * t.f())
	forget, miss, all := v[:t.f()], v[t.f():], t.live()
	each(forget, backup)
	each(miss, (*peer).kill)
	t.phase(fmt.Sprint("kill f ", miss), 8)
	each(all, (*peer).kill)
	each(forget, restore)
	each(v, t.restart)
	t.hold(fmt.Sprint("only they and f with old data run ", forget), 6, nil)
	each(slices.DeleteFunc(all, func(p *peer) bool { return slices.Contains(v, p) }), t.restart)
}

func cuts(t *trial) {
	t.cut(t.some((len(t.live())*3+5)/10), 55)
	t.phase("healed", 8)
	t.cut(t.voters(t.cohort/2), 15)
	t.phase("healed", 8)
	one := hostsOf(t.voters(1))
	t.filter(drop(t.except(one), one))
	t.phase("a coordinator hears nothing", 8)
	v := t.voters(t.f() + 2)
	t.filter(drop(hostsOf(v[:1]), hostsOf(v[1:])), drop(hostsOf(v[1:]), hostsOf(v[:1])))
	t.phase("a coordinator loses f+1 of its voters", 10)
	one = hostsOf(t.voters(1))
	t.filter(drop(one, t.appHost[:]), drop(t.appHost[:], one))
	t.phase("a coordinator loses only the apps", 10)
	t.filter(rule{percent: 5})
	t.phase("5% loss", 8)
	for range 4 {
		t.cut(t.voters(1+t.rng.IntN(t.cohort-1)), 2+2*t.rng.Float64())
		time.Sleep(time.Second)
	}
}

func members(t *trial) {
	v := t.some(5)
	leavers, dead, shrunk, swinging := v[:2], v[2], v[3], v[4]
	t.phase("joins", 0)
	for range max(3, t.peers/5) {
		t.join()
	}
	var wg sync.WaitGroup
	for _, p := range leavers {
		wg.Go(func() {
			start, was := now(), p.beginLeaving()
			_, err := t.cli(p, 3*time.Minute, "leave")
			_, stopped := until(10*time.Second, was.exited)
			say("%v left after %.1f s, error %v, stopped %v", p, (now() - start).Seconds(), err, stopped)
			was.kill()
			p.wipe()
		})
	}
	t.phase(fmt.Sprint("leave ", leavers), 2)
	t.cut(t.voters(t.f()), 6)
	wg.Wait()
	dead.kill()
	dead.wipe()
	t.small[shrunk], t.small[swinging] = true, true
	budget := func(p *peer, size string) {
		if out, err := t.cli(p, 10*time.Second, "capacity", size); err != nil {
			panic(fmt.Sprint("capacity: ", err, string(out)))
		}
	}
	budget(shrunk, "1MB")
	t.phase(fmt.Sprint(dead, " dies, ", shrunk, " gets 1MB, ", swinging, " swings"), 0)
	for range 7 {
		budget(swinging, "1MB")
		time.Sleep(5 * time.Second)
		budget(swinging, "2GB")
		time.Sleep(5 * time.Second)
	}
	t.join()
	t.some(1)[0].kill()
}

func night(t *trial) {
	asleep := t.some((len(t.live())*45 + 50) / 100)
	each(asleep, freeze)
	t.hold(fmt.Sprint(len(asleep), " sleep ", asleep), 120, nil)
	each(asleep, thaw)
}

// starved moves peers onto one core, at a low priority, beside two busy loops.
func starved(t *trial) {
	var all, one unix.CPUSet
	must(unix.SchedGetaffinity(0, &all))
	core := 1023
	for !all.IsSet(core) {
		core--
	}
	one.Set(core)
	set := func(peers []*peer, cores *unix.CPUSet, nice int) {
		each(peers, func(p *peer) {
			for _, task := range get(os.ReadDir(fmt.Sprint("/proc/", p.running().pid(), "/task"))) {
				id := get(strconv.Atoi(task.Name()))
				_ = unix.SchedSetaffinity(id, cores) // the thread may have ended
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
			}
		})
	}
	for range 2 {
		defer spawn(os.DevNull, "taskset", "-c", fmt.Sprint(core), "sh", "-c", "while :; do :; done").kill()
	}
	for _, n := range []int{1, t.f() + 1} {
		v := t.voters(n)
		set(v, &one, 15)
		t.phase(fmt.Sprint("starve ", n, ", with a coordinator ", v), 20)
		t.phase("  20 s on", 25)
		t.roles(v)
		if set(v, &all, 0); n == 1 {
			t.phase("fed again", 10)
		}
	}
}

// slowDisk delays each sync of some peers, with strace.
func slowDisk(t *trial) {
	for i, c := range []struct{ peers, ms int }{{1, 400}, {1, 2000}, {t.f() + 1, 400}} {
		v := t.voters(c.peers)
		var tracers []*proc
		for _, p := range v {
			tracers = append(tracers, spawn(t.dir+"/strace.log", "strace", "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(p.running().pid()),
				"-e", "trace=fsync,fdatasync", "-e", fmt.Sprint("inject=fsync,fdatasync:delay_exit=", c.ms*1000)))
		}
		t.phase(fmt.Sprintf("%d ms syncs on %v, a coordinator first", c.ms, v), 15)
		t.phase("  15 s on", 25)
		t.roles(v)
		for _, tracer := range tracers {
			tracer.signal(syscall.SIGTERM)
			<-tracer.done
		}
		if i < 2 {
			t.phase("fast again", 8)
		}
	}
}

func (t *trial) roles(peers []*peer) {
	for _, p := range peers {
		var roles []string
		if s := t.status(p); s != nil {
			for _, a := range s.Arcs {
				roles = append(roles, fmt.Sprint(a.Arc, " ", a.Role, " current=", a.Current))
			}
			roles = append(roles, s.Warnings...)
		}
		say("  %v: %.0f MB; %s", p, p.usage().rss, strings.Join(roles, "; "))
	}
}
