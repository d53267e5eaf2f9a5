package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

// These rounds are about writes that outlive their calls. They need -delay, since the wire holds packets back.

// sequel names a write of unknown outcome, and the same client's next use of its keys, which makes that outcome final.
type sequel struct{ Write, Next string }

// doubtful gives a write on keys of its own, and its sequel: a read of all of them or of one, or another write.
func doubtful(id, front string, variant int) (write, next call) {
	write, next = call{ID: id, Kind: "reg", Front: front}, call{ID: id + "n", Kind: "reg", Front: front}
	switch a, b := "list/"+id+"a", "list/"+id+"b"; variant % 4 {
	case 0:
		write.Steps, next.Steps = []step{{F: "put", Key: "once/" + id, Value: id}}, []step{{F: "get", Key: "once/" + id}}
	case 1:
		write.Steps, next.Steps = []step{{F: "put", Key: "reg/" + id, Value: id}}, []step{{F: "put", Key: "reg/" + id, Value: next.ID}}
	default:
		write.Kind, write.Steps = "list", []step{{F: "append", Key: a, Value: id}, {F: "append", Key: b, Value: id}}
		next.Kind, next.Steps = "list", []step{{F: "get", Key: a}, {F: "get", Key: b}}[variant%2:]
	}
	return write, next
}

// obscure begins one of the faults that hide a write's outcome from the harness's clients. Their calls end before lift, and deliver follows their next ones.
func (t *trial) obscure(kind int) (lift, deliver func()) {
	switch kind % 6 {
	case 2:
		t.phase("clients hear no answers", 0)
		t.filter(drop(t.machines, []*host{hub}))
		return func() { t.filter() }, func() {}
	case 4:
		v := t.voters(t.f() + 2)[1:]
		t.phase(fmt.Sprint("writes are proposed while ", v, " are paused"), 0)
		each(v, freeze)
		return func() { each(v, thaw) }, func() {}
	}
	v := t.voters(1)
	t.phase("writes are held up on the way", 0)
	lift, release := t.wire.detain(hub)
	if kind%6 < 5 {
		return lift, release
	}
	return lift, func() { // the next coordinator must know of the withdrawals too
		each(v, (*peer).kill)
		release()
		each(v, t.restart)
	}
}

// withdrawals has writes end with no outcome on each front. Their clients then use the same keys, and only after that do the held packets arrive.
func withdrawals(t *trial) {
	t.logs = append(t.logs, t.dir+"/doubtful.jsonl")
	rec, db, g := newRecorder(t.app, t.logs[len(t.logs)-1], hubSide), t.open(), newGateway(t.bin, t.app, t.dir+"/doubtful.gateway", 0)
	defer db.Close()
	defer g.proc.kill()
	ways := map[string]any{"": db, "http": g, "redis": g}
	const writes = 12
	for wave := range 18 {
		fronts := [][]string{{"", "http"}, {"", "http"}, {"redis"}}[(wave+wave/6)%3] // a Redis command has no timeout of its own
		parallel(writes, writes, func(i int) {                                       // so that the writes need no new link
			front := fronts[i%len(fronts)]
			write, _ := doubtful(fmt.Sprint("warm", wave, ".", i), front, 0)
			rec.do(ways[front], write, timeout)
		})
		lift, deliver := t.obscure(wave)
		var ended, followed sync.WaitGroup
		lifted := make(chan struct{})
		for i := range writes {
			front := fronts[i%len(fronts)]
			write, next := doubtful(fmt.Sprint("own", wave, ".", i), front, i/2)
			limit := map[bool]time.Duration{true: timeout, false: t.between(.2, .9).Round(time.Millisecond)}[front == "redis"]
			ended.Add(1)
			followed.Go(func() {
				code := rec.do(ways[front], write, limit).Code
				ended.Done()
				<-lifted
				for code == "unknown" && next.Try < 10 && !answered(rec.do(ways[front], next, timeout).Code) && (front != "redis" || !next.writes()) {
					next.Try++
				}
			})
			t.e.Sequels = append(t.e.Sequels, sequel{write.ID, next.ID})
		}
		ended.Wait()
		lift()
		close(lifted)
		followed.Wait()
		deliver()
		time.Sleep(2 * time.Second)
	}
}

// shows says whether a result has a write's value.
func (r result) shows(id string) bool { return r.Value == id || slices.Contains(r.Items, id) }

// checkSequels wants the read-back to agree with what a client last saw, or wrote, after its own write of unknown outcome.
func checkSequels(e *evidence, requests []*call, final map[string]result, v verdicts) {
	byID, seen := map[string]*call{}, map[bool]int{}
	for _, r := range requests {
		byID[r.ID] = r
	}
	for _, s := range e.Sequels {
		next := byID[s.Next]
		if next == nil || next.Code != "ok" {
			continue
		}
		for i, step := range next.Steps {
			if last, known := final[step.Key]; known && next.writes() {
				v.check("own_writes_are_settled", last.Value == next.ID, "%s is %q, though its client then saved %s", step.Key, last.Value, next.ID)
			} else if known {
				saw := next.Results[i].shows(s.Write)
				seen[saw]++
				v.check("own_writes_are_settled", saw == last.shows(s.Write), "after %s its client read %s as %v, and it ended as %v", s.Write, step.Key, next.Results[i], last)
			}
		}
	}
	if e.Sequels != nil {
		v.check("both_outcomes_were_tried", seen[true] > 0 && seen[false] > 0, "%d reads saw their client's write, and %d did not", seen[true], seen[false])
	}
}

