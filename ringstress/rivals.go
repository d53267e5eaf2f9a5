package main

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
)

// These give one arc two sets of peers that could each take themselves for its cohort.
func init() {
	scenarios["tworecoveries"] = func(*flag.FlagSet) func() bool { return twoRecoveries }
	scenarios["missedrecovery"] = func(*flag.FlagSet) func() bool { return missedRecovery }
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

// missedRecovery completes a revocation on one side of a cut, while a recovery with a lower number waits on the other for its
// last signature. Once that is given and the cut heals, the clients that had the revocation must be served too.
func missedRecovery() bool {
	r, v := newRing("missedrecovery", shape{peers: 7, cohort: 7, arcPeers: 64, hosts: true}), verdicts{}
	defer r.close()
	near, far, nearDesk, farDesk := r.live()[:4], r.live()[4:], r.newHost(true), r.newHost(true)
	on := func(desk *host, peers []*peer) func(status int, line string) {
		var via []string
		for _, p := range peers {
			via = append(via, p.addr)
		}
		return func(want int, line string) {
			out, status := r.command(desk, 2*time.Minute, append(strings.Fields(line), "--via", strings.Join(via, ","))...)
			v.check("stewards_commands_work", status == want, "%s ends with status %d: %s", line, status, out)
		}
	}
	onNear, onFar := on(nearDesk, near), on(farDesk, far)
	sh(r.bin, "keygen", "steward", "--out", r.dir+"/bo")
	sh(r.bin, "keygen", "steward", "--out", r.dir+"/cy")
	onNear(0, "checkpoint --council steward,bo,cy --threshold 2 --steward steward --out council.json")
	onNear(0, "sign council.json --steward bo")
	onNear(0, "sign council.json --steward cy")
	leaked := r.newApp("leaked")

	// The gateway is behind the cut, where only a process on its own host can call it.
	gateway := spawn(r.dir+"/gateway.log", farDesk.wrap(r.bin, "gateway", "--app", r.app, "--listen", "127.0.0.1:7380", "--token", token)...)
	defer gateway.kill()
	overHTTP := func(method string) string {
		const call = `exec 3<>/dev/tcp/127.0.0.1/7380; printf '%s /v1/keys/k HTTP/1.0\r\nHost: 127.0.0.1:7380\r\nAuthorization: Bearer %s\r\nContent-Length: 5\r\n\r\nsaved' "$0" "$1" >&3; cat <&3`
		argv := farDesk.wrap("timeout", "30", "bash", "-ec", call, method, token)
		answer, _ := exec.Command(argv[0], argv[1:]...).Output()
		return string(answer)
	}
	_, saved := until(time.Minute, func() bool { return strings.HasPrefix(overHTTP("PUT"), "HTTP/1.0 204") })
	v.check("serves_again", saved, "the gateway, before the cut")

	nearSide, farSide := append(hostsOf(near), nearDesk), append(hostsOf(far), farDesk)
	r.filter(drop(nearSide, farSide), drop(farSide, nearSide))
	onNear(0, "recover * --steward steward --timeout 3s")
	onNear(0, "recover order.json --steward bo --timeout 3s --out recovery.json")
	onFar(0, "revoke "+leaked+" --steward bo --out revocation.json")
	onFar(75, "sign revocation.json --steward cy") // it is in force, though the arc cannot confirm it
	onFar(0, "invite app newer --steward cy --out newer.json")
	v.check("linearizable", !strings.HasSuffix(overHTTP("GET"), "\r\n\r\nsaved"), "the gateway was served by three voters of seven")
	onNear(0, "sign recovery.json --steward steward")
	r.filter()

	gives := func(want, line string) func() bool {
		return func() bool {
			out, status := r.command(&host{}, time.Minute, strings.Fields(line)...)
			return status == 0 && strings.HasPrefix(out, want)
		}
	}
	deadline := now() + 70*time.Second
	for client, served := range map[string]func() bool{
		"the gateway":                      func() bool { return strings.HasSuffix(overHTTP("GET"), "\r\n\r\nsaved") },
		"a command":                        gives("saved", "get k --app app.json"),
		"a command that remembers nothing": gives("saved", "get k --app app.json --remember off"),
		"a new app":                        gives("", "put k v --app newer.json"),
	} {
		_, ok := until(deadline-now(), served)
		v.check("serves_again", ok, "%s, 70 s after the cut healed", client)
	}
	v.check("no_crashes", r.crashes == nil, "%v", r.crashes)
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
