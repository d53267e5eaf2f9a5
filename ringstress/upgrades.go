package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// These rounds need shape.old. The ring, its commands and its apps begin on the earlier release that run.sh builds.

// liveRules are the oldest that serve. A ring with older ones stops to be upgraded, since its programs cannot talk to today's.
const liveRules = 8

// install has every process that starts from now on run the new release.
func (t *trial) install() { t.bin, t.old = strings.TrimSuffix(t.bin, ".old"), false }

// upgrade moves a loaded ring against the changelog's advice: a peer at a time, by kills, with apps of both releases running.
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
	settle := t.oldDoubt()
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
	if t.firstRules >= 6 {
		argv := hub.wrap(earlier, "get", "old/0", "--app", t.app, "--timeout", "10s")
		words, _ := exec.Command(argv[0], argv[1:]...).CombinedOutput()
		t.expect("old_programs_are_told", strings.Contains(string(words), "this one is too old to talk to it"), "%s", words)
	}
	t.killApp(2)
	t.killApp(3)
	settle()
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
	t.firstRules = t.oldestRules()
	useFiles, useMembers := t.oldFiles(), t.oldMembers()
	return func() {
		defer useFiles()
		defer useMembers()
		parallel(4, records, func(i int) {
			key := fmt.Sprint("old/", i)
			out, _ := t.command(hub, time.Minute, "get", key, "--app", t.app, "--timeout", "30s")
			t.expect("stock_intact", out == key, "%s: %s", key, out)
		})
	}
}

// oldDoubt kills the earlier release's command in the middle of a write, of which version 0.5 keeps a note.
// It gives what has today's command settle that, by writing the same key.
func (t *trial) oldDoubt() (settle func()) {
	if t.firstRules < 7 {
		return func() {}
	}
	notes := func() []string { return get(filepath.Glob(t.dir + "/doubt.json.seen.unsettled/*.json")) }
	t.newApp("doubt")
	t.want("serves_again", "", "put k first --app doubt.json --timeout 60s")
	writer := spawn(t.dir+"/doubt.log", hub.wrap(t.bin, "put", "k", "unknown", "--app", t.dir+"/doubt.json", "--timeout", "60s")...)
	for len(notes()) == 0 && !writer.exited() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(10 * time.Millisecond) // less than a round trip
	writer.kill()
	left := notes()
	t.expect("serves_again", left != nil, "set-up: no write was left in doubt")
	return func() {
		t.want("old_files_work", "", "put k last --app doubt.json --timeout 60s")
		t.want("old_files_work", "last", "get k --app doubt.json --timeout 60s")
		t.expect("old_files_work", len(notes()) == 0, "the notes %v are not settled", notes())
	}
}

// want runs a command, which must succeed, and print the given output if there is one.
func (t *trial) want(promise, output, line string) string {
	out, status := t.command(hub, 2*time.Minute, strings.Fields(line)...)
	t.expect(promise, status == 0 && (output == "" || out == output), "%s: status %d: %s", line, status, out)
	return out
}

// oldMembers is oldFiles for what came with rules 6: members with their files and accounts, and ttls.
func (t *trial) oldMembers() (use func()) {
	if t.firstRules < 6 {
		return func() {}
	}
	const owner, hours = " --app owner.json --timeout 60s", " --currency hours"
	const pay = "pay bo 3 --member ada --request-id lawn" + hours + owner
	sh(t.bin, "invite", "app", "owner", "--members", "--steward", t.stewards[0], "--out", t.dir+"/owner.json")
	for _, name := range []string{"ada", "bo"} {
		link := regexp.MustCompile(`\S{100,}`).FindString(t.want("serves_again", "", "member invite "+name+owner))
		t.want("serves_again", "", "join "+link+" --timeout 60s --out "+name+".json")
		t.want("serves_again", "", "member grant "+name+" --group board --right write"+owner)
		t.want("serves_again", "", "account open "+name+" --credit-limit 5"+hours+owner)
	}
	t.want("serves_again", "", pay)
	t.want("serves_again", "", "put {board}notice mow --ttl 1h --app ada.json --timeout 60s")
	return func() {
		t.want("exactly_once", "", pay)
		t.want("exactly_once", "-3", "balance --app ada.json --timeout 60s"+hours)
		t.want("old_files_work", "mow", "get {board}notice --app bo.json --timeout 60s")
		t.want("old_files_work", "", "put {board}notice done --app bo.json --timeout 60s")
	}
}

