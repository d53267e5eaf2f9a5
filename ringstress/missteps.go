package main

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"time"
)

// These are ordinary commands at awkward moments, on a ring of one arc with no load.
func init() {
	for name, run := range map[string]func(*ring, verdicts){"halted": halted, "revokemany": revokeMany, "leaveall": leaveAll, "rotate": rotate} {
		scenarios[name] = func(flags *flag.FlagSet) func() bool {
			s := shape{arcPeers: 64}
			flags.IntVar(&s.peers, "peers", 10, "")
			flags.IntVar(&s.cohort, "cohort", 7, "")
			flags.IntVar(&s.standbys, "standbys", 3, "")
			return func() bool {
				r, v := newRing(name, s), verdicts{}
				defer r.close()
				run(r, v)
				return v.print()
			}
		}
	}
}

// order runs a lone steward's command, and prints what it said.
func (r *ring) order(args ...string) (string, int) {
	out, status := r.command(&host{}, 2*time.Minute, append(args, "--steward", r.stewards[0])...)
	say("ringcohort %s: status %d\n    %s", args[0], status, strings.ReplaceAll(out, "\n", "\n    "))
	return out, status
}

func (r *ring) seated() (voters []*peer) {
	for _, p := range r.live() {
		if s := r.status(p); s != nil && len(s.Arcs) > 0 && slices.Contains([]string{"voter", "coordinator"}, s.Arcs[0].Role) {
			voters = append(voters, p)
		}
	}
	return voters
}

// saves gives the last error, if no write is saved within the limit.
func (r *ring) saves(limit time.Duration) (err error) {
	db := r.open()
	defer db.Close()
	until(limit, func() bool { _, err = db.Put(context.Background(), "probe", nil); return err == nil })
	return err
}

func (r *ring) describe(peers []*peer) (warnings []string) {
	for _, p := range peers {
		if s := r.status(p); s != nil {
			for _, a := range s.Arcs {
				say("  %v: %s in epoch %d at height %d, current %v %v", p, a.Role, a.Epoch, a.Height, a.Current, s.Warnings)
			}
			warnings = append(warnings, s.Warnings...)
		}
	}
	return warnings
}

// halted follows the advice of a `recover` that is refused for too few survivors: start more voters, and run it again.
func halted(r *ring, v verdicts) {
	f, voters := (r.cohort-1)/3, r.seated()
	survivors, lost := voters[:f], voters[f:]
	each(lost, (*peer).kill)
	say("killed %v, leaving the voters %v", lost, survivors)
	out, status := r.order("recover", "*", "--timeout", "4s")
	v.check("loss_needs_consent", status != 0, "%s", out)
	each(lost, func(p *peer) { r.start(p) })
	say("started them again; a write gives %v", r.saves(time.Minute))
	r.order("recover", "*", "--timeout", "4s")
	db := r.open()
	defer db.Close()
	for end := now() + 3*time.Minute; now() < end; time.Sleep(200 * time.Millisecond) {
		_, _ = db.Put(context.Background(), "probe", nil) // only to keep blocks coming
	}
	warnings := r.describe(r.live())
	v.check("recovery_can_be_finished", warnings == nil, "3 minutes on: %v", warnings)
	victim := slices.DeleteFunc(r.seated(), func(p *peer) bool { return slices.Contains(survivors, p) })[0]
	victim.kill()
	err := r.saves(70 * time.Second)
	v.check("bears_one_failure", err == nil, "70 s after killing only %v: %v", victim, err)
}

// revokeMany revokes f+1 running voters with one command. It should keep the arc, or warn and refuse.
func revokeMany(r *ring, v verdicts) {
	revoked, args := r.seated()[:(r.cohort-1)/3+1], []string{"revoke"}
	for _, p := range revoked {
		args = append(args, p.home)
	}
	out, status := r.order(args...)
	time.Sleep(5 * time.Second)
	err := r.saves(90 * time.Second)
	v.check("revoking_keeps_the_arc", err == nil, "revoke ended with status %d and %q; 90 s on: %v", status, out, err)
	if err != nil {
		r.describe(r.live())
		r.order("recover", "*", "--timeout", "4s")
		err = r.saves(time.Minute)
		v.check("serves_again", err == nil, "after recover: %v", err)
	}
}

