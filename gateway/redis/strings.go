package redis

import (
	"math"
	"slices"

	"github.com/lanternfield/ringcohort"
)

func get(d *draft, args []string) any {
	if d.cell(args[0]).noString() {
		return wrongType
	}
	return d.cell(args[0]).text()
}

func getdel(d *draft, args []string) any {
	reply := get(d, args)
	if _, found := reply.(string); found {
		d.cell(args[0]).replace(ringcohort.Result{})
	}
	return reply
}

func mget(d *draft, keys []string) any {
	values, bytes := make([]any, len(keys)), 0
	for i, key := range keys {
		values[i] = d.cell(key).text()
		if bytes += sizeOf(values[i]); bytes > maxReplyBytes {
			return errLongReply
		}
	}
	return values
}

func set(d *draft, args []string) any { return setAs("set", d, args) }

func parseSet(command string, args []string) (o options, e expiry, refusal failure) {
	if o, refusal = parseOptions(args[2:], "keepttl", "nx", "xx", "get"); refusal == "" {
		e, refusal = o.expiry(command)
	}
	return o, e, refusal
}

func setAs(command string, d *draft, args []string) any {
	o, e, refusal := parseSet(command, args)
	if refusal != "" {
		return refusal
	}
	c := d.cell(args[0])
	if c.isCollection() || o.flags["get"] && c.noString() {
		return wrongType
	}
	var reply any
	before := c.text()
	if c.now.Found && !o.flags["nx"] || !c.now.Found && !o.flags["xx"] {
		kept := c.expiry
		c.replace(ringcohort.Result{Found: true, Kind: ringcohort.KindValue, Value: []byte(args[1])})
		if c.expiry = kept; o.timing != "keepttl" {
			d.retime(c, e)
		}
		reply = ok
	}
	if o.flags["get"] {
		return before
	}
	return reply
}

func setnx(d *draft, args []string) any {
	switch reply := set(d, []string{args[0], args[1], "nx"}); reply {
	case nil:
		return int64(0)
	case ok:
		return int64(1)
	default:
		return reply
	}
}

func mset(d *draft, args []string) any {
	if len(args)%2 != 0 {
		return wrongArity("mset")
	}
	if slices.ContainsFunc(ofPairs(args), func(key string) bool { return d.cell(key).isCollection() }) {
		return wrongType
	}
	for pair := range slices.Chunk(args, 2) {
		set(d, pair)
	}
	return ok
}

func setBlind(args []string) []ringcohort.Op {
	o, e, refusal := parseSet("set", args)
	if refusal != "" || len(o.flags) > 0 || o.timing != "" && e.ttl == 0 {
		return nil
	}
	ops := msetBlind(args[:2])
	ops[len(ops)-1].TTL = e.ttl
	return ops
}

// msetBlind fails on any other kind of key than a value, since that may be a collection.
func msetBlind(args []string) (ops []ringcohort.Op) {
	if len(args)%2 != 0 {
		return nil
	}
	for pair := range slices.Chunk(args, 2) {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: pair[0], Value: []byte(pair[1])})
	}
	return ops
}

func del(d *draft, keys []string) any {
	var count int64
	for _, key := range keys {
		c := d.cell(key)
		if c.now.Found {
			count++
		}
		if d.alone && d.contended {
			c.probe = probeOf(key, c.stored)
		}
		if c.now.Found || c.stored.Found {
			c.replace(ringcohort.Result{})
		}
	}
	return count
}

func exists(d *draft, keys []string) any {
	var count int64
	for _, key := range keys {
		if d.cell(key).now.Found {
			count++
		}
	}
	return count
}

func typeOf(d *draft, args []string) any { return status(typeName(d.cell(args[0]).now)) }

func typeName(key ringcohort.Result) string {
	switch {
	case key.Kind.HasItems():
		return string(key.Kind)
	case key.Found:
		return "string"
	}
	return "none"
}

// increment makes INCR and its kin. They turn a value that spells a number into a counter.
func increment(arity int, sign int64) command {
	return command{
		least: arity, most: arity, keys: first, writes: true, counts: numberOf,
		run: func(d *draft, args []string) any {
			amount, refusal := amountOf(args, sign)
			if refusal != "" {
				return refusal
			}
			return add(d.cell(args[0]), amount)
		},
		blind: func(args []string) []ringcohort.Op {
			amount, refusal := amountOf(args, sign)
			if refusal != "" {
				return nil
			}
			return thenNumber(ringcohort.Op{Kind: ringcohort.OpAdd, Key: args[0], Amount: amount})
		},
	}
}

func amountOf(args []string, sign int64) (int64, failure) {
	if len(args) == 1 {
		return sign, ""
	}
	amount, valid := integer(args[1])
	switch {
	case !valid:
		return 0, notAnInteger
	case sign < 0 && amount == math.MinInt64:
		return 0, "ERR decrement would overflow"
	}
	return sign * amount, ""
}

func add(c *cell, amount int64) any {
	if c.noString() {
		return wrongType
	}
	var before int64
	if text, present := c.text().(string); present {
		var valid bool
		if before, valid = integer(text); !valid {
			return notAnInteger
		}
	}
	after := before + amount
	if (after < before) != (amount < 0) {
		return failure("ERR increment or decrement would overflow")
	}
	kept := c.expiry
	c.replace(ringcohort.Result{Found: true, Kind: ringcohort.KindCounter, Number: after})
	c.expiry = kept
	return after
}
