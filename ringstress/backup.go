package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
)

// command runs the CLI on a host, and kills it at the limit. Its status is then -1.
func (r *ring) command(on *host, limit time.Duration, args ...string) (out string, status int) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	argv := on.wrap(append([]string{r.bin}, args...)...)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir = r.dir
	text, _ := cmd.CombinedOutput()
	log := get(os.OpenFile(r.dir+"/commands.log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
	defer log.Close()
	fmt.Fprintf(log, "%.1f $ %s\n%sstatus %d\n", (now() - began).Seconds(), strings.Join(args, " "), text, cmd.ProcessState.ExitCode())
	return strings.TrimSpace(string(text)), cmd.ProcessState.ExitCode()
}

var hub = &host{ip: hubIP}

func stockKey(i int) string { return fmt.Sprint("stock/", i) }

// stock saves records of 1.5 kB on average.
func stock(db *ringcohort.Client, records int) {
	parallel(32, records, func(i int) {
		must(insist(db, stockKey(i), ringcohort.Op{Kind: ringcohort.OpPut, Key: stockKey(i), Value: record(stockKey(i))}))
	})
}

func (t *trial) intact(db *ringcohort.Client, records int) {
	wrong := unreadable(db, records)
	t.expect("stock_intact", wrong == 0, "%d of %d records are wrong or unreadable", wrong, records)
}

// unreadable reads back what stock saved.
func unreadable(db *ringcohort.Client, records int) int64 {
	var wrong atomic.Int64
	parallel(32, records, func(i int) {
		var got ringcohort.Result
		var err error
		until(30*time.Second, func() bool {
			got, err = db.Get(context.Background(), stockKey(i))
			return answered(codeOf(err)) || wrong.Load() > 0
		})
		if !bytes.Equal(got.Value, record(stockKey(i))) {
			wrong.Add(1)
		}
	})
	return wrong.Load()
}

// export is what one finished export held.
type export struct {
	Balances    []int64
	History     []string // "ID FROM TO AMOUNT"
	SavedBefore []string // the last transfers that were answered before the command began
	Still       int      // keys that never change and are as they were written
	Other       int
	Copy        string // what became of importing it into another app and exporting that: "", "same" or "differs"
}

const (
	bookAccounts = 20
	bookRecords  = 1500
	stillKeys    = bookRecords + 4 // with three values of 1 MiB and a list of 3,000 items
)

// exports backs up an app over and over while it makes transfers, and restores each backup in turn into another.
// Commands are killed at random, and run again as the manual says.
func exports(t *trial) func(context.Context) {
	app, spare := t.newApp("books"), t.newApp("spare")
	db := get(ringcohort.Open(app))
	stock(db, bookRecords)
	for i := range 3 {
		key := fmt.Sprint("big", i)
		must(insist(db, key, ringcohort.Op{Kind: ringcohort.OpPut, Key: key, Value: padded(key)}))
	}
	for batch := range 30 {
		must(insist(db, fmt.Sprint("still", batch), batchOf("still", batch)...))
	}
	for i := range bookAccounts {
		must(insist(db, account(i), ringcohort.Op{Kind: ringcohort.OpAdd, Key: account(i), Amount: opening}))
	}
	statuses := map[string]int{}
	finish := func(args ...string) bool {
		for try := 0; try < 40; try++ {
			limit := 3 * time.Minute
			if try < 2 && rand.N(2) == 0 {
				limit = 100*time.Millisecond + rand.N(1500*time.Millisecond)
			}
			out, status := t.command(hub, limit, args...)
			statuses[fmt.Sprint(args[0], " ", status)]++
			t.expect("backup_fails_retryably", status <= 0 || status == 75 || status == 76, "%v: status %d: %s", args, status, out)
			if status == 0 {
				return true
			}
			time.Sleep(time.Second)
		}
		return t.expect("backup_finishes", false, "%v failed 40 times", args)
	}
	return func(ctx context.Context) {
		defer db.Close()
		var mu sync.Mutex
		var saved []string
		var payers sync.WaitGroup
		defer payers.Wait()
		for payer := range 3 {
			payers.Go(func() {
				for n := 0; ctx.Err() == nil; n++ {
					pair, amount := rand.Perm(bookAccounts), 1+rand.Int64N(60)
					item := fmt.Sprint("t", payer, ".", n, " ", pair[0], " ", pair[1], " ", amount)
					if insist(db, item, ringcohort.Op{Kind: ringcohort.OpAdd, Key: account(pair[0]), Amount: -amount, Min: new(int64(0))},
						ringcohort.Op{Kind: ringcohort.OpAdd, Key: account(pair[1]), Amount: amount}, ringcohort.Op{Kind: ringcohort.OpAppend, Key: "history", Value: []byte(item)}) == nil {
						mu.Lock()
						saved = append(saved, item)
						mu.Unlock()
					}
					time.Sleep(250 * time.Millisecond)
				}
			})
		}
		for n := 0; ctx.Err() == nil; n++ {
			mu.Lock()
			before := slices.Clone(saved[max(0, len(saved)-20):])
			mu.Unlock()
			if !finish("export", "--app", app, "--out", "books.jsonl") {
				continue
			}
			file := get(os.ReadFile(t.dir + "/books.jsonl"))
			x := readExport(file)
			x.SavedBefore = before
			if n%2 == 0 && finish("import", "books.jsonl", "--app", spare, "--overwrite") && finish("export", "--app", spare, "--out", "spare.jsonl") {
				if x.Copy = "same"; !bytes.Equal(file, get(os.ReadFile(t.dir+"/spare.jsonl"))) {
					x.Copy = "differs"
					sh("cp", "--backup=numbered", t.dir+"/books.jsonl", t.dir+"/spare.jsonl", outDir)
				}
			}
			t.watch.Lock()
			t.e.Exports = append(t.e.Exports, x)
			t.watch.Unlock()
			time.Sleep(3 * time.Second)
		}
		say("backup commands, by status: %v", statuses)
	}
}

func readExport(file []byte) export {
	x := export{Balances: make([]int64, bookAccounts)}
	for line := range bytes.Lines(file) {
		var j jsonResult
		must(json.Unmarshal(line, &j))
		var n int
		switch _, err := fmt.Sscanf(j.Key, "account/%d", &n); {
		case err == nil:
			x.Balances[n] = j.Number
		case j.Key == "history":
			for _, item := range j.Items {
				x.History = append(x.History, item.Value)
			}
		case j.Key == "still" && inSequence(j.result().Items) == 3000 && len(j.Items) == 3000,
			strings.HasPrefix(j.Key, "big") && bytes.Equal(j.bytes(), padded(j.Key)), bytes.Equal(j.bytes(), record(j.Key)):
			x.Still++
		default:
			x.Other++
		}
	}
	return x
}

// bigValues are registers of exactly 1 MiB, judged with the workers' own.
func bigValues(t *trial) func(context.Context) {
	t.logs = append(t.logs, t.dir+"/big.jsonl")
	rec, db := newRecorder(t.app, t.dir+"/big.jsonl", hubSide), t.open()
	ways := []any{db, newGateway(t.bin, t.app, t.dir+"/big.gateway", 0)}
	return func(ctx context.Context) {
		defer db.Close()
		parallel(3, 3, func(client int) {
			for n := 0; ctx.Err() == nil; n++ {
				front, id := rand.N(3), fmt.Sprint("big", client, ".", n)
				c := call{ID: id, Kind: "reg", Front: []string{"", "http", "redis"}[front], Steps: []step{{F: "get", Key: fmt.Sprint("reg/big", rand.N(8))}}}
				if rand.N(3) == 0 {
					c.Steps[0].F, c.Steps[0].Value = "put", id
				}
				for c = rec.do(ways[min(front, 1)], c, timeout); c.Code == "unknown" && c.Front != "redis" && c.Try < 20; {
					c.Try++
					c = rec.do(ways[min(front, 1)], c, timeout)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

// longRead is one Get of a list that grows by numbered items, 100 at a time.
type longRead struct {
	Length, InSequence int
	Least, Most        int // items saved before it began, and sent before it ended
}

func batchOf(key string, batch int) (ops []ringcohort.Op) {
	for i := range 100 {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpAppend, Key: key, Value: numbered(batch*100 + i)})
	}
	return ops
}

func numbered(i int) []byte { return fmt.Appendf(nil, "%0400d", i) }

func inSequence(items []ringcohort.Item) (n int) {
	for n < len(items) && bytes.Equal(items[n].Value, numbered(n)) {
		n++
	}
	return n
}

func longList(t *trial) func(context.Context) {
	db := get(ringcohort.Open(t.newApp("long")))
	var sent, saved atomic.Int64
	grow := func() {
		if batch := int(sent.Add(100)/100 - 1); insist(db, fmt.Sprint("batch", batch), batchOf("long", batch)...) == nil {
			saved.Add(100)
		}
	}
	for range 200 {
		grow()
	}
	return func(ctx context.Context) {
		defer db.Close()
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(3 * time.Second) {
				grow()
			}
		})
		for ; ctx.Err() == nil; time.Sleep(5 * time.Second) {
			least := saved.Load()
			if got, err := db.Get(context.Background(), "long"); answered(codeOf(err)) {
				t.watch.Lock()
				t.e.LongReads = append(t.e.LongReads, longRead{len(got.Items), inSequence(got.Items), int(least), int(sent.Load())})
				t.watch.Unlock()
			}
		}
	}
}

func checkBackups(e *evidence, v verdicts) {
	var earlier []string
	for n, x := range e.Exports {
		replayed := slices.Repeat([]int64{opening}, bookAccounts)
		for _, item := range x.History {
			var id string
			var from, to, amount int64
			get(fmt.Sscan(item, &id, &from, &to, &amount))
			replayed[from], replayed[to] = replayed[from]-amount, replayed[to]+amount
		}
		v.check("export_of_one_instant", slices.Equal(replayed, x.Balances), "export %d has balances %v, and its history makes %v", n, x.Balances, replayed)
		fresh := !slices.ContainsFunc(x.SavedBefore, func(item string) bool { return !slices.Contains(x.History, item) })
		extends := len(x.History) >= len(earlier) && slices.Equal(x.History[:len(earlier)], earlier)
		v.check("export_complete", fresh && extends && x.Still == stillKeys && x.Other == 0,
			"export %d: has every saved transfer %v, extends the last %v, %d of %d still keys, %d others", n, fresh, extends, x.Still, stillKeys, x.Other)
		if earlier = x.History; x.Copy != "" {
			v.check("import_restores", x.Copy == "same", "export %d, imported and exported again, %s", n, x.Copy)
		}
	}
	for _, r := range e.LongReads {
		v.check("long_list_whole", r.InSequence == r.Length && r.Length%100 == 0 && r.Least <= r.Length && r.Length <= r.Most, "%+v", r)
	}
}