// leaveAll has every peer leave at once. Those that are let go wipe their disks, so the others must still have the data.
func leaveAll(r *ring, v verdicts) {
	db := r.open()
	defer db.Close()
	stock(db, 200)
	all := r.live()
	each(all, func(p *peer) {
		was := p.beginLeaving()
		out, status := r.command(p.host, 90*time.Second, "leave", "--home", p.home)
		say("%v: status %d: …%q", p, status, out[max(0, len(out)-200):])
		if status == 0 {
			was.kill()
			p.wipe()
		}
	})
	stayed := slices.DeleteFunc(all, func(p *peer) bool { return !p.stillLeaving() })
	wrong := unreadable(db, 200)
	say("%v stayed", stayed)
	v.check("stock_intact", wrong == 0, "%d of 200 records are wrong or unreadable, and %v stayed", wrong, stayed)
}

// rotate replaces the only steward. The new one admits new peers and a new app key in place of the old, and revokes the old admission key.
func rotate(r *ring, v verdicts) {
	db := r.open()
	stock(db, 200)
	db.Close()
	var old struct{ Steward struct{ Admission string } }
	must(json.Unmarshal(get(os.ReadFile(r.stewards[0]+"/request.json")), &old))
	run := func(args ...string) {
		out, status := r.command(&host{}, time.Minute, args...)
		v.check("stewards_commands_work", status == 0, "%v: %s", args, out)
	}
	next := r.dir + "/ada"
	sh(r.bin, "keygen", "steward", "--out", next)
	r.order("checkpoint", "--council", next+"/request.json")
	r.stewards[0] = next
	r.order("sign", "checkpoint.json", "--via", r.all[0].addr)
	founders := r.live()
	for range founders {
		r.join()
	}
	each(founders, func(p *peer) {
		was := p.beginLeaving()
		out, status := r.command(p.host, 3*time.Minute, "leave", "--home", p.home)
		v.check("leave_finishes", status == 0, "%v: %s", p, out)
		was.kill()
	})
	via := r.live()[0].addr
	r.order("checkpoint", "--via", via)
	sh(r.bin, "rekey", "--app", r.app, "--out", r.dir+"/app2.json")
	run("admit", "app2.request.json", "--replace-key", "--quota", "0", "--steward", next)
	run("accept", "app2.card.json", "--app", "app2.json")
	r.app = r.dir + "/app2.json"
	err := r.saves(time.Minute)
	v.check("serves_again", err == nil, "with new peers and a new app key: %v", err)
	r.order("revoke", old.Steward.Admission, "--via", via)
	time.Sleep(5 * time.Second)
	err = r.saves(70 * time.Second)
	v.check("serves_again", err == nil, "after the old admission key is revoked: %v", err)
	// A stranger gets a copy only if the arc is short, so the standbys and a voter go.
	voters := r.seated()[1:]
	each(slices.DeleteFunc(r.live(), func(p *peer) bool { return slices.Contains(voters, p) }), (*peer).kill)
	newcomer := r.join()
	_, seated := until(2*time.Minute, func() bool {
		s := r.status(newcomer)
		return s != nil && len(s.Arcs) > 0 && s.Arcs[0].Current
	})
	v.check("newcomer_copies", seated, "%v has no current copy after 2 minutes", newcomer)
	r.describe(r.live())
	db = r.open()
	defer db.Close()
	wrong := unreadable(db, 200)
	v.check("stock_intact", wrong == 0, "%d of 200 records are wrong or unreadable", wrong)
}
