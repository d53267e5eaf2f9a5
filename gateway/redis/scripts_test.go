package redis

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// send is say, for words that may hold spaces.
func (c caller) send(words ...string) string {
	if _, err := c.Write(redcon.AppendAny(nil, words)); err != nil {
		return err.Error()
	}
	return c.hear()
}

var scriptError = regexp.MustCompile(`(?m)^(-[A-Z]+) .*`)

// gist leaves an error only its code, since Redis adds a script's hash and line.
func gist(reply string) string { return scriptError.ReplaceAllString(roughly(reply), "$1") }

func TestScriptsMatchRedis(t *testing.T) {
	theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, &wholetest.Memory{}))
	same := func(words ...string) {
		assert.Equal(t, gist(theirs.send(words...)), gist(ours.send(words...)), "%q", words)
	}
	for _, protocol := range []string{"2", "3"} {
		theirs.send("HELLO", protocol)
		ours.send("HELLO", protocol)
		for _, source := range []string{
			"", "return", "return nil", "return true", "return false", "return 3.99", "return -3.99", "return 'a\\0b'", "return {}", "return {1, 'a', {2, {}}, false, true, nil, 5}",
			"return {KEYS[1], ARGV[1], #KEYS, #ARGV, ARGV[2] + 1}", "return {ok = 'fine'}", "return {err = 'MINE x'}", "return redis.error_reply('MINE y')", "return redis.status_reply('A')",
			"return redis.sha1hex('')", "return 1 .. 2.5 .. 'x' .. 1e15 .. 1/3", "return tostring(1700000000000) .. tostring(0.1 + 0.2) .. tostring(nil)", "return 'a' .. nil", "return 'a' .. {}",
			"return tonumber('1e3') + tonumber('0x10') + tonumber(' 5 ')", "return {tonumber('x') == nil, tonumber(false) == nil, tonumber('12', 16)}",
			"return nothing", "x = 1", "return os.time()", "return io", "return require('os')", "return dofile('x')", "error('mine')", "error({err = 'MINE z'})", "return +", "return redis.call()",
			"return redis.call('nope')", "return redis.call('get')", "return redis.call('get', {})", "return redis.call('multi')", "return redis.call('eval', '', 0)", "return redis.pcall('incrby', KEYS[1], 'x').err",
			"return {redis.call('set', KEYS[1], 0.1).ok, redis.call('get', KEYS[1])}", "redis.call('set', KEYS[1], 1e15); return redis.call('incr', KEYS[1]) .. ''",
			"redis.call('del', KEYS[1]); return type(redis.call('get', KEYS[1]))", "return #redis.call('time')", "redis.log(redis.LOG_WARNING, 'x'); return redis.replicate_commands()",
			"return {string.gsub('hello', 'l', '%0%0'), (('a b'):gsub('%w', {a = 'x'})), (('ab'):gsub('(a)(b)', function(a, b) return b .. a end))}",
			"return {string.format('%5.2f %d %s %%', 1.5, 3, 'x'), ('ab'):rep(3), table.concat({1, 'b'}, ', '), string.match('k:12', '(%d+)')}",
			"local t = {3, 1, 2}; table.sort(t); return {math.max(unpack(t)), math.floor(-1.5), select('#', 1, 2), 7 % -3, t}",
			"local function f(...) return 'a' .. ... end; return f('b', 'c')",
		} {
			same("EVAL", source, "1", "k", "a", "5")
		}
	}
	for _, words := range [][]string{
		{"EVAL", "return 1", "x"}, {"EVAL", "return 1", "-1"}, {"EVAL", "return 1", "1"}, {"EVALSHA", hashOf("return 7"), "0"}, {"SCRIPT", "LOAD", "return 7"},
		{"EVALSHA", strings.ToUpper(hashOf("return 7")), "0"}, {"SCRIPT", "EXISTS", hashOf("return 7"), "x"}, {"SCRIPT", "FLUSH"}, {"EVALSHA_RO", hashOf("return 7"), "0"},
		{"SCRIPT", "LOAD", "return +"}, {"EVAL_RO", "return redis.call('del', KEYS[1])", "1", "k"},
	} {
		same(words...)
	}

	random := rand.New(rand.NewPCG(3, 4))
	for range 6000 {
		words := strings.Fields(randomCommand(random))
		if random.IntN(20) == 0 {
			words = []string{"GETDEL", "a"}
		}
		if c, _ := callOf(words); c.run != nil && random.IntN(3) > 0 {
			words = append([]string{"EVAL", "return redis.pcall(unpack(ARGV))", "4", "a", "b", "c", "{g}d"}, words...)
		}
		if !strings.Contains(strings.Join(words, " "), "92233720368547758") { // Lua's numbers cannot hold it
			same(words...)
		}
	}
}

