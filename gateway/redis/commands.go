package redis

import (
	"context"
	"math"
	"strconv"

	"github.com/lanternfield/ringcohort/internal/whole"
)

const many = math.MaxInt

// command has one of control, local and run.
type command struct {
	least, most int  // arguments
	open        bool // allowed before AUTH

	control func(context.Context, *session, []string) any // runs at once, even inside MULTI
	local   func(*session, []string) any                  // touches no key
	run     func(*draft, []string) any

	// reads names the keys that run looks at.
	reads func(args []string) []string
	// direct is a way to run it alone without reading first.
	direct func(context.Context, whole.Doer, []string) (any, error)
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
	"command": {most: many, local: commandTable},

	"get":    {least: 1, most: 1, reads: first, run: get},
	"mget":   {least: 1, most: many, reads: all, run: mget},
	"set":    {least: 2, most: many, reads: firstIfOptions, run: set},
	"setnx":  {least: 2, most: 2, reads: first, run: setnx},
	"mset":   {least: 2, most: many, run: mset},
	"del":    {least: 1, most: many, reads: all, run: del},
	"exists": {least: 1, most: many, reads: all, run: exists},
	"type":   {least: 1, most: 1, reads: first, run: typeOf},
	"incr":   increment(1, +1),
	"decr":   increment(1, -1),
	"incrby": increment(2, +1),
	"decrby": increment(2, -1),

	"rpush":  {least: 2, most: many, reads: first, run: rpush, direct: rpushDirect},
	"llen":   {least: 1, most: 1, reads: first, run: llen},
	"lrange": {least: 3, most: 3, reads: first, run: lrange},
	"lrem":   {least: 3, most: 3, reads: first, run: lrem},
}

func first(args []string) []string { return args[:1] }
func all(args []string) []string   { return args }

func firstIfOptions(args []string) []string {
	if len(args) > 2 {
		return args[:1]
	}
	return nil
}

// integer reads a number as Redis does: with no plus sign, spaces or leading zeros.
func integer(text string) (int64, bool) {
	n, err := strconv.ParseInt(text, 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == text
}
