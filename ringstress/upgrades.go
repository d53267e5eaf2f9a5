package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// These rounds need shape.old. The ring, its commands and its apps begin on the earlier release that run.sh builds.

// liveRules are the oldest that serve. A ring with older ones stops to be upgraded, since its programs cannot talk to today's.
const liveRules = 6

// install has every process that starts from now on run the new release.
func (t *trial) install() { t.bin, t.old = strings.TrimSuffix(t.bin, ".old"), false }

// upgrade moves a loaded ring from version 0.1, against the changelog's advice: a peer at a time, by kills, with apps of both releases running.
func upgrade(t *trial) {
	readBack := t.stockOld()
	t.join()
	t.some(1)[0].kill()
	t.phase("the earlier release hands over", 20)
	t.install()
	t.killApp(0)
	t.killApp(1)
	for _, p := range t.some(len(t.live())) {
		p.kill()
		t.start(p)
		t.phase(fmt.Sprint("upgrade ", p), t.between(0, 12).Seconds())
	}
	t.killApp(2)
	t.killApp(3)
	t.restartDead()
	t.rejoinSleepers(t.live()...)
	t.newestRules()
	readBack()
}

// stopToUpgrade takes the changelog's steps under load. Half of the apps are not rebuilt at first, and f voters come back on the earlier release.
func stopToUpgrade(t *trial) {
	readBack, earlier := t.stockOld(), t.bin
	out, status := t.command(hub, 2*time.Minute, "checkpoint", "--steward", t.stewards[0])
	t.expect("serves_again", status == 0, "the earlier release signs a checkpoint: %s", out)
	all, late := t.live(), t.voters(t.f())
	each(all, func(p *peer) {
		was := p.disown()
		was.signal(syscall.SIGTERM)
		<-was.done
	})
	t.phase("the ring is stopped", 5)
	each(late, t.restart)
	t.install()
	prompt := slices.DeleteFunc(all, func(p *peer) bool { return slices.Contains(late, p) })
	each(prompt, t.restart)
	t.killApp(0)
	t.killApp(1)
	t.bear(fmt.Sprint("all are upgraded but two apps and ", late), 30)
	for _, who := range []string{"peer ", "a client of app "} {
		_, named := until(time.Minute, func() bool {
			return slices.ContainsFunc(prompt, func(p *peer) bool {
				s := t.status(p)
				return s != nil && slices.ContainsFunc(s.Warnings, func(w string) bool { return strings.Contains(w, who) && strings.Contains(w, "too old") })
			})
		})
		t.expect("old_programs_are_named", named, "no status says that %sis too old", who)
	}
	t.killApp(2)
	t.killApp(3)
	t.bear("the apps are rebuilt", 30)

	each(late, func(p *peer) { p.kill(); t.restart(p) })
	t.newestRules()
	back := prompt[0]
	back.kill()
	argv := back.wrap("timeout", "30", earlier, "peer", "--home", back.home)
	refusal, _ := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	t.expect("no_way_back", strings.Contains(string(refusal), "install a newer one"), "%s", refusal)
	t.restart(back)
	t.bear("all are upgraded", 24)
	readBack()
}

// stockOld saves records with the earlier release's own command, and gives what reads them back with today's client.
func (t *trial) stockOld() (readBack func()) {
	const records = 100
	parallel(4, records, func(i int) {
		key := fmt.Sprint("old/", i)
		out, status := t.command(hub, time.Minute, "put", key, key, "--app", t.app, "--timeout", "30s")
		t.expect("serves_again", status == 0, "the earlier release saves %s: %s", key, out)
	})
	useFiles := t.oldFiles()
	t.firstRules = t.oldestRules()
	return func() {
		defer useFiles()
		parallel(4, records, func(i int) {
			key := fmt.Sprint("old/", i)
			out, _ := t.command(hub, time.Minute, "get", key, "--app", t.app, "--timeout", "30s")
			t.expect("stock_intact", out == key, "%s: %s", key, out)
		})
	}
}

// oldFiles has the earlier release make an app file, a receipt, a device's file and an export, and gives what uses them with today's command.
func (t *trial) oldFiles() (use func()) {
	want := func(promise, output, line string) {
		out, status := t.command(hub, 2*time.Minute, strings.Fields(line)...)
		t.expect(promise, status == 0 && (output == "" || out == output), "%s: status %d: %s", line, status, out)
	}
	const pay = "transfer ada bo 30 --request-id paid --app club.json --timeout 60s"
	t.newApp("club")
	t.newApp("spare")
	for _, line := range []string{
		"add ada 100 --app club.json --timeout 60s", "add bo 0 --app club.json --timeout 60s", pay + " --receipt paid.json",
		"device --app club.json --out phone.json", "export --app club.json --out club.jsonl --timeout 60s",
	} {
		want("serves_again", "", line)
	}
	return func() {
		want("exactly_once", "", pay)
		want("exactly_once", "70", "get ada --app club.json --timeout 60s")
		want("valid_receipts", "", "verify paid.json --app club.json")
		want("old_files_work", "", "add bo 1 --app phone.json --timeout 60s")
		want("old_files_work", "31", "get bo --app phone.json --timeout 60s")
		want("import_restores", "", "import club.jsonl --app spare.json --timeout 60s")
		want("import_restores", "30", "get bo --app spare.json --timeout 60s")
	}
}

