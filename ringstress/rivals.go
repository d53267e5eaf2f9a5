package main

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort"
)

// These give one arc two sets of peers that could each take themselves for its cohort.
func init() {
	scenarios["tworecoveries"] = func(*flag.FlagSet) func() bool { return twoRecoveries }
	scenarios["former"] = func(flags *flag.FlagSet) func() bool {
		known := flags.Int("known", 4, "of the four successors, how many run already when the backups are made")
		return func() bool { return formerCohort(*known) }
	}
}

// ledger has the keys whose puts were confirmed. Each has its own name for a value.
type ledger []string

// visit has a new client enter through one peer, read the newest confirmed key, and put another.
func (l *ledger) visit(r *ring, v verdicts, via *peer) (saved bool) {
	db, ctx := r.open(ringcohort.Via(via.addr), ringcohort.Timeout(2*time.Second)), context.Background()
	defer db.Close()
	if len(*l) > 0 {
		key := (*l)[len(*l)-1]
		got, err := db.Get(ctx, key)
		v.check("linearizable", !answered(codeOf(err)) || string(got.Value) == key, "through %v, the saved %s is %q, %v", via, key, got.Value, err)
	}
	key := fmt.Sprint(via, "/", now().Milliseconds())
	_, err := db.Put(ctx, key, []byte(key))
	if err == nil {
		*l = append(*l, key)
	}
	return err == nil
}

// tour visits some peers in turn.
func (l *ledger) tour(r *ring, v verdicts, peers []*peer, d time.Duration) {
	for i, end := 0, now()+d; now() < end; i++ {
		l.visit(r, v, peers[i%len(peers)])
		time.Sleep(100 * time.Millisecond)
	}
}

// serves wants a write through a peer to be saved within a minute.
func (l *ledger) serves(r *ring, v verdicts, via *peer, after string) {
	_, saved := until(time.Minute, func() bool { return l.visit(r, v, via) })
	v.check("serves_again", saved, "through %v, after %s", via, after)
}

// readBack wants every confirmed key through every running peer.
func (l *ledger) readBack(r *ring, v verdicts) {
	for _, p := range r.live() {
		l.serves(r, v, p, "the last fault")
		db := r.open(ringcohort.Via(p.addr))
		deadline := now() + 20*time.Second
		for _, key := range *l {
			var got ringcohort.Result
			var err error
			until(deadline-now(), func() bool {
				got, err = db.Get(context.Background(), key)
				return answered(codeOf(err))
			})
			if v.check("saved_writes", string(got.Value) == key, "through %v, %s is %q, %v", p, key, got.Value, err); !answered(codeOf(err)) {
				break
			}
		}
		db.Close()
	}
	r.describe(r.live())
	v.check("no_crashes", r.crashes == nil, "%v", r.crashes)
}

// twoRecoveries recovers an arc from four of its seven voters, of which one misses the checkpoint. Then only it and the other three run,
// and a steward who has not heard of that tries to recover them, without --accept-loss. The council is two of three.
func twoRecoveries() bool {
	r, v := newRing("tworecoveries", shape{peers: 7, cohort: 7, arcPeers: 64}), verdicts{}
	defer r.close()
	as := func(steward string, via *peer, args ...string) (string, int) {
		return r.command(&host{}, time.Minute, append(args, "--steward", steward, "--via", via.addr, "--timeout", "4s")...)
	}
	first, second := r.live()[:3], r.live()[3:]
	sh(r.bin, "keygen", "steward", "--out", r.dir+"/bo")
	sh(r.bin, "keygen", "steward", "--out", r.dir+"/cy")
	out, status := as("steward", first[0], "checkpoint", "--council", "steward/request.json,bo/request.json,cy/request.json")
	v.check("stewards_commands_work", status == 0, "a council of three: %s", out)
	for _, steward := range []string{"bo", "cy"} {
		out, status = as(steward, first[0], "sign", "checkpoint.json")
		v.check("stewards_commands_work", status == 0, "%s takes up the ring: %s", steward, out)
	}
	// Each step is tried even if the one before was refused. Only what clients see is judged.
	recoverWithBo := func(steward string, via *peer, missing ...*peer) {
		order, draft := steward+".order.json", steward+".draft.json"
		as(steward, via, "recover", "*", "--order", order, "--out", draft)
		as("bo", via, "recover", order, "--out", draft)
		each(missing, (*peer).kill)
		out, status := as(steward, via, "sign", draft)
		say("the recovery by %s and bo ends with status %d: %s", steward, status, out)
	}
	var l ledger
	l.serves(r, v, first[0], "the change of council")
	each(second[1:], (*peer).kill)
	recoverWithBo("steward", first[0], second[0])
	l.serves(r, v, first[0], "the first recovery")
	l.tour(r, v, first, 3*time.Second)
	each(first, (*peer).kill)
	each(second, func(p *peer) { r.start(p) })
	time.Sleep(3 * time.Second)
	recoverWithBo("cy", second[0])
	l.tour(r, v, second, 12*time.Second)
	each(first, func(p *peer) { r.start(p) })
	l.tour(r, v, r.live(), 30*time.Second)
	l.readBack(r, v)
	return v.print()
}

// formerCohort backs up an arc's four voters, which then hand over and go. Their homes are restored while their successors run, with no cut.
func formerCohort(known int) bool {
	r, v := newRing("former", shape{peers: 4 + known, cohort: 4, arcPeers: 64}), verdicts{}
	defer r.close()
	var l ledger
	time.Sleep(10 * time.Second) // for peers to store whom they know
	former := r.seated()
	l.serves(r, v, former[0], "the founding")
	if known == 0 { // nobody can tell them, so they must notice by themselves
		each(former, backUpHome)
	} else {
		each(former, copyHome)
	}
	for range 4 - known {
		r.join()
	}
	each(former, func(p *peer) {
		was := p.beginLeaving()
		out, status := r.command(p.host, 3*time.Minute, "leave", "--home", p.home)
		r.mu.Lock()
		v.check("leave_finishes", status == 0, "%v: %s", p, out)
		r.mu.Unlock()
		was.kill()
	})
	present := r.live()
	say("%v have handed over to %v", former, present)
	l.serves(r, v, present[0], "the handoffs")
	l.tour(r, v, present, 5*time.Second)
	time.Sleep(time.Minute) // until nobody calls them
	each(former, rollBack)
	each(former, func(p *peer) { r.start(p) })
	l.tour(r, v, slices.Concat(former, present[:1]), 30*time.Second)
	l.readBack(r, v)
	return v.print()
}
