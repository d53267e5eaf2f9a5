package redis

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestScriptsComputeWhatRedisDoes(t *testing.T) {
	theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, &wholetest.Memory{}))
	same := func(source string) {
		assert.Equal(t, gist(theirs.send("EVAL", source, "0", "010")), gist(ours.send("EVAL", source, "0", "010")), source)
	}
	for _, args := range []string{
		"'%d %.2f', ARGV[1], ARGV[1]", "'%s %s', 0.1 + 0.2, 1e15", "'%i %u %+05d %.3d', 5, 6, 3.7, 4", `'%q', 'a\n"\0\200'`, "'%g %e %8.3G', 1/3, 1/3, 1e20", "'%x %#o %X', 255, 8, 255",
		"'%c', 200", "'%d'", "'%s'", "'%s', {}", "'%d', 'x'", "'%d%%', 5, 6", "'%5s|%-4s|%.1s', 'é', 'é', 'é'", "'%', 1", "'%v', 1",
	} {
		same("return string.format(" + args + ")")
	}
	for _, value := range []string{
		"ARGV[1] + 0", "-ARGV[1]", "'1e3' * 2", "'0x1f' + 0", "'0b11' + 0", "nil + 1", "{} + 1", "setmetatable({}, {__add = function(_, n) return n end}) + 4",
		"tonumber('1_000')", "tonumber('')", "tonumber('1e3', 10)", "tonumber('11', 2)", "math.max(ARGV[1], 3)", "math.floor('x')", "tostring(math.huge) .. -math.huge",
		"table.concat({0.1 + 0.2, 1e15}, ',')", "('hello, world'):sub(ARGV[1])", "('a'):rep('3')", `('\200éaZ'):upper()`, `('\200ÉaZ'):lower()`, "{('abc'):byte()}",
		"{('abc'):find('', 10)}", "{('abc'):find('', 2, true)}", "{('abc'):find('')}", "{('abc'):gsub('%w', '%0%0', 0)}", "{('abc'):gsub('%w', 5, '2')}",
		"string.len(0.1 + 0.2)", "redis.sha1hex(0.1 + 0.2)", "('%f['):match('%%f[[]')", "{('%f[a]'):find('%f[a]', 1, true)}",
	} {
		same("return " + value)
	}
	same("return ('a b'):match('%f[%a]b')")
	run := func(statement string) {
		body := "local t, f = {4, 5, 6}, function(...) return ... end; " + statement + "; return {a or 'no', b or 'no', c or 'no', t}"
		same("local a, b, c = 1, 2, 3; " + body)
		same("return (function(a, b, c) " + body + " end)(1, 2, 3)")
	}
	for _, statement := range []string{
		"a, b = b, a", "for i = 1, ARGV[1] do a, b = b, a + b end", "t[a], t[b] = t[b], t[a]", "a, t[a] = a + 1, 9", "t[a], a = 9, a + 1", "a, b, c = f(c, b)", "a, b = f(c, b), a, b",
		"t.x, a = f(7, 8); b = t.x", "t.x, t.y = b, a; a, b = t.x, t.y", "f(function() a, b = b, a end)()", "a, b = (f(b, a))",
		"c = tonumber(c)", "c = c .. 'y'", "c = function() return a end; a = 8; c = c()",
		"a = table.remove(t, 0)", "a = table.remove(t, 4)", "a = table.remove(t, '1')", "t[3] = nil; a = table.remove(t)", "t[1], t[3] = 9, nil; table.sort(t)", "table.sort({})",
	} {
		run(statement)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		targets := []string{"a", "b", "c", "t[1]"}
		random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		values := make([]string, 1+random.IntN(3))
		for i := range values {
			values[i] = randomValue(random, 2)
		}
		run(strings.Join(targets[:len(values)], ", ") + " = " + strings.Join(values, ", "))
	}
}

func randomValue(random *rand.Rand, depth int) string {
	forms := []string{"a", "b", "c", "t[1]", "7", "ARGV[1]", "(_ + _)", "(_ * _)", "(_ .. _)", "f(_, _)", "(_ or _)", "(_ and _)", "(_ == _ and _ or _)", "#{_, _}", "(not _ or _)"}
	if depth == 0 {
		forms = forms[:6]
	}
	value := forms[random.IntN(len(forms))]
	for strings.Contains(value, "_") {
		value = strings.Replace(value, "_", randomValue(random, depth-1), 1)
	}
	return value
}
