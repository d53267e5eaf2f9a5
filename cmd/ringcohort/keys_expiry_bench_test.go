package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/gateway"
	"github.com/lanternfield/ringcohort/gateway/redis"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

// timedFront is one interface's put, with a ttl unless that is 0, and its get.
type timedFront struct {
	name  string
	put   func(key string, ms int64)
	found func(key string) bool
}

func timedFronts(b *testing.B) (*ringcohort.Client, []timedFront) {
	ctx, file := b.Context(), peertest.Start(b, peertest.Config{}).AppFile
	db, err := ringcohort.Open(file, ringcohort.Timeout(time.Minute))
	require.NoError(b, err)
	text, err := os.ReadFile(file)
	require.NoError(b, err)
	phone, err := mobile.Open(string(text), "")
	require.NoError(b, err)
	web := httptest.NewServer(gateway.New(db, "token"))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	go func() { _ = redis.New(db, "token", time.Minute).Serve(ctx, listener) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	b.Cleanup(func() { conn.Close(); web.Close(); phone.Close(); db.Close() })

	replies := bufio.NewScanner(conn)
	say := func(line string) string {
		fmt.Fprint(conn, line, "\r\n")
		if replies.Scan(); replies.Text() == "$1" {
			replies.Scan()
		}
		return replies.Text()
	}
	say("AUTH token")
	request := func(method, path string) int {
		r, _ := http.NewRequestWithContext(ctx, method, web.URL+"/v1/keys/"+path, http.NoBody)
		r.Header.Set("Authorization", "Bearer token")
		response, err := web.Client().Do(r)
		require.NoError(b, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	command := func(line string) error {
		_, parsed, err := parseKeyCommand(line + " --app " + file)
		require.NoError(b, err)
		parsed.BindTo(ctx, (*context.Context)(nil))
		defer func(stdout *os.File) { os.Stdout.Close(); os.Stdout = stdout }(os.Stdout)
		os.Stdout, _ = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
		return parsed.Run()
	}
	with := func(format string, ms int64) string { return strings.Repeat(fmt.Sprintf(format, ms), int(min(ms, 1))) }
	return db, []timedFront{
		{"go", func(key string, ms int64) {
			_, err := db.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpPut, Key: key, TTL: time.Duration(ms) * time.Millisecond}}})
			require.NoError(b, err)
		}, func(key string) bool { _, err := db.Get(ctx, key); return err == nil }},
		{"mobile", func(key string, ms int64) {
			_, err := phone.Transact(`{"ops": [{"op": "put", "value": "v", "key": "`+key+`"`+with(`, "ttl_ms": %d`, ms)+`}]}`, "")
			require.NoError(b, err)
		}, func(key string) bool { _, err := phone.Get(key); return err == nil }},
		{"http", func(key string, ms int64) {
			require.Equal(b, http.StatusNoContent, request("PUT", key+with("?ttl=%dms", ms)))
		}, func(key string) bool { return request("HEAD", key) != http.StatusNotFound }},
		{"redis", func(key string, ms int64) {
			require.Equal(b, "+OK", say("SET "+key+" v"+with(" PX %d", ms)))
		}, func(key string) bool { return say("GET "+key) != "$-1" }},
		{"command", func(key string, ms int64) {
			require.NoError(b, command("put "+key+" v"+with(" --ttl %dms", ms)))
		}, func(key string) bool { return command("get "+key) == nil }},
	}
}

// BenchmarkExpiry gives each interface's median waits, on four real peers.
func BenchmarkExpiry(b *testing.B) {
	_, fronts := timedFronts(b)
	for _, f := range fronts {
		b.Run(f.name, func(b *testing.B) {
			waits := map[string][]float64{}
			timed := func(what string, do func()) { waits[what] = append(waits[what], millisecondsOf(do)) }
			for b.Loop() {
				timed("put", func() { f.put("plain", 0) })
				timed("get", func() { require.True(b, f.found("plain")) })
				timed("ttl-put", func() { f.put("brief", 1) })
				timed("overdue-get", func() { require.False(b, f.found("brief")) })
			}
			for what, all := range waits {
				slices.Sort(all)
				b.ReportMetric(all[len(all)/2], what+"-ms")
			}
		})
	}
}

func millisecondsOf(do func()) float64 {
	began := time.Now()
	do()
	return time.Since(began).Seconds() * 1000
}

// BenchmarkMassExpiry has 100,000 keys of one group lapse in the same millisecond. Each interface then gets one, and the group is listed.
func BenchmarkMassExpiry(b *testing.B) {
	db, fronts := timedFronts(b)
	for b.Loop() {
		var writers errgroup.Group
		writers.SetLimit(8)
		date := time.Now().Add(30 * time.Second)
		for batch := range 1000 {
			var t ringcohort.Txn
			for i := range 100 {
				t.Ops = append(t.Ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint("{s}", 100*batch+i), Value: []byte("v"), ExpiresAt: date})
			}
			writers.Go(func() error { _, err := db.Do(b.Context(), t); return err })
		}
		require.NoError(b, writers.Wait())
		require.True(b, fronts[0].found("{s}0"))
		time.Sleep(time.Until(date) + time.Millisecond)
		writers.Go(func() error {
			page, err := db.List(b.Context(), "s", "", 0)
			b.ReportMetric(time.Since(date).Seconds(), "list-s")
			if len(page.Entries) > len(fronts) {
				b.Error("expired keys were listed")
			}
			return err
		})
		waits := map[string]float64{}
		for i, f := range fronts {
			waits[f.name+"-get-ms"] = millisecondsOf(func() { require.False(b, f.found(fmt.Sprint("{s}", i))) })
			waits[f.name+"-put-ms"] = millisecondsOf(func() { f.put(fmt.Sprint("{s}", i), 0) })
		}
		require.NoError(b, writers.Wait())
		for what, wait := range waits {
			b.ReportMetric(wait, what)
		}
	}
}
