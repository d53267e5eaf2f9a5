package redis

import (
	"context"
	"math"
	"strconv"

	"github.com/lanternfield/ringcohort"
)

const many = math.MaxInt

// command has one of control, walks, local and run.
type command struct {
	least, most int  // arguments
	open        bool // allowed before AUTH

	control func(context.Context, *session, []string) any // runs at once, even inside MULTI
	walks   func(context.Context, *session, []string) any // is no part of a draft, and sets its own timeouts
	local   func(*session, []string) any                  // touches no key
	run     func(*draft, []string) any

	// keys names the keys of run.
	keys           func(args []string) []string
	writes, script bool
	// blind, if it gives any, has ops that do the same without reading first. Their reply is OK, or
	// what counts makes of the last one's result.
	blind  func(args []string) []ringcohort.Op
	counts func(ringcohort.Result) int64
	// edits is whether run needs its key to have been read, though blind ops would not.
	edits bool
	// brief is whether run needs no value and no item.
	brief bool
	// bestAlone is whether run, in a draft of its own, checks less than its key's version.
	bestAlone bool
	// tail is how many of its list's newest items run is likely to need.
	tail func(args []string) int
}

var commands = map[string]command{
	"quit":    {most: many, open: true, control: quit},
	"multi":   {control: multi},
	"exec":    {control: exec},
	"discard": {control: discard},
	"watch":   {least: 1, most: many, control: watch},

	"auth":    {least: 1, most: 2, open: true, local: auth},
	"hello":   {most: many, open: true, local: hello},
	"unwatch": {local: unwatch},
	"ping":    {most: 1, local: ping},
	"echo":    {least: 1, most: 1, local: echo},
	"select":  {least: 1, most: 1, local: selectDatabase},
	"info":    {most: many, local: info},
	"client":  {least: 1, most: many, local: client},
	"config":  {least: 2, most: many, local: config},
	"script":  {least: 1, most: many, local: script},
	"command": {most: many, local: commandTable},

	"scan":     {least: 1, most: many, walks: scan},
	"keys":     {least: 1, most: 1, walks: keysMatching},
	"flushdb":  {most: 1, writes: true, walks: flush},
	"flushall": {most: 1, writes: true, walks: flush},
	"txn":      {least: 1, most: 1, writes: true, walks: transact},

	"time":   {keys: all, brief: true, run: timeNow},
	"getdel": {least: 1, most: 1, keys: first, writes: true, run: getdel},
	"get":    {least: 1, most: 1, keys: first, run: get},
	"mget":   {least: 1, most: many, keys: all, run: mget},
	"set":    {least: 2, most: many, keys: first, writes: true, run: set, blind: setBlind},
	"setnx":  {least: 2, most: 2, keys: first, writes: true, brief: true, run: setnx},
	"mset":   {least: 2, most: many, keys: ofPairs, writes: true, run: mset, blind: msetBlind},
	"del":    {least: 1, most: many, keys: all, writes: true, bestAlone: true, brief: true, run: del},
	"unlink": {least: 1, most: many, keys: all, writes: true, bestAlone: true, brief: true, run: del},
	"exists": {least: 1, most: many, keys: all, brief: true, run: exists},
	"type":   {least: 1, most: 1, keys: first, brief: true, run: typeOf},
	"incr":   increment(1, +1),
	"decr":   increment(1, -1),
	"incrby": increment(2, +1),
	"decrby": increment(2, -1),

	"setex":       setWithTTL("setex", "ex"),
	"psetex":      setWithTTL("psetex", "px"),
	"getex":       {least: 1, most: many, keys: first, writes: true, run: getex},
	"expire":      expire("expire", "ex"),
	"pexpire":     expire("pexpire", "px"),
	"expireat":    expire("expireat", "exat"),
	"pexpireat":   expire("pexpireat", "pxat"),
	"persist":     {least: 1, most: 1, keys: first, writes: true, brief: true, run: persist},
	"ttl":         timeLeft("ex"),
	"pttl":        timeLeft("px"),
	"expiretime":  timeLeft("exat"),
	"pexpiretime": timeLeft("pxat"),

	"rpush":  {least: 2, most: many, keys: first, writes: true, brief: true, run: rpush, blind: rpushBlind, counts: numberOf},
	"llen":   {least: 1, most: 1, keys: first, brief: true, run: llen},
	"lrange": {least: 3, most: 3, keys: first, run: lrange, tail: tailOfRange},
	"lindex": {least: 2, most: 2, keys: first, run: lindex, tail: tailOfRange},
	"ltrim":  {least: 3, most: 3, keys: first, writes: true, edits: true, run: ltrim, blind: ltrimBlind},
	"lrem":   {least: 3, most: 3, keys: first, writes: true, bestAlone: true, run: lrem},
}

func first(args []string) []string { return args[:1] }
func all(args []string) []string   { return args }

func ofPairs(args []string) (keys []string) {
	for i := 0; i < len(args); i += 2 {
		keys = append(keys, args[i])
	}
	return keys
}

// integer reads a number as Redis does: with no plus sign, spaces or leading zeros.
func integer(text string) (int64, bool) {
	n, err := strconv.ParseInt(text, 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == text
}
