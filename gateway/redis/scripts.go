package redis

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/lua"
)

// The gateway runs a script on a draft, as it runs a MULTI. Voters see only the checks and writes that come of it.

// Scripts call the other commands, so the table cannot name them at first.
func init() {
	commands["eval"], commands["eval_ro"] = evalCommand((*scripts).compile, true), evalCommand((*scripts).compile, false)
	commands["evalsha"], commands["evalsha_ro"] = evalCommand((*scripts).find, true), evalCommand((*scripts).find, false)
}

// splitEval divides what follows a script's source or hash.
func splitEval(args []string) (keys, rest []string, refusal failure) {
	switch count, valid := integer(args[1]); {
	case !valid:
		return nil, nil, notAnInteger
	case count < 0:
		return nil, nil, "ERR Number of keys can't be negative"
	case count > int64(len(args)-2):
		return nil, nil, "ERR Number of keys can't be greater than number of args"
	default:
		return args[2 : 2+count], args[2+count:], ""
	}
}

func evalKeys(args []string) []string {
	keys, _, _ := splitEval(args)
	return keys
}

func evalCommand(lookUp func(*scripts, string) (*lua.Script, failure), writes bool) command {
	return command{least: 2, most: many, keys: evalKeys, writes: writes, script: true, run: func(d *draft, args []string) any {
		keys, rest, refusal := splitEval(args)
		if refusal != "" {
			return refusal
		}
		compiled, refusal := lookUp(d.scripts, args[0])
		if refusal == noScript {
			return refusal
		} else if refusal != "" {
			return stoppedScript(refusal)
		}
		d.alone = false // what it does with a key may rest on all that it has read
		distinct := slices.Compact(slices.Sorted(slices.Values(keys)))
		undo := d.savepoint(distinct)
		reply, finished := runLua(d.ctx, d.scripts.pool, compiled, keys, rest, func(words []string) (any, error) { return d.callFromScript(words, distinct, writes) })
		if !finished {
			undo()
		}
		return reply
	}}
}

// savepoint gives a way back to some keys as they are now.
func (d *draft) savepoint(keys []string) (undo func()) {
	saved := make([]cell, len(keys))
	for i, key := range keys {
		c := *d.cell(key)
		c.now.Items, c.pushed = slices.Clone(c.now.Items), slices.Clone(c.pushed) // a removal shifts them
		saved[i] = c
	}
	return func() {
		for _, c := range saved {
			*d.cell(c.key) = c
		}
	}
}

// callFromScript gives an error for whatever Redis might have run, since a script that caught it would go on without it.
func (d *draft) callFromScript(words, keys []string, mayWrite bool) (any, error) {
	c, refusal := callOf(words)
	switch {
	case d.ctx.Err() != nil:
		return nil, d.ctx.Err()
	case refusal != "":
		return nil, errors.New(strings.TrimPrefix(string(refusal), "ERR "))
	case c.run == nil || c.script:
		return nil, errors.New("this command is not allowed from a script")
	case c.writes && !mayWrite:
		return nil, errors.New("write commands are not allowed from read-only scripts")
	}
	for _, key := range c.keys(c.args) {
		if !slices.Contains(keys, key) {
			return nil, fmt.Errorf("a script may use only the keys in its KEYS, and %.100q is not one", key)
		}
	}
	reply := c.run(d, c.args)
	if err, failed := reply.(error); failed {
		return nil, ringError{err}
	}
	if why, refused := c.refusalIn(reply); refused {
		return nil, errors.New(why)
	}
	return reply, nil
}
