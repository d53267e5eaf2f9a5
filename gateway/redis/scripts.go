package redis

import (
	"crypto/sha1" //nolint:gosec // the protocol names scripts by it
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lanternfield/ringcohort/internal/lua"
)

// The gateway runs a script on a draft, as it runs a MULTI. Voters see only the checks and writes that come of it.

const (
	maxScriptBytes = 64 << 10
	keptScripts    = 1024
	noScript       = failure("NOSCRIPT No matching script. Please use EVAL.")
)

// Scripts call the other commands, so the table cannot name them at first.
func init() {
	commands["eval"], commands["eval_ro"] = evalCommand((*scripts).load, true), evalCommand((*scripts).load, false)
	commands["evalsha"], commands["evalsha_ro"] = evalCommand((*scripts).find, true), evalCommand((*scripts).find, false)
}

// scripts has the compiled ones by their hashes. Libraries send the source of one that it has forgotten.
type scripts struct {
	*lru.Cache[string, *lua.Script]
	pool *lua.Pool
}

func newScripts() *scripts {
	cache, _ := lru.New[string, *lua.Script](keptScripts) // fails only for a size below 1
	return &scripts{cache, lua.NewPool()}
}

func hashOf(source string) string {
	sum := sha1.Sum([]byte(source)) //nolint:gosec // as above
	return hex.EncodeToString(sum[:])
}

func (s *scripts) find(hash string) (*lua.Script, failure) {
	if script, known := s.Get(strings.ToLower(hash)); known {
		return script, ""
	}
	return nil, noScript
}

func (s *scripts) load(source string) (*lua.Script, failure) {
	if len(source) > maxScriptBytes {
		return nil, "TOO_LARGE a script is at most 64 KiB"
	}
	hash := hashOf(source)
	if script, known := s.Get(hash); known {
		return script, ""
	}
	script, err := lua.Compile(source)
	if err != nil {
		return nil, failure(fmt.Sprintf("ERR Error compiling script: %.300s", strings.TrimSpace(err.Error())))
	}
	s.Add(hash, script)
	return script, ""
}

func script(s *session, args []string) any {
	switch sub := strings.ToLower(args[0]); {
	case sub == "load" && len(args) == 2:
		if _, refusal := s.scripts.load(args[1]); refusal != "" {
			return refusal
		}
		return hashOf(args[1])
	case sub == "exists" && len(args) > 1:
		known := slices.Repeat([]any{int64(0)}, len(args)-1)
		for i, hash := range args[1:] {
			if _, refusal := s.scripts.find(hash); refusal == "" {
				known[i] = int64(1)
			}
		}
		return known
	case sub == "flush" && len(args) <= 2:
		s.scripts.Purge()
		return ok
	}
	return unknownSubcommand(args[0])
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
		if refusal != "" {
			return refusal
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
	switch reply := c.run(d, c.args).(type) {
	case error:
		return nil, ringError{reply}
	case failure:
		if reply != wrongType && !strings.HasPrefix(string(reply), "ERR ") {
			return nil, errors.New(string(reply))
		}
		return reply, nil
	default:
		return reply, nil
	}
}