// rejoinSleepers does what status tells the owners of peers that version 0.1 or 0.2 went on without. Those releases kept
// no record that could vouch for such a copy (R32's limit). It never accepts loss, and each use is a failed check.
func (t *trial) rejoinSleepers(sleepers ...*peer) {
	const recordedRules = 5
	if t.firstRules >= recordedRules {
		return
	}
	until(2*time.Minute, func() bool {
		waiting := false
		for _, p := range sleepers {
			s := t.status(p)
			if s == nil {
				waiting = true
				continue
			}
			for _, a := range s.Arcs {
				waiting = waiting || a.Rules < liveRules && a.Role != "releasing"
				if strings.Contains(strings.Join(s.Warnings, " "), "ringcohort rejoin '"+a.Arc+"'") {
					_, err := t.cli(p, time.Minute, "rejoin", a.Arc)
					t.expect("catches_up_unaided", false, "%v's owner had to run rejoin %s: %v", p, a.Arc, err)
				}
			}
		}
		return !waiting
	})
}

// newestRules wants every arc to have left the rules that it began with, and every running peer to be current.
func (t *trial) newestRules() {
	took, ok := until(3*time.Minute, func() bool { return t.oldestRules() >= max(t.firstRules+1, liveRules) })
	t.expect("rules_rise", ok, "an arc still runs rules %d after %v", t.oldestRules(), took)
	t.current(t.live())
}

func (t *trial) oldestRules() uint64 {
	var rules []uint64
	for _, p := range t.live() {
		if s := t.status(p); s != nil {
			for _, a := range s.Arcs {
				if a.Role == "coordinator" || a.Role == "voter" {
					rules = append(rules, a.Rules)
				}
			}
		}
	}
	if rules == nil {
		return 0
	}
	return slices.Min(rules)
}

// rolling upgrades a peer at a time, as the manual says, but by kills. The ring must serve throughout, to apps of both releases.
// Half way, f voters die, and one comes back wiped, to copy from peers of either release.
func rolling(t *trial) {
	readBack := t.stockOld()
	t.join()
	t.some(1)[0].kill()
	t.phase("the earlier release hands over", 40)
	t.restartDead()
	t.current(t.live())
	t.install()
	t.killApp(0)
	t.killApp(1)
	order, from := t.some(len(t.live())), now()
	for i, p := range order {
		p.kill()
		t.start(p)
		t.phase(fmt.Sprint("upgrade ", p), 2)
		t.current([]*peer{p})
		if i == len(order)/2 {
			t.e.Borne = append(t.e.Borne, span{"the first half of the upgrade", from, now()})
			dead := t.voters(t.f())
			each(dead, (*peer).kill)
			t.bear(fmt.Sprint("kill f in a ring of both releases ", dead), 24)
			dead[0].wipe()
			each(dead, t.restart)
			t.current(dead)
			from = now()
		}
	}
	t.e.Borne = append(t.e.Borne, span{"the second half of the upgrade", from, now()})
	t.newestRules()
	t.bear("apps of the earlier release use the new rules", 24)
	t.killApp(2)
	t.killApp(3)
	readBack()
}

// atOnce kills the whole ring as its first peer ends an epoch, and starts it again on the new release.
func atOnce(t *trial) {
	const killAll = 3
	readBack := t.stockOld()
	victim := t.voters(1)[0]
	t.install()
	struck := t.ambush("epoch ended", 2*time.Minute, killAll, victim.kill)
	t.expect("absent_voters_are_replaced", struck, "%v", victim)
	t.restartDead()
	for side := range sides {
		t.killApp(side)
	}
	t.rejoinSleepers(victim)
	t.newestRules()
	readBack()
}

// midway upgrades a peer at a time, by kills, with a handoff under way as each third of the ring begins.
func midway(t *trial) { t.upgradeInHandoffs(3) }

// stopMidway has one such handoff, which the upgrade leaves half done, since the two releases cannot talk.
func stopMidway(t *trial) { t.upgradeInHandoffs(1) }

func (t *trial) upgradeInHandoffs(handoffs int) {
	readBack, old := t.stockOld(), t.some(len(t.live()))
	renew := func(p *peer) {
		p.kill()
		t.start(p)
		old = slices.DeleteFunc(old, func(o *peer) bool { return o == p })
		t.phase(fmt.Sprint("upgrade ", p), t.between(0, 3).Seconds())
	}
	for left := handoffs; left > 0; left-- {
		victim := t.voters(1)[0]
		t.phase(fmt.Sprint("kill ", victim, ", and wait for its handoff"), 0)
		first := t.spring("epoch ended", 2*time.Minute, false, victim.kill)
		t.install()
		if t.expect("absent_voters_are_replaced", first != nil, "%v", victim) {
			renew(first)
		}
		renew(victim)
		for len(old) > t.peers*(left-1)/handoffs {
			renew(old[0])
		}
		t.killApp(left)
		t.rejoinSleepers(t.live()...)
		t.current(t.live())
	}
	for side := range sides {
		t.killApp(side)
	}
	t.newestRules()
	readBack()
}
