//go:build !earlier

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() {
	workloads["frontfollowers"] = func(t *trial) func(context.Context) {
		f := t.newFronts(t.newApp("followed"), 6)
		return f.crashing(t.follow(f.app, func(*ringcohort.Client) groupCalls { return f }))
	}
	workloads["frontemptying"] = func(t *trial) func(context.Context) {
		f := t.newFronts(t.newApp("emptied"), 8)
		return f.crashing(t.empty(openBlank(f.app), f))
	}
}

// anyFront sends each call through one of two gateways or the command line, so cursors and request ids pass between them.
type anyFront struct {
	*trial
	app      string
	gateways []*gateway
}

func (t *trial) newFronts(app string, firstPort int) anyFront {
	return anyFront{t, app, []*gateway{newGateway(t.bin, app, app+".gateway0", firstPort), newGateway(t.bin, app, app+".gateway1", firstPort+1)}}
}

// crashing kills a gateway every few seconds beside some work.
func (f anyFront) crashing(work func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		var killer sync.WaitGroup
		killer.Go(func() {
			repeat(ctx, 4*time.Second, func(int) { fault("kill a gateway"); f.gateways[rand.N(2)].crash() })
		})
		work(ctx)
		killer.Wait()
	}
}

var exitCodes = map[int]ringcohort.Code{3: "not_found", 4: "check_failed", 75: "unavailable", 76: "outcome_unknown"}

// frontCall is one call, as HTTP and as a command.
type frontCall struct {
	method, path string
	header       http.Header
	body         []byte
	args         []string
}

// with adds a parameter and its flag, unless the value is empty or 0.
func (c frontCall) with(name string, value any) frontCall {
	if text := fmt.Sprint(value); text != "" && text != "0" {
		c.path += map[bool]string{true: "&", false: "?"}[strings.Contains(c.path, "?")] + name + "=" + url.QueryEscape(text)
		c.args = append(c.args, "--"+name+"="+text)
	}
	return c
}

// send decodes the answer, or the first page that a command prints.
func (f anyFront) send(c frontCall, reply any) (err error) {
	var body []byte
	if n := rand.N(3); n < 2 {
		body, _, err = f.gateways[n].request(c.method, c.path, timeout, c.header, c.body)
	} else {
		out, status := f.command(hub, 5*time.Minute, append(c.args, "--json", "--app", f.app, "--timeout", timeout.String())...)
		if body = []byte(out); status != 0 {
			err = &ringcohort.Error{Code: exitCodes[status], Message: fmt.Sprint("status ", status, ": ", out)}
		}
	}
	if err != nil {
		return unknownIfHungUp(err)
	}
	return json.NewDecoder(bytes.NewReader(body)).Decode(reply)
}

func unknownIfHungUp(err error) error {
	if _, ok := errors.AsType[hungUp](err); ok {
		return ringcohort.ErrOutcomeUnknown
	}
	return err
}

type jsonPage struct {
	Keys []struct {
		jsonResult
		Kind ringcohort.Kind
	}
	Deleted     []struct{ Key string }
	Cursor      string
	More, Reset bool
}

func (j jsonPage) changes() ringcohort.Changes {
	page := ringcohort.Changes{Cursor: j.Cursor, More: j.More, Reset: j.Reset}
	for _, k := range j.Keys {
		e := ringcohort.Entry{Key: k.Key, Result: k.result()}
		e.Kind = k.Kind
		page.Entries = append(page.Entries, e)
	}
	for _, k := range j.Deleted {
		page.Deleted = append(page.Deleted, k.Key)
	}
	return page
}

func (f anyFront) Changes(_ context.Context, group, cursor string, limit int) (ringcohort.Changes, error) {
	c := frontCall{method: "GET", path: "/v1/changes/" + url.PathEscape(group), args: []string{"changes", group}}.with("since", cursor)
	c.path = c.with("limit", limit).path
	var reply jsonPage
	err := f.send(c, &reply)
	return reply.changes(), err
}

