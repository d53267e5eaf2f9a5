package redis

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
	core "github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// expiry is a ttl that the ring has yet to count, or a date, or zero for never.
type expiry struct {
	ttl time.Duration
	at  time.Time
}

func (e expiry) never() bool { return e.ttl == 0 && e.at.IsZero() }

// date goes by the gateway's clock.
func (e expiry) date(now time.Time) time.Time {
	if e.ttl != 0 {
		return now.Add(e.ttl)
	}
	return e.at
}

func (e expiry) passed(now time.Time) bool { return !e.never() && !e.date(now).After(now) }

// op gives a key that exists this expiry.
func (e expiry) op(key string) ringcohort.Op {
	if e.never() {
		return ringcohort.Op{Kind: ringcohort.OpPersist, Key: key}
	}
	return ringcohort.Op{Kind: ringcohort.OpExpire, Key: key, TTL: e.ttl, ExpiresAt: e.at}
}

// unit is how a command gives a time.
type unit struct {
	ms       int64
	absolute bool
}

var units = map[string]unit{"ex": {ms: 1000}, "px": {ms: 1}, "exat": {1000, true}, "pxat": {1, true}}

// parse takes a number below 1 only for the EXPIRE family, where it deletes the key.
func (u unit) parse(command, text string) (expiry, failure) {
	n, valid := integer(text)
	invalid := failure("ERR invalid expire time in '" + command + "' command")
	switch {
	case !valid:
		return expiry{}, notAnInteger
	case n > math.MaxInt64/u.ms || n < math.MinInt64/u.ms || n <= 0 && !strings.Contains(command, "expire"):
		return expiry{}, invalid
	case n <= 0:
		return expiry{ttl: -1}, ""
	}
	if at := time.UnixMilli(n * u.ms); u.absolute && core.ValidExpiry(at) {
		return expiry{at: at}, ""
	}
	if ttl, err := txnjson.TTLOf(n * u.ms); err == nil {
		return expiry{ttl: ttl}, ""
	}
	if u.absolute || n*u.ms <= math.MaxInt64-time.Now().UnixMilli() { // Redis would take it
		return expiry{}, "INVALID invalid expire time: a ttl is at most 10 years, and a date before the year 10000"
	}
	return expiry{}, invalid
}

// options are those of a SET or a GETEX.
type options struct {
	flags map[string]bool
	// timing is a unit's name, "keepttl", "persist" or empty, and amount what followed a unit.
	timing, amount string
}

// parseOptions is given the one timing that takes no amount, and the flags.
func parseOptions(args []string, bare string, flags ...string) (o options, refusal failure) {
	o.flags = map[string]bool{}
	for i := 0; i < len(args); i++ {
		word := strings.ToLower(args[i])
		_, timed := units[word]
		switch {
		case slices.Contains(flags, word):
			o.flags[word] = true
		case o.timing != "" && o.timing != word:
			return o, syntaxFailure
		case word == bare:
			o.timing = word
		case timed && i+1 < len(args):
			i++
			o.timing, o.amount = word, args[i]
		default:
			return o, syntaxFailure
		}
	}
	if o.flags["nx"] && o.flags["xx"] {
		return o, syntaxFailure
	}
	return o, ""
}

func (o options) expiry(command string) (expiry, failure) {
	if u, timed := units[o.timing]; timed {
		return u.parse(command, o.amount)
	}
	return expiry{}, ""
}

// retime gives a key that exists another expiry.
func (d *draft) retime(c *cell, e expiry) {
	if c.expiry, c.retimed = e, true; e.passed(d.now) {
		c.replace(ringcohort.Result{})
	}
}

// setWithTTL makes SETEX and PSETEX.
func setWithTTL(name, timing string) command {
	asSet := func(args []string) []string { return []string{args[0], args[2], timing, args[1]} }
	return command{
		least: 3, most: 3, keys: first, writes: true,
		run:   func(d *draft, args []string) any { return setAs(name, d, asSet(args)) },
		blind: func(args []string) []ringcohort.Op { return setBlind(asSet(args)) },
	}
}

func getex(d *draft, args []string) any {
	c := d.cell(args[0])
	o, refusal := parseOptions(args[1:], "persist")
	if refusal != "" {
		return refusal
	}
	value := get(d, args)
	switch e, refusal := o.expiry("getex"); {
	case c.text() == nil:
	case refusal != "":
		return refusal
	case !e.never() || o.timing == "persist" && !c.expiry.never():
		d.retime(c, e)
	}
	return value
}

// expire makes EXPIRE and its kin.
func expire(name, timing string) command {
	return command{
		least: 2, most: many, keys: first, writes: true, brief: true, counts: countsAsKey,
		run: func(d *draft, args []string) any {
			conditions, refusal := parseConditions(args[2:])
			if refusal != "" {
				return refusal
			}
			e, refusal := units[timing].parse(name, args[1])
			if refusal != "" {
				return refusal
			}
			c := d.cell(args[0])
			never, order := c.expiry.never(), e.date(d.now).Compare(c.expiry.date(d.now))
			if !c.now.Found || conditions["nx"] && !never || conditions["xx"] && never ||
				conditions["gt"] && (never || order <= 0) || conditions["lt"] && !never && order >= 0 {
				return int64(0)
			}
			d.retime(c, e)
			return int64(1)
		},
		blind: func(args []string) []ringcohort.Op {
			if e, _ := units[timing].parse(name, args[1]); len(args) == 2 && e.ttl > 0 {
				return []ringcohort.Op{core.EmptyIsAbsent(e.op(args[0]))}
			}
			return nil
		},
	}
}

func parseConditions(args []string) (map[string]bool, failure) {
	has := map[string]bool{}
	for _, arg := range args {
		word := strings.ToLower(arg)
		if has[word] = true; !slices.Contains([]string{"nx", "xx", "gt", "lt"}, word) {
			return nil, failure("ERR Unsupported option " + arg[:min(len(arg), 64)])
		}
	}
	switch {
	case has["nx"] && len(has) > 1:
		return nil, "ERR NX and XX, GT or LT options at the same time are not compatible"
	case has["gt"] && has["lt"]:
		return nil, "ERR GT and LT options at the same time are not compatible"
	}
	return has, ""
}

func persist(d *draft, args []string) any {
	c := d.cell(args[0])
	if c.expiry.never() {
		return int64(0)
	}
	d.retime(c, expiry{})
	return int64(1)
}

// timeLeft makes TTL and its kin. A live key has at least 1 ms, since rate limiters take 0 for a window's end.
func timeLeft(timing string) command {
	u := units[timing]
	return command{least: 1, most: 1, keys: first, brief: true, run: func(d *draft, args []string) any {
		c := d.cell(args[0])
		ms := c.expiry.date(d.now).UnixMilli()
		switch {
		case !c.now.Found:
			return int64(-2)
		case c.expiry.never():
			return int64(-1)
		case !u.absolute:
			ms = max(ms-d.now.UnixMilli(), 1)
		}
		return (ms + u.ms/2) / u.ms
	}}
}

// lastTime is the microsecond that TIME last gave.
var lastTime atomic.Int64

// timeNow gives no microsecond twice, since scripts make ids of it.
func timeNow(*draft, []string) any {
	for {
		if last, now := lastTime.Load(), time.Now().UnixMicro(); now != last && lastTime.CompareAndSwap(last, now) {
			return []any{strconv.FormatInt(now/1e6, 10), strconv.FormatInt(now%1e6, 10)}
		}
	}
}
