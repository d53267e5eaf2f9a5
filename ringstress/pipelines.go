package main

import (
	"context"
	"flag"
	"fmt"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort"
)

// pipelines uses the Redis front as stock clients do: they send all of a batch before they read, and send it again if that takes 5 s.
func init() {
	scenarios["pipelines"] = func(*flag.FlagSet) func() bool {
		return func() bool {
			s := shape{peers: 9, cohort: 7, standbys: 2, arcPeers: 4, hosts: true, wan: weather{delay: 10 * time.Millisecond, jitter: 6 * time.Millisecond}}
			r, v := newRing("pipelines", s), verdicts{}
			defer r.close()
			g, db := newGateway(r.bin, r.app, r.dir+"/gateway.log", 0), r.open()
			defer db.Close()
			pipelineInTime(g, db, v)
			pipelineInOrder(g, v)
			longPipeline(g, v)
			stopUnderLoad(g, db, v)
			return v.print()
		}
	}
}

// pipeline gives the replies that came before the first error, or the limit.
func (r *resp) pipeline(limit time.Duration, commands [][]string) (replies []any) {
	var out []byte
	for _, words := range commands {
		out = append(out, encode(words)...)
	}
	must(r.SetDeadline(time.Now().Add(limit)))
	_, _ = r.Write(out) // a failure shows in the read
	for range commands {
		reply := r.read()
		if r.err != nil {
			break
		}
		replies = append(replies, reply)
	}
	return replies
}

func counterOf(db *ringcohort.Client, key string) int64 {
	var got ringcohort.Result
	var err error
	if _, ok := until(time.Minute, func() bool { got, err = db.Get(context.Background(), key); return answered(codeOf(err)) }); !ok {
		panic(err)
	}
	return got.Number
}

// pipelineInTime raises 1,000 counters with go-redis's defaults: 5 s for the batch, and three retries.
func pipelineInTime(g *gateway, db *ringcohort.Client, v verdicts) {
	commands := make([][]string, 1000)
	for i := range commands {
		commands[i] = []string{"INCRBY", account(i), "10"}
	}
	var replies []any
	for try := 0; try < 4 && len(replies) < len(commands); try++ {
		r := g.dialRedis()
		replies = r.pipeline(5*time.Second, commands)
		r.close()
		say("a pipeline of %d got %d replies: %v", len(commands), len(replies), r.err)
	}
	v.check("pipeline_is_answered", len(replies) == len(commands), "%d of %d replies, at the fourth try", len(replies), len(commands))
	sums := make([]int64, len(commands))
	parallel(16, len(sums), func(i int) { sums[i] = counterOf(db, account(i)) })
	for i, sum := range sums {
		v.check("exactly_once", sum == 10 || sum == 0 && i >= len(replies), "%s is %d after one pipeline's INCRBY 10", account(i), sum)
	}
}

// pipelineInOrder wants each command to see those before it, and none after.
func pipelineInOrder(g *gateway, v verdicts) {
	var commands [][]string
	var want []string
	for i := range 60 {
		key, value, count := fmt.Sprint("v", i%3), fmt.Sprint(i), fmt.Sprint(i+1)
		commands = append(commands, []string{"SET", key, value}, []string{"GET", key}, []string{"INCR", "n"}, []string{"GET", "n"})
		want = append(want, "OK", value, count, count)
	}
	r := g.dialRedis()
	defer r.close()
	replies := r.pipeline(2*time.Minute, commands)
	v.check("pipeline_is_answered", r.err == nil, "after %d of %d replies: %v", len(replies), len(commands), r.err)
	for i, reply := range replies {
		v.check("pipeline_in_order", reply == want[i], "command %d, %v, gave %v and not %s", i, commands[i], reply, want[i])
	}
}

// longPipeline has more in each direction than sockets hold. It must be answered, or refused with a reason.
func longPipeline(g *gateway, v verdicts) {
	var commands [][]string
	for i := range 1000 {
		key := fmt.Sprint("fat", i)
		commands = append(commands, []string{"SET", key, string(padded(key))}, []string{"GET", key})
	}
	r := g.dialRedis()
	defer r.close()
	replies := r.pipeline(2*time.Minute, commands)
	_, refused := r.err.(*ringcohort.Error)
	v.check("pipeline_is_answered", r.err == nil || refused, "after %d of %d long replies: %v", len(replies), len(commands), r.err)
	for i := 1; i < len(replies); i += 2 {
		v.check("pipeline_in_order", replies[i] == commands[i-1][2], "%v gave another value", commands[i])
	}
}

// stopUnderLoad wants a gateway that is told to stop to answer each write that it applies.
func stopUnderLoad(g *gateway, db *ringcohort.Client, v verdicts) {
	var acknowledged [20]int64
	var doubtful [len(acknowledged)]bool
	time.AfterFunc(3*time.Second, func() { g.proc.signal(syscall.SIGTERM) })
	parallel(len(acknowledged), len(acknowledged), func(i int) {
		r := g.dialRedis()
		defer r.close()
		for r.do("INCR", fmt.Sprint("stop", i)); r.err == nil; r.do("INCR", fmt.Sprint("stop", i)) {
			acknowledged[i]++
		}
		doubtful[i] = codeOf(r.err) == "unknown"
	})
	<-g.proc.done
	time.Sleep(time.Second)
	for i := range acknowledged {
		got, told := counterOf(db, fmt.Sprint("stop", i)), acknowledged[i]
		v.check("stopping_gateway_answers", got == told || got == told+1 && doubtful[i], "%d INCRs were answered, and %d applied", told, got)
	}
}
