package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() {
	scenarios["overtaken"] = func(*flag.FlagSet) func() bool { return overtakenRevocation }
}

// overtakenRevocation has Bo revoke an app on one side of a cut, while Ada raises the threshold on the other. Each side has
// an arc in each half of the ring. No command of Bo's may succeed while an arc obeys the key, and its advice must end that.
func overtakenRevocation() bool {
	r, v := newRing("overtaken", shape{peers: 16, cohort: 4, arcPeers: 6, hosts: true}), verdicts{}
	defer r.close()
	as := func(steward string, on *host, via []*peer, args ...string) (string, int) {
		return r.command(on, 2*time.Minute, append(args, "--steward", steward, "--via", addressesOf(via))...)
	}
	works := func(steward string, on *host, via []*peer, args ...string) {
		out, status := as(steward, on, via, args...)
		v.check("stewards_commands_work", status == 0, "%s: %v: %s", steward, args, out)
	}
	sh(r.bin, "keygen", "steward", "--out", r.dir+"/bo")
	works("steward", hub, r.live(), "checkpoint", "--council", "steward,bo", "--threshold", "1", "--out", "council.json")
	works("bo", hub, r.live(), "sign", "council.json")
	leaked := r.newApp("leaked")
	keys := keyInEachArc(leaked)
	if len(keys) != 4 {
		panic(fmt.Sprint("the ring's arcs are ", keys))
	}
	laptop, bo, ada := r.newHost(true), r.newHost(true), r.newHost(true)
	// obeying has a new client reach only one arc's voters, so that no other peer tells it of the revocation.
	// Until that has succeeded, a write may time out at a voter that lacks it, and not be told why.
	succeeded := false
	obeying := func() (arcs []string) {
		defer r.filter()
		for _, arc := range slices.Sorted(maps.Keys(keys)) {
			voters := r.votersOf(arc)
			r.filter(apart([]*host{laptop}, hostsOf(r.besides(voters)))...)
			out, status := r.command(laptop, time.Minute, "put", keys[arc], "x", "--app", leaked, "--remember", "off", "--timeout", "10s", "--via", addressesOf(voters))
			v.check("revoked_key_is_told", !succeeded || strings.Contains(out, "revoked"), "%s: %s", arc, out)
			if status == 0 {
				arcs = append(arcs, arc)
			}
		}
		say("the key writes in %v", arcs)
		return arcs
	}
	v.check("serves_again", len(obeying()) == len(keys), "before the revocation")

	hers := r.sideWithTwoArcs()
	his := r.besides(hers)
	r.filter(apart(append(hostsOf(his), bo), append(hostsOf(hers), ada))...)
	told := func(out string, status int, arcs []string) {
		say("status %d: %s", status, out)
		for _, arc := range arcs {
			v.check("revocation_holds", status == 75 && strings.Contains(out, arc), "%s obeys the key after status %d: %s", arc, status, out)
		}
	}
	out, status := as("bo", bo, his, "revoke", leaked)
	works("steward", ada, hers, "checkpoint", "--council", "steward,bo", "--threshold", "2", "--timeout", "4s", "--out", "raised.json")
	r.filter()
	time.Sleep(75 * time.Second)
	told(out, status, obeying())

	out, status = as("bo", bo, r.live(), "publish")
	if told(out, status, obeying()); status != 0 {
		v.check("stewards_are_advised", strings.Contains(out, "another steward"), "%s", out)
		works("steward", ada, r.live(), "revoke", leaked, "--out", "again.json")
		works("bo", bo, r.live(), "sign", "again.json")
	}
	succeeded = true
	arcs := obeying()
	v.check("revocation_holds", len(arcs) == 0, "%v obey the key after a command has succeeded", arcs)
	v.check("serves_again", r.saves(time.Minute) == nil, "another app")
	v.check("no_crashes", r.crashes == nil, "%v", r.crashes)
	return v.print()
}

func keyInEachArc(app string) map[string]string {
	db, keys := get(ringcohort.Open(app, ringcohort.Remember(""))), map[string]string{}
	defer db.Close()
	for i := range 60 {
		key := fmt.Sprint("k", i)
		keys[get(db.Locate(context.Background(), key)).Arc] = key
	}
	return keys
}

// sideWithTwoArcs has all the voters of one arc, and enough of one in the other half of the ring for it to serve.
// It leaves the other two arcs as many.
func (r *ring) sideWithTwoArcs() []*peer {
	for _, arcs := range [][4]string{{"01*", "11*", "00*", "10*"}, {"11*", "01*", "00*", "10*"}, {"00*", "10*", "01*", "11*"}, {"10*", "00*", "01*", "11*"}} {
		whole, most, others := r.votersOf(arcs[0]), r.votersOf(arcs[1]), [][]*peer{r.votersOf(arcs[2]), r.votersOf(arcs[3])}
		for spared := range most {
			side := slices.Concat(whole, most[:spared], most[spared+1:])
			if !slices.ContainsFunc(others, func(voters []*peer) bool { return len(without(voters, side)) < 3 }) {
				return side
			}
		}
	}
	panic("this ring has no such cut")
}

// votersOf goes by the newest cohort that any peer gives.
func (r *ring) votersOf(arc string) (voters []*peer) {
	var newest arcStatus
	for _, p := range r.live() {
		if s := r.status(p); s != nil {
			for _, a := range s.Arcs {
				if a.Arc == arc && a.epoch() >= newest.epoch() {
					newest = a
				}
			}
		}
	}
	for _, id := range newest.Voters {
		voters = append(voters, r.byID(id))
	}
	return voters
}

func (r *ring) besides(peers []*peer) []*peer { return without(r.live(), peers) }

func without(all, some []*peer) []*peer {
	return slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return slices.Contains(some, p) })
}

func apart(some, others []*host) []rule { return []rule{drop(some, others), drop(others, some)} }

func addressesOf(peers []*peer) string {
	var all []string
	for _, p := range peers {
		all = append(all, p.addr)
	}
	return strings.Join(all, ",")
}