// oldFiles has the earlier release make an app file, a receipt, a device's file and an export, and gives what uses them with today's command.
func (t *trial) oldFiles() (use func()) {
	const pay = "transfer ada bo 30 --request-id paid --app club.json --timeout 60s"
	t.newApp("club")
	t.newApp("spare")
	for _, line := range []string{
		"add ada 100 --app club.json --timeout 60s", "add bo 0 --app club.json --timeout 60s", pay + " --receipt paid.json",
		"device --app club.json --out phone.json", "export --app club.json --out club.jsonl --timeout 60s",
	} {
		t.want("serves_again", "", line)
	}
	return func() {
		t.want("exactly_once", "", pay)
		t.want("exactly_once", "70", "get ada --app club.json --timeout 60s")
		t.want("valid_receipts", "", "verify paid.json --app club.json")
		t.want("old_files_work", "", "add bo 1 --app phone.json --timeout 60s")
		t.want("old_files_work", "31", "get bo --app phone.json --timeout 60s")
		t.want("import_restores", "", "import club.jsonl --app spare.json --timeout 60s")
		t.want("import_restores", "30", "get bo --app spare.json --timeout 60s")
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

// newestRules wants every arc to have the live rules, and every running peer to be current.
func (t *trial) newestRules() {
	took, ok := until(3*time.Minute, func() bool { return t.oldestRules() >= liveRules })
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

// atOnce kills the whole ring as its first peer ends an epoch, and starts it again on the new release.
func atOnce(t *trial) {
	const killAll = 3
	readBack := t.stockOld()
	victim := t.voters(1)[0]
	t.install()
	struck := t.ambush("epoch ended", 2*time.Minute, killAll, victim.kill)
	t.expect("absent_voters_are_replaced", struck, "%v", victim)
	t.restartDead()
	t.rejoinSleepers(victim)
	t.finishUpgrade()
	readBack()
}

// midway upgrades a peer at a time, by kills, beginning in a handoff. That stays half done, since the two releases cannot talk.
func midway(t *trial) {
	readBack, victim := t.stockOld(), t.voters(1)[0]
	t.phase(fmt.Sprint("kill ", victim, ", and wait for its handoff"), 0)
	order := []*peer{victim}
	if first := t.spring("epoch ended", 2*time.Minute, false, victim.kill); t.expect("absent_voters_are_replaced", first != nil, "%v", victim) {
		order = []*peer{first, victim}
	}
	t.install()
	for _, p := range slices.Concat(order, slices.DeleteFunc(t.some(len(t.live())), func(p *peer) bool { return slices.Contains(order, p) })) {
		p.kill()
		t.start(p)
		t.phase(fmt.Sprint("upgrade ", p), t.between(0, 3).Seconds())
	}
	t.rejoinSleepers(t.live()...)
	t.finishUpgrade()
	readBack()
}

// laggards pauses an arc's standbys, and then f of its voters, so that they stop with less than the others have.
// All peers are then killed within a second or so, and start on the new release, the laggards first.
func laggards(t *trial) {
	readBack, all, leader := t.stockOld(), t.some(len(t.live())), t.voters(1)[0]
	led := t.status(leader).Arcs
	arc := led[slices.IndexFunc(led, func(a arcStatus) bool { return a.Role == "coordinator" })]
	spare, slow := t.named(arc.Standbys), t.named(arc.Voters)
	slow = slices.DeleteFunc(slow, func(p *peer) bool { return p == leader })[:t.f()]
	each(spare, freeze)
	t.phase(fmt.Sprint("pause ", spare), 6)
	each(slow, freeze)
	t.phase(fmt.Sprint("pause ", slow), t.between(0, 4).Seconds())
	for _, p := range all {
		p.kill()
		time.Sleep(t.between(0, .2))
	}
	t.install()
	each(slices.Concat(spare, slow), t.restart)
	t.phase("the laggards are upgraded", 5)
	t.restartDead()
	t.finishUpgrade()
	readBack()
}

// finishUpgrade rebuilds every app.
func (t *trial) finishUpgrade() {
	for side := range sides {
		t.killApp(side)
	}
	t.newestRules()
}
