package redis

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lanternfield/ringcohort/internal/lua"
)

// maxNesting bounds a reply's tables, which may hold themselves.
const maxNesting = 100

// ringError is the ring's failure under a script. It fails the whole draft, which may then run again.
type ringError struct{ error }

// runLua runs a script, and reports whether it came to its end. An error from run stops it, and no pcall can hide that.
func runLua(ctx context.Context, pool *lua.Pool, script *lua.Script, keys, args []string, run func(words []string) (any, error)) (reply any, finished bool) {
	err := pool.Run(ctx, func(m *lua.Machine) {
		result, raised := m.Evaluate(script, map[string]lua.Value{"KEYS": listOf(m, keys), "ARGV": listOf(m, args), "redis": redisLibrary(run)})
		if raised != nil {
			reply = failureOf(m, raised.Value)
		} else {
			reply = replyOf(m, result, 0)
			finished = true
		}
	})
	switch ofRing, is := errors.AsType[ringError](err); {
	case err == nil:
		return reply, finished
	case is:
		return ofRing.error, false
	case errors.Is(err, ctx.Err()):
		return stoppedScript("UNAVAILABLE nothing was changed: the script did not end in time"), false
	}
	return stoppedScript(fmt.Sprintf("ERR %.300s", err)), false
}

func failureOf(m *lua.Machine, raised lua.Value) failure {
	code := "ERR "
	if table, is := raised.(*lua.Table); is {
		code, raised = "", m.Get(table, "err")
	}
	if text, is := m.ToText(raised); is {
		return failure(fmt.Sprintf("%s%.300s", code, text))
	}
	return "ERR the script raised an error that has no text"
}

func redisLibrary(run func(words []string) (any, error)) *lua.Table {
	return lua.Library(map[string]lua.Value{
		"pcall": lua.Native(func(c lua.Call) lua.Value {
			value, _ := runCommand(c, run)
			return value
		}),
		"call": lua.Native(func(c lua.Call) lua.Value {
			value, failed := runCommand(c, run)
			if failed {
				c.Raise(value)
			}
			return value
		}),
		"error_reply":        lua.Native(errorReply),
		"status_reply":       lua.Native(func(c lua.Call) lua.Value { return valueOf(c.Machine, status(onlyString(c))) }),
		"sha1hex":            lua.Native(sha1hex),
		"replicate_commands": lua.Native(func(lua.Call) lua.Value { return true }),
		"log":                lua.Variadic(discardLog),

		"LOG_DEBUG": 0.0, "LOG_VERBOSE": 1.0, "LOG_NOTICE": 2.0, "LOG_WARNING": 3.0,
	}, "acl_check_cmd", "breakpoint", "debug", "set_repl", "setresp", "REDIS_VERSION", "REDIS_VERSION_NUM", "REPL_ALL", "REPL_AOF", "REPL_NONE", "REPL_REPLICA", "REPL_SLAVE")
}

// effortBytes is charged for the work on a command, a hash or a reply's table, besides what it holds.
const effortBytes = 1024

// runCommand runs the one that a call's arguments spell.
func runCommand(c lua.Call, run func(words []string) (any, error)) (value lua.Value, failed bool) {
	if c.Spend(effortBytes); len(c.Args) == 0 {
		c.Stopf("Please specify at least one argument for this redis lib call")
	}
	words := make([]string, len(c.Args))
	for i, arg := range c.Args {
		switch word := arg.(type) {
		case string:
			words[i] = word
		case float64:
			words[i] = c.Spell(word, 'g', 17)
		default:
			c.Stopf("Lua redis lib command arguments must be strings or integers")
		}
		c.Spend(2*wordBytes + len(words[i]))
	}
	reply, err := run(words)
	if err != nil {
		c.Stop(err)
	}
	value = valueOf(c.Machine, reply)
	if _, failed = reply.(failure); failed {
		c.Set(value.(*lua.Table), "ignore_error_stats_update", true)
	}
	return value, failed
}

func onlyString(c lua.Call) string {
	if len(c.Args) == 1 {
		if text, is := c.Args[0].(string); is {
			return text
		}
	}
	c.Stopf("wrong number or type of arguments")
	return ""
}

// errorReply takes the text's first word for its code, unless that is the only one.
func errorReply(c lua.Call) lua.Value {
	code, text, coded := strings.Cut(strings.TrimPrefix(lua.BeforeNUL(onlyString(c)), "-"), " ")
	if !coded {
		code, text = "ERR", code
	}
	c.Spend(len(code) + len(text))
	return valueOf(c.Machine, failure(code+" "+strings.Trim(text, "\r\n")))
}

func sha1hex(c lua.Call) lua.Value {
	if len(c.Args) != 1 {
		c.Stopf("wrong number of arguments")
	}
	text, _ := c.ToText(c.Args[0]) // as in Redis, any other value counts as empty
	c.Spend(effortBytes + len(text))
	return hashOf(text)
}

func discardLog(c lua.Call) []lua.Value {
	if len(c.Args) < 2 || c.Args[0] != 0.0 && c.Args[0] != 1.0 && c.Args[0] != 2.0 && c.Args[0] != 3.0 {
		c.Stopf("redis.log takes a level and a message")
	}
	return nil
}

func listOf[T any](m *lua.Machine, replies []T) *lua.Table {
	table := m.NewTable()
	for i, reply := range replies {
		m.Set(table, float64(i+1), valueOf(m, reply))
	}
	return table
}

func valueOf(m *lua.Machine, reply any) lua.Value {
	field := func(name, text string) lua.Value {
		table := m.NewTable()
		m.Set(table, name, text)
		return table
	}
	switch r := reply.(type) {
	case string:
		m.Spend(len(r))
		return r
	case int64:
		return float64(r)
	case status:
		return field("ok", string(r))
	case failure:
		return field("err", string(r))
	case []any:
		return listOf(m, r)
	}
	return false
}

func replyOf(m *lua.Machine, value lua.Value, depth int) any {
	if m.Spend(4 * wordBytes); depth > maxNesting {
		m.Stopf("the reply's tables are nested too deeply")
	}
	switch v := value.(type) {
	case string:
		m.Spend(len(v))
		return v
	case float64:
		return m.ToInteger(v)
	case *lua.Table:
		return replyOfTable(m, v, depth)
	}
	if value == true {
		return int64(1)
	}
	return nil
}

func replyOfTable(m *lua.Machine, table *lua.Table, depth int) any {
	m.Spend(effortBytes)
	if text, has := m.Get(table, "err").(string); has {
		m.Spend(len(text))
		return failure(strings.TrimRight(lua.BeforeNUL(text), "\r\n"))
	}
	if text, has := m.Get(table, "ok").(string); has {
		m.Spend(len(text))
		return status(lua.BeforeNUL(text))
	}
	if holds[float64](m, table, "double") || holds[string](m, table, "big_number") ||
		holds[*lua.Table](m, table, "map") || holds[*lua.Table](m, table, "set") || holds[*lua.Table](m, table, "verbatim_string") {
		m.Refuse("replies of RESP3's types")
	}
	elements := []any{}
	for i := 1.0; m.Get(table, i) != nil; i++ {
		elements = append(elements, replyOf(m, m.Get(table, i), depth+1))
	}
	return elements
}

func holds[T any](m *lua.Machine, table *lua.Table, field string) bool {
	_, is := m.Get(table, field).(T)
	return is
}
