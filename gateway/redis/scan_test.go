package redis

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

var bulkString = regexp.MustCompile(`\$\d+\r\n(.*)\r\n`)

func stringsOf(reply string) (all []string) {
	for _, match := range bulkString.FindAllStringSubmatch(reply, -1) {
		all = append(all, match[1])
	}
	return all
}

func (c caller) scanAll(options ...string) (keys []string) {
	for cursor := ""; cursor != "0"; {
		page := stringsOf(c.send(append([]string{"SCAN", cmp.Or(cursor, "0")}, options...)...))
		cursor, keys = page[0], append(keys, page[1:]...)
	}
	return keys
}

func TestPatternsMatchAsInRedis(t *testing.T) {
	for name, client := range map[string]Client{"map": &wholetest.Memory{}, "ring": wholetest.Ring(t)} {
		theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, client))
		random := rand.New(rand.NewPCG(5, 6))
		spell := func(pieces string) (text string) {
			all := strings.Fields(pieces)
			for range 1 + random.IntN(4) {
				text += all[random.IntN(len(all))]
			}
			return text
		}
		for i := range 150 {
			words := []string{[]string{"SET", "RPUSH", "INCRBY"}[i%3], spell("a b c {g} { } - ] * \\ é"), "1"}
			require.Equal(t, theirs.send(words...), ours.send(words...))
		}
		for range map[string]int{"map": 3000, "ring": 100}[name] {
			pattern := spell(`a b * * * ? {g} { } [a-c] [^a] [ ] ^ - \ \*`)
			require.ElementsMatch(t, stringsOf(theirs.send("KEYS", pattern)), stringsOf(ours.send("KEYS", pattern)), pattern)
			options := []string{"MATCH", pattern, "COUNT", fmt.Sprint(20 + random.IntN(200)), "TYPE", []string{"list", "string"}[random.IntN(2)]}[:2+2*random.IntN(3)]
			require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(theirs.scanAll(options...)))), ours.scanAll(options...), options)
		}
		for _, bad := range []string{"SCAN x", "SCAN 0 COUNT 0", "SCAN 0 COUNT x", "SCAN 0 MATCH", "SCAN 0 NO x", "KEYS", "FLUSHDB x"} {
			require.Equal(t, theirs.say(bad), ours.say(bad), bad)
		}
		require.Contains(t, ours.say("SCAN 17"), "invalid cursor")
	}
}

func TestAScanGivesEachKeyOnceWhileItsReaderDeletes(t *testing.T) {
	c := login(t, serve(t, wholetest.Ring(t)))
	var want, got []string
	for batch := range 30 {
		words := []string{"MSET"}
		for i := range 100 {
			key := fmt.Sprintf("{g%d}%d", batch%2*batch, 100*batch+i)
			words, want = append(words, key, "v"), append(want, key)
		}
		c.send(words...)
	}
	for cursor := ""; cursor != "0"; {
		reply := c.send("SCAN", cmp.Or(cursor, "0"), "COUNT", "1000")
		page := stringsOf(c.send("SCAN", cmp.Or(cursor, "0"), "COUNT", "1000"))
		require.Equal(t, stringsOf(reply)[1:], page[1:], "a call can be repeated")
		if cursor, got = page[0], append(got, page[1:]...); len(page) > 1 {
			require.Equal(t, fmt.Sprintf(":%d\r\n", len(page)-1), c.send(append([]string{"UNLINK"}, page[1:]...)...))
		}
	}
	require.Equal(t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got)))
}

func TestFlushMustBeAllowed(t *testing.T) {
	s := &session{Server: New(wholetest.Ring(t), "", 20*time.Second), authorised: true}
	s.trail.unheard = s.unheard
	say := func(command string) any { return s.handle(context.Background(), bytes.Fields([]byte(command))) }
	say("MSET a 1 b 2 {g}c 3")
	require.Contains(t, say("FLUSHDB"), "--allow-flush")
	require.Len(t, say("KEYS *"), 3)
	s.AllowFlush = true
	say("MULTI")
	require.Contains(t, say("FLUSHDB"), "cannot be part")
	say("DISCARD")
	require.Equal(t, ok, say("FLUSHDB"))
	require.Empty(t, say("KEYS *"))
}