// spoilSequels has a write land after its client's next read, and after its next write.
func spoilSequels(real *evidence, pick func(*evidence, func(*call) bool) *call) []spoiling {
	if real.Sequels == nil {
		return nil
	}
	landLate := func(prefix string) func(*evidence) {
		return func(e *evidence) {
			next := pick(e, func(c *call) bool {
				write, follows := strings.CutSuffix(c.ID, "n")
				return follows && c.Steps[0].Key == prefix+write && !c.Results[0].shows(write)
			})
			last := pick(e, func(c *call) bool { return c.Final && !c.writes() && c.Steps[0].Key == next.Steps[0].Key })
			last.Results[0].Value = strings.TrimSuffix(next.ID, "n")
		}
	}
	return []spoiling{
		{"a write that lands after its client's read", "own_writes_are_settled", landLate("once/")},
		{"a write that overtakes its client's next", "own_writes_are_settled", landLate("reg/")},
	}
}

// fullResends holds a write up until another client's resend of it has found no room, and room has been freed.
// The first may then apply, so the resend must not have been told that nothing will.
func fullResends(t *trial) {
	value := strings.Repeat("x", 10_000)
	for i := range 4 {
		name := fmt.Sprint("tight", i)
		file := t.dir + "/" + name + ".json"
		sh(t.bin, "invite", "app", name, "--quota", "200KB", "--steward", t.stewards[0], "--out", file)
		run := func(args ...string) (string, int) {
			return t.command(t.appHost[0], time.Minute, append(args, "--app", file, "--timeout", "5s")...)
		}
		db := get(ringcohort.Open(file, ringcohort.Timeout(30*time.Second)))
		stored := 0
		until(time.Minute, func() bool {
			_, err := db.Put(context.Background(), fmt.Sprint("{g}", stored), []byte(value))
			if err == nil {
				stored++
			}
			return codeOf(err) == "full"
		})
		t.phase(fmt.Sprint("a write is held up, with ", stored, " values in a full app"), 0)
		lift, deliver := t.wire.detain(hub)
		ctx, cancel := context.WithCancel(context.Background())
		time.AfterFunc(time.Second, cancel)
		_, err := db.Append(ctx, "{g}new", []byte(value), ringcohort.RequestID("upload"))
		db.Close()
		lift()
		out, status := run("append", "{g}new", value, "--request-id", "upload")
		t.expect("full_is_said", err != nil && status == 76 && strings.Contains(out, "full"), "the first sending gave %v, and the resend status %d: %s", err, status, out)
		for n := range min(stored, 4) {
			run("delete", fmt.Sprint("{g}", n))
		}
		deliver()
		time.Sleep(2 * time.Second)
		out, status = run("append", "{g}new", value, "--request-id", "upload")
		t.expect("full_leaves_the_id_usable", status == 0, "with room, status %d: %s", status, out)
		out, _ = run("get", "{g}new")
		t.expect("exactly_once", strings.Count(out, value) == 1, "three sendings left %d items", strings.Count(out, value))
	}
}

// datedIDs resends adds under ids that the command drew, and under invented ones: within the hour, and when arcs have forgotten their outcomes.
// Only an arc that has done so refuses an invented id, which shows that the wait was long enough. It needs one arc, and clocks that can be set.
func datedIDs(t *trial) {
	run := func(args ...string) (out string, status int) {
		until(time.Minute, func() bool {
			out, status = t.command(t.appHost[0], time.Minute, append(args, "--app", t.app)...)
			return status != 75
		})
		return out, status
	}
	const drawn = 6
	var ids []string
	for range drawn {
		id, status := run("request-id")
		t.expect("dated_ids_apply_once", status == 0, "request-id: %s", id)
		ids = append(ids, id)
	}
	ids = append(ids, "invoice 1", "invoice 2")
	send := func(when string, want int) {
		for i, id := range ids {
			out, status := run("add", fmt.Sprint("dated", i), "1", "--request-id", id)
			sum, _ := run("get", fmt.Sprint("dated", i))
			name := map[bool]string{true: "dated_ids_apply_once", false: "invented_ids_apply_once"}[i < drawn]
			t.expect(name, status == want && sum == "1", "%s, the add under %q gave status %d and %q, and the counter is %s", when, id, status, out, sum)
		}
	}
	send("at first", 0)
	for minute := 1; minute <= 120; minute++ {
		t.skip(time.Minute) // a block ages an id by a minute at most
		run("put", "tick", fmt.Sprint(minute))
		if minute%20 == 0 {
			v := t.voters(1)
			each(v, func(p *peer) { p.kill(); t.start(p) })
			t.phase(fmt.Sprint(minute, " minutes have passed, and ", v, " restarts"), 3)
		}
		if minute == 50 {
			send("after 50 minutes", 0)
		}
	}
	send("after two hours", 76)
}
