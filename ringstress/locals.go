//go:build !earlier

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
)

// Each side has a local copy of one group, which two processes share. They queue writes and read it, and keep being killed.
//
// A write leaves a key of its own and adds to its shelf's total, so any one instant has as many keys as that says. Some also
// edit one record, and name the value that they saw there.

const (
	shop       = "shop"
	shopRecord = "{shop}record"
	shopClock  = "{shop}clock"
	shelfFor   = 20 * time.Second
)

// tabNote is a line of a process's log: a write that it was about to queue, one that it has queued, or a read.
type tabNote struct {
	Write, Saw string `json:",omitempty"`
	Edits      bool   `json:",omitempty"`
	Queued     uint64 `json:",omitempty"`

	Keys, Total, Clock int64
	AsOf               time.Time `json:",omitzero"`
	Err                string    `json:",omitempty"`
}

func init() {
	workloads["locals"] = locals
	scenarios["tab"] = func(flags *flag.FlagSet) func() bool {
		app, dir, name := flags.String("app", "", ""), flags.String("dir", "", ""), flags.String("name", "", "")
		return func() bool {
			l := get(openBlank(*app).Local(shop, *dir))
			log := json.NewEncoder(get(os.OpenFile(*dir+".jsonl", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)))
			for n := 0; ; n++ {
				useTab(l, fmt.Sprint(*name, ".", n), func(note tabNote) { must(log.Encode(note)) })
				time.Sleep(rand.N(time.Second))
			}
		}
	}
}

func useTab(l *ringcohort.Local, id string, note func(tabNote)) {
	shelf := fmt.Sprint("{shop}", int64(now()/shelfFor), "/")
	page, err := l.Find(ringcohort.Query{Prefix: shelf, Limit: 1000})
	clock, asOf, clockErr := l.Get(shopClock)
	record, _, recordErr := l.Get(shopRecord)
	if err = cmp.Or(err, clockErr, recordErr); err != nil {
		note(tabNote{Err: err.Error()})
		return
	}
	read := tabNote{Clock: clock.Number, AsOf: asOf}
	for _, e := range page.Entries {
		if read.Total += e.Number; e.Key != shelf+"total" {
			read.Keys++
		}
	}
	note(read)
	write := tabNote{Write: shelf + id, Edits: rand.N(12) == 0, Saw: string(record.Value)}
	txn := ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpPut, Key: write.Write, Value: padded(id)}, {Kind: ringcohort.OpAdd, Key: shelf + "total", Amount: 1}}}
	if write.Edits {
		txn.Checks = []ringcohort.Check{{Key: shopRecord, Version: &record.Version}}
		txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: shopRecord, Value: []byte(write.Write)})
	}
	note(write)
	if write.Queued, err = l.Queue(txn); err != nil {
		write.Err = err.Error()
	}
	note(write)
}

func locals(t *trial) func(context.Context) {
	app := t.newApp("shop")
	dir := func(side int) string { return fmt.Sprint(t.dir, "/local", side) }
	return func(ctx context.Context) {
		db := openBlank(app)
		defer db.Close()
		var tabs [2 * sides]*proc
		started := 0
		start := func(i int) {
			started++
			tabs[i] = spawn(t.dir+"/tabs.log", t.appHost[i/2].wrap(get(os.Executable()), "tab", "-app", app, "-dir", dir(i/2), "-name", fmt.Sprint("t", started))...)
		}
		stop := func(i int) {
			t.expect("no_crashes", !tabs[i].exited(), "a process with a local copy: %v", tabs[i].cmd.ProcessState)
			tabs[i].kill()
		}
		for i := range tabs {
			start(i)
		}
		var ticks []time.Time // when each add to the clock had been saved
		repeat(ctx, time.Second, func(n int) {
			i := rand.N(len(tabs))
			fault("kill an app")
			stop(i)
			start(i)
			must(insist(db, fmt.Sprint("tick", n), ringcohort.Op{Kind: ringcohort.OpAdd, Key: shopClock, Amount: 1}))
			ticks = append(ticks, time.Now())
		})
		for i := range tabs {
			stop(i)
		}
		var clashes [sides][]ringcohort.Clash
		parallel(sides, sides, func(side int) {
			l := get(db.Local(shop, dir(side)))
			t.persist("a sync", l.Sync)
			clashes[side] = get(l.Status()).Clashes
			l.Close()
		})
		saved := t.readShop(db)
		saw := map[string]string{}
		for side := range sides {
			maps.Copy(saw, t.judgeTabs(dir(side), saved, clashes[side], ticks))
		}
		t.judgeShop(saved, saw)
	}
}