func TestABadScriptChangesNothing(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	c.say("RPUSH list a b")
	for bad, said := range map[string]string{
		"error('oops')":              "oops",
		"redis.call('get', 'other')": "only the keys in its KEYS",
		"redis.call('get', KEYS[2])": "WRONGTYPE",
		"while true do end":          "100 ms",
		"while true do pcall(function() while true do end end) end":           "100 ms",
		"local t = {}; for i = 1, 1e9 do t[i] = {[4e6] = 1} end":              "100 ms",
		"local s = 'x'; while true do s = s .. s .. s .. s end":               "limit",
		"return string.rep('x', 1e12)":                                        "256 MiB",
		"return string.format('%999999s', '')":                                "invalid format",
		"local s = string.rep('x', 1e6); return s:gsub('.', s)":               "256 MiB",
		"local t = {}; t[1] = t; return t":                                    "nested",
		"local t = {}; for i = 1, 60 do t = {t, t} end; return t":             "256 MiB",
		"local function f() return 1 + f() end; return f()":                   "overflow",
		"return unpack({}, 1, 1e9)":                                           "overflow",
		"--" + strings.Repeat("x", maxScriptBytes):                            "64 KiB",
		"return " + strings.Repeat("{", 30_000) + strings.Repeat("}", 30_000): "ERR",
	} {
		reply := c.send("EVAL", "redis.call('set', KEYS[1], 1); redis.call('lrem', KEYS[2], 1, 'a'); "+bad, "2", "k", "list")
		assert.Contains(t, reply, said, "%.60s", bad)
		require.Equal(t, ":0\r\n:2\r\n", c.say("EXISTS k")+c.say("LLEN list"))
	}
	c.say("MULTI")
	c.say("RPUSH list c")
	c.send("EVAL", "redis.call('lrem', KEYS[1], 1, 'a'); redis.call('lrem', KEYS[1], 1, 'c'); error('x')", "1", "list")
	c.say("LRANGE list 0 -1")
	require.Contains(t, c.say("EXEC"), "*3\r\n$1\r\na\r\n$1\r\nb\r\n$1\r\nc\r\n")
}

const countHit = "local n = redis.call('incr', KEYS[1]); if n == 1 then redis.call('expire', KEYS[1], 600) end; return n"

func TestTwoGatewaysScriptsCountEachHitOnce(t *testing.T) {
	ring := wholetest.Ring(t)
	gateways, replies, want := []string{serve(t, ring), serve(t, ring)}, make([]string, 200), make([]string, 200)
	var hitting sync.WaitGroup
	for i := range 40 {
		c := login(t, gateways[i%2])
		hitting.Go(func() {
			for hit := 5 * i; hit < 5*i+5; hit++ {
				replies[hit], want[hit] = c.send("EVAL", countHit, "1", "hits"), fmt.Sprintf(":%d\r\n", hit+1)
			}
		})
	}
	hitting.Wait()
	require.ElementsMatch(t, want, replies)
}

