// Command local is the Go side of clients/typescript/test/measure-local.ts, and makes the calls of timeLocal there.
//
//	local go|mobile DEVICE_FILE fill|reopen GROUP DIR
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/mobile"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// front is a copy's calls through one interface.
type front struct {
	find         func(after string, limit int, field, text string)
	get          func(key string)
	put          func(key, value string)
	status, sync func()
	close        func()
}

func inGo(file, group, dir string) func() front {
	db := must(ringcohort.Open(file, ringcohort.Remember(""), ringcohort.Timeout(time.Minute)))
	return func() front {
		l := must(db.Local(group, dir))
		return front{
			find: func(after string, limit int, field, text string) {
				q := ringcohort.Query{After: after, Limit: limit}
				if field != "" {
					q.Where = append(q.Where, ringcohort.Contains(text, field))
				}
				must(l.Find(q))
			},
			get:    func(key string) { _, _, err := l.Get(key); check(err) },
			put:    func(key, value string) { must(l.Put(key, []byte(value))) },
			status: func() { must(l.Status()) }, sync: func() { check(l.Sync(context.Background())) }, close: l.Close,
		}
	}
}

func onPhone(file, group, dir string) func() front {
	db := must(mobile.OpenWithTimeout(string(must(os.ReadFile(file))), "", 60_000))
	return func() front {
		l := must(db.Local(group, dir))
		return front{
			find: func(after string, limit int, field, text string) {
				where := ""
				if field != "" {
					where = fmt.Sprintf(`{"field": %q, "contains": %q}`, field, text)
				}
				must(l.Find(fmt.Sprintf(`{"after": %q, "limit": %d, "where": [%s]}`, after, limit, where)))
			},
			get:    func(key string) { must(l.Get(key)) },
			put:    func(key, value string) { must(l.Put(key, []byte(value))) },
			status: func() { must(l.Status()) }, sync: func() { check(l.Sync()) }, close: l.Close,
		}
	}
}

func main() {
	took := map[string][]float64{}
	timed := func(name string, work func()) {
		began := time.Now()
		work()
		took[name] = append(took[name], time.Since(began).Seconds()*1000)
	}
	defer func() { check(json.NewEncoder(os.Stdout).Encode(took)) }()
	file, phase, group, dir := os.Args[2], os.Args[3], os.Args[4], os.Args[5]
	var open func() front
	var l front
	timed("start the client", func() {
		open = map[string]func(_, _, _ string) func() front{"go": inGo, "mobile": onPhone}[os.Args[1]](file, group, dir)
	})
	defer func() { l.close() }()
	if phase == "fill" {
		timed("fill", func() { l = open(); l.sync() })
		timed("first search ever", func() { l.find("", 100, "name", "q") })
		time.Sleep(1500 * time.Millisecond)
		return
	}
	timed("open, and a page of 20", func() { l = open(); l.find("", 20, "", "") })
	time.Sleep(time.Second)
	timed("first search, with no hit, 1 s after opening", func() { l.find("", 20, "name", "q") })
	timed("first search of a new field", func() { l.find("", 100, "skills", "q") })
	tag := "{" + group + "}"
	for i := range 7 {
		timed("search, with no hit", func() { l.find("", 20, "name", fmt.Sprint("q", i)) })
		timed("search, with many", func() { l.find("", 20, "name", "an") })
		timed("page of 1,000", func() { l.find(tag+"A", 1000, "", "") })
		timed("get", func() { l.get(tag + "~one") })
		timed("status", l.status)
		timed("sync, with no news", l.sync)
		timed("put", func() { l.put(tag+"~one", "small") })
		timed("sync, after it", l.sync)
	}
	timed("put 1 MB", func() { l.put(tag+"~one", strings.Repeat("x", 1_000_000)) })
	l.sync()
	timed("1,000 puts, and sync", func() {
		for i := range 1000 {
			timed("put, among them", func() { l.put(fmt.Sprint(tag, "~", i), strings.Repeat("x", 100)) })
		}
		l.sync()
	})
	db := must(ringcohort.Open(file, ringcohort.Remember("")))
	defer db.Close()
	must(db.DeleteGroup(context.Background(), group, tag+"~"))
}