func (t *trial) readShop(db *ringcohort.Client) map[string]ringcohort.Entry {
	saved := map[string]ringcohort.Entry{}
	for page := (ringcohort.Page{Next: ""}); ; {
		cursor := page.Next
		t.persist("a listing", func(ctx context.Context) (err error) { page, err = db.List(ctx, shop, cursor, 200); return err })
		for _, e := range page.Entries {
			saved[e.Key] = e
		}
		if page.Next == "" {
			return saved
		}
	}
}

// judgeTabs goes through one copy's log. It gives what each edit of the record saw there.
func (t *trial) judgeTabs(dir string, saved map[string]ringcohort.Entry, clashes []ringcohort.Clash, ticks []time.Time) (saw map[string]string) {
	saw, clashed := map[string]string{}, map[string]bool{}
	for _, clash := range clashes {
		clashed[clash.Txn.Ops[0].Key] = true
		t.expect("only_edits_clash", codeOf(clash.Err) == "check_failed" && len(clash.Txn.Ops) == 3, "%s: %v", clash.Txn.Ops[0].Key, clash.Err)
	}
	var applied []tabNote
	for line := range bytes.Lines(get(os.ReadFile(dir + ".jsonl"))) {
		var note tabNote
		must(json.Unmarshal(line, &note))
		_, found := saved[note.Write]
		switch {
		case !t.expect("local_calls_succeed", note.Err == "", "%s", note.Err):
		case note.Write == "":
			due, _ := slices.BinarySearchFunc(ticks, note.AsOf, time.Time.Compare)
			t.expect("local_reads_of_one_instant", note.Keys == note.Total, "%d keys, and a total of %d", note.Keys, note.Total)
			t.expect("local_reads_are_as_of", note.Clock >= int64(due), "the clock is %d as of %v, when %d adds had been saved", note.Clock, note.AsOf, due)
		case note.Queued == 0 && note.Edits:
			saw[note.Write] = note.Saw
		case note.Queued != 0:
			if t.expect("queued_applies_or_clashes", found != clashed[note.Write], "%s: applied %v, clashed %v", note.Write, found, clashed[note.Write]); found {
				applied = append(applied, note)
			}
		}
	}
	slices.SortFunc(applied, func(a, b tabNote) int { return cmp.Compare(a.Queued, b.Queued) })
	for i := 1; i < len(applied); i++ {
		a, b := applied[i-1], applied[i]
		t.expect("queued_in_order", a.Queued < b.Queued && saved[a.Write].Version < saved[b.Write].Version, "%s did not apply before %s", a.Write, b.Write)
	}
	t.measure("round_reached_its_case", 1, float64(len(clashes)), unbounded, "clashes")
	return saw
}

// judgeShop wants each shelf's total right, and each edit of the record to have seen the one before.
func (t *trial) judgeShop(saved map[string]ringcohort.Entry, saw map[string]string) {
	surplus, last := map[string]int64{}, ""
	for _, e := range slices.SortedFunc(maps.Values(saved), func(a, b ringcohort.Entry) int { return cmp.Compare(a.Version, b.Version) }) {
		if shelf, name, shelved := strings.Cut(e.Key, "/"); name == "total" {
			surplus[shelf] += e.Number
		} else if shelved {
			surplus[shelf]--
		}
		if seen, edits := saw[e.Key]; edits {
			t.expect("nothing_overwritten_unseen", seen == last, "%s saw %q, and replaced %q", e.Key, seen, last)
			last = e.Key
		}
	}
	for shelf, n := range surplus {
		t.expect("queued_applies_once", n == 0, "the total of %s is out by %d", shelf, n)
	}
}