func (f anyFront) Sorted(_ context.Context, group string, r ringcohort.Range) (ringcohort.Page, error) {
	order, flag := "asc", "--sorted"
	if r.Reverse {
		order, flag = "desc", "--reverse"
	}
	c := frontCall{method: "GET", path: "/v1/groups/" + url.PathEscape(group) + "?order=" + order, args: []string{"list", group, flag}}
	var reply jsonPage
	err := f.send(c.with("prefix", r.Prefix).with("after", r.After).with("limit", r.Limit), &reply)
	return ringcohort.Page{Entries: reply.changes().Entries}, err
}

func (f anyFront) DeleteGroup(_ context.Context, group, prefix string) (int, error) {
	var reply struct {
		Count int `json:"deleted_count"`
	}
	err := f.send(frontCall{method: "DELETE", path: "/v1/groups/" + url.PathEscape(group), args: []string{"delete", "--group", group}}.with("prefix", prefix), &reply)
	return reply.Count, err
}

func (f anyFront) Usage(ctx context.Context) (ringcohort.Usage, error) { return f.GroupUsage(ctx, "") }

func (f anyFront) GroupUsage(_ context.Context, group string) (ringcohort.Usage, error) {
	var reply struct {
		Used    uint64   `json:"used_bytes"`
		Missing []string `json:"missing_arcs"`
	}
	err := f.send(frontCall{method: "GET", path: "/v1/usage", args: []string{"usage"}}.with("group", group), &reply)
	return ringcohort.Usage{UsedBytes: reply.Used, MissingArcs: reply.Missing}, err
}

// Names gives the whole group, as Redis's KEYS does.
func (f anyFront) Names(_ context.Context, group, _ string, _ int) (page ringcohort.Page, err error) {
	conn := f.gateways[rand.N(2)].dialRedis()
	defer conn.close()
	keys, _ := conn.do("KEYS", group+"*").([]any)
	if conn.err != nil {
		return page, unknownIfHungUp(conn.err)
	}
	for _, key := range keys {
		page.Entries = append(page.Entries, ringcohort.Entry{Key: key.(string)})
	}
	return page, nil
}

// WatchGroup drops each stream within half a minute, and resumes from its last cursor on the next front.
func (f anyFront) WatchGroup(ctx context.Context, group, cursor string) iter.Seq2[ringcohort.Changes, error] {
	return func(yield func(ringcohort.Changes, error) bool) {
		ctx, end := context.WithCancel(ctx)
		defer end()
		var pages [3]float64
		repeat(ctx, 200*time.Millisecond, func(n int) {
			brief, stop := context.WithTimeout(ctx, rand.N(30*time.Second))
			defer stop()
			f.streamChanges(brief, n%3, group, cursor, func(stream io.Reader) {
				for lines := bufio.NewScanner(stream); ctx.Err() == nil && lines.Scan(); {
					var page struct {
						jsonPage
						Code ringcohort.Code
					}
					if json.Unmarshal(bytes.TrimPrefix(lines.Bytes(), []byte("data: ")), &page) != nil || page.Code == "unavailable" {
						continue // another field of an event, half a line, or a watch that began in an outage
					}
					var err error
					if page.Code != "" {
						err = errors.New(lines.Text())
					} else {
						cursor = page.Cursor
						pages[n%3]++
					}
					if !yield(page.changes(), err) {
						end()
					}
				}
			})
		})
		f.measure("round_reached_its_case", 1, slices.Min(pages[:]), unbounded, "the fewest pages of %s's watch from a gateway or the command, of %v", group, pages)
	}
}

// streamChanges watches through gateway n, or the command if n is 2.
func (f anyFront) streamChanges(ctx context.Context, n int, group, cursor string, read func(io.Reader)) {
	if n == 2 {
		cmd := exec.CommandContext(ctx, f.bin, frontCall{args: []string{"watch", "--group", group, "--json", "--app", f.app}}.with("since", cursor).args...)
		out := get(cmd.StdoutPipe())
		if cmd.Start() == nil {
			read(out)
			_ = cmd.Wait() // it was killed, or it printed why it ended
		}
		return
	}
	req := get(http.NewRequestWithContext(ctx, "GET", "http://"+f.gateways[n].web+"/v1/changes/"+url.PathEscape(group)+"?watch=true", nil))
	req.Header.Set("Authorization", "Bearer "+token)
	if cursor != "" {
		req.Header.Set("Last-Event-ID", cursor)
	}
	if resp, err := web.Do(req); err == nil {
		defer resp.Body.Close()
		read(resp.Body)
	}
}
