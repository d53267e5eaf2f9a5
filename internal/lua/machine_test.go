package lua

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func evaluate(ctx context.Context, pool *Pool, source string, globals map[string]Value) error {
	script, err := Compile(source)
	if err != nil {
		return err
	}
	return pool.Run(ctx, func(m *Machine) { m.Evaluate(script, globals) })
}

func TestOnlyAFewHeavyScriptsRunAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, arrived, release := NewPool(), make(chan bool, 100), make(chan bool)
		globals := map[string]Value{"wait": Native(func(Call) Value { arrived <- true; return <-release })}
		for range 3 * heavyScripts {
			go func() { assert.NoError(t, evaluate(t.Context(), pool, "wait(('x'):rep(2e6))", globals)) }()
		}
		synctest.Wait()
		assert.Len(t, arrived, heavyScripts)
		assert.NoError(t, evaluate(t.Context(), pool, "return 1", nil), "a light one does not wait")
		close(release)
		synctest.Wait()
		assert.Len(t, arrived, 3*heavyScripts)
	})
}

// Each would run for hours if its work were not counted.
func TestEveryKindOfWorkMeetsALimit(t *testing.T) {
	for _, work := range []string{
		"local _ = s == z", "local _ = s < z", "local _ = t[s]", "local _ = string[s]", "tonumber(s)", "tonumber(s, 16)", "s:upper()", "s:find('b')", "s:find(z:sub(5e5) .. 'b')",
		"s:gsub('', '')", "('a'):match('[' .. s .. ']')", "s:find('%baz')", "s:format()", "('%q'):format(s)", "s:gmatch(s)", "s:byte(1, 7000)", "t = {t}", "t[#t + 1] = s .. 1",
		"table.insert(t, 1, 1)", "pcall(error, s)", "pcall(error)", "pcall(assert, false, s)", "local _ = 3 ^ 20", "math.fmod(1e308, 3e-300)", "tostring(1e-300)", "('%.99f'):format(1e308)",
		"local f = t; t = function() return f end", "(''):rep(2e9)",
	} {
		t.Run(work, func(t *testing.T) {
			t.Parallel()
			source := "local s, z, t = ('a'):rep(1e6), ('a'):rep(1e6), {x = 1}; while true do " + work + " end"
			require.ErrorContains(t, evaluate(t.Context(), NewPool(), source, nil), "passed its limit")
		})
	}
}

func TestWhatRedisWouldNotCompileIsRefused(t *testing.T) {
	for source, said := range map[string]string{
		"return " + strings.Repeat("(", 30_000):            "syntax levels",
		strings.Repeat("do ", 20_000):                      "syntax levels",
		strings.Repeat("local a ", maxLocals+1):            "local variables",
		"return type(1" + strings.Repeat(", 1", 250) + ")": "too complex",
		"return [[": "unfinished",
	} {
		_, err := Compile(source)
		assert.ErrorContains(t, err, said, "%.40s", source)
	}
}