func TestScriptsThatWaitForAKeyShareATransactionButNotTheirFaults(t *testing.T) {
	var trips atomic.Int32
	addr := serve(t, &wholetest.Memory{Line: func(txn ringcohort.Txn) error {
		trips.Add(1)
		time.Sleep(20 * time.Millisecond)
		if slices.ContainsFunc(txn.Ops, func(op ringcohort.Op) bool { return string(op.Value) == "large" }) {
			return txnjson.Errorf("full", "no room")
		}
		return nil
	}})
	var hitting sync.WaitGroup
	callers := make([]caller, 100)
	for i := range callers {
		callers[i] = login(t, addr)
	}
	for i, c := range callers {
		hitting.Go(func() {
			source, want := "return redis.call('rpush', KEYS[1], 'x')", ":"
			if i == 50 {
				source, want = "return redis.call('rpush', KEYS[1], 'large')", "-FULL"
			}
			assert.Contains(t, c.send("EVAL", source, "1", "hits"), want)
		})
	}
	hitting.Wait()
	require.Equal(t, ":99\r\n", callers[0].say("LLEN hits"))
	require.Less(t, trips.Load(), int32(100))
}

func TestNoPcallHidesALimitOrARefusal(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	for bad, said := range map[string]string{
		"for i = 1, 1e10 do end":                                                     "100 ms",
		"string.find(('a'):rep(40), ('a*'):rep(40) .. 'b')":                          "100 ms",
		"string.rep('x', 5e8)":                                                       "256 MiB",
		"string.find('a', string.rep('(', 4e6))":                                     "too many captures",
		"string.find('a', string.rep('b?', 4e6))":                                    "too complex",
		"local function f() return (('a'):gsub('.', f)) end; f()":                    "overflow",
		"local function f() return f()" + strings.Repeat("+1", 30_000) + " end; f()": "overflow",
		"redis.pcall('hset', KEYS[1], 'field', 1)":                                   "unknown command",
		"redis.pcall('incr', 'other')":                                               "only the keys in its KEYS",
		"redis.pcall('expire', KEYS[1], 400000000)":                                  "10 years",
		"cjson.encode({})":                                                           "do not support cjson",
		"math.log10(1e15)":                                                           "do not support log10",
		"tostring(0/0)":                                                              "do not support",
		"local n = 10^23":                                                            "do not support",
		"local t; t.x = 1":                                                           "attempt to index",
	} {
		reply := c.send("EVAL", "return pcall(function() redis.call('decrby', KEYS[1], 30); "+bad+" end)", "1", "ada")
		assert.Contains(t, reply, said, "%.60s", bad)
		require.Equal(t, ":0\r\n", c.say("EXISTS ada"), "%.60s", bad)
	}
}

func TestPatternsTakeTheLargestValues(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	value := strings.Repeat(`"abc`, ringcohort.MaxValueBytes/4)
	for source, want := range map[string]int{
		`return select(2, ARGV[1]:gsub('"', "'"))`: len(value) / 4,
		"return #ARGV[1]:match('^(.*)$')":          len(value),
		"return #ARGV[1]:rep(20):gmatch('.')()":    1,
	} {
		assert.Equal(t, fmt.Sprintf(":%d\r\n", want), c.send("EVAL", source, "0", value), source)
	}
}

func TestScriptsThatShareADraftGetDifferentTimes(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	c.say("MULTI")
	for range 50 {
		c.send("EVAL", "return table.concat(redis.call('time'), '.')", "0")
	}
	times := regexp.MustCompile(`\d+\.\d+`).FindAllString(c.say("EXEC"), -1)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(times))), 50)
}

func TestALoadedScriptOutlastsOthersEvals(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	c.send("SCRIPT", "LOAD", "return -1")
	for i := range recentScripts {
		c.send("EVAL", fmt.Sprint("return ", i), "0")
	}
	require.Equal(t, ":-1\r\n", c.send("EVALSHA", hashOf("return -1"), "0"))
}

func TestAnExecDoesNotGoOnWithoutWhatOnlyTheGatewayRefuses(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	for _, credit := range [][]string{{"EVAL", "return redis.call('set', KEYS[1], cjson.encode(30))", "1", "bo"}, {"SET", "bo", "30", "EX", "400000000"}} {
		c.say("MULTI")
		c.say("DECRBY ada 30")
		c.send(credit...)
		assert.Contains(t, c.say("EXEC"), "-EXECABORT")
		require.Equal(t, ":0\r\n", c.say("EXISTS ada bo"))
	}
}
