// Package lua evaluates Lua 5.1 for the Redis gateway. A script computes what it would in Redis 7.0, or it is stopped.
//
// That covers what the language leaves open and scripts come to rely on: the order of pairs, the length of a table with
// holes, the order of a sort's ties, and when an operand is read. Whatever rests on Redis's C library or processor stops
// the script, as does any error whose text would differ. So pcall catches only what Raise throws.
//
// Steps, bytes and depth are charged before the work is done. journal/exact-scripts.md has the rejected alternatives.
package lua

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// A script is stopped after maxTime, but only once it has taken leastSteps. So a short one does not fail because the
	// machine is busy or the ring slow.
	maxTime    = 100 * time.Millisecond
	leastSteps = 5_000_000
	// bytesPerStep is how much of a string one step may read.
	bytesPerStep = 16
	// maxBytes bounds all the strings, tables and functions that a script makes, whether or not it keeps them.
	maxBytes = 256 << 20
	// maxStack bounds the tokens and arguments of the functions that are running. Each takes at most stackUnitBytes of Go's stack.
	maxStack       = 200_000
	stackUnitBytes = 256
	// callUnits is what any call adds to that. It keeps recursion within Redis's bound.
	callUnits = 16
	// maxCallbacks is within Redis's bound on nested calls from library functions and metamethods.
	maxCallbacks = 180

	// Past lightSteps or lightBytes a script needs one of a Pool's heavyScripts places.
	lightSteps   = 1 << 16
	lightBytes   = 1 << 20
	heavyScripts = 4
)

// Pool bounds what scripts take together.
type Pool struct{ heavy chan struct{} }

// NewPool returns one in which nothing runs.
func NewPool() *Pool { return &Pool{make(chan struct{}, heavyScripts)} }

// Machine is the state of one run. Its methods leave by a panic if the script fails, and so work only within Pool.Run.
type Machine struct {
	ctx     context.Context
	pool    *Pool
	heavy   bool
	globals map[string]Value

	ends                   time.Time
	steps, nextCheck       int
	bytes                  int
	stack, deepest, nested int

	// line is that of the statement which is running, and sites has where each running function was called.
	line  int
	sites []site
	// objects counts the tables and functions that have been made.
	objects uint32
	random  uint64
}

// Raised is a value that a script threw and did not catch.
type Raised struct{ Value Value }

// stopped is the panic that no script can catch.
type stopped struct{ why error }

// Run gives work a new machine. Its error is why the script was stopped, which may be the context's.
func (p *Pool) Run(ctx context.Context, work func(*Machine)) error {
	m := &Machine{ctx: ctx, pool: p, ends: time.Now().Add(maxTime), nextCheck: lightSteps, random: rand.Uint64()}
	err := contain(func() { work(m) })
	if m.heavy {
		<-p.heavy
	}
	return err
}

// Evaluate runs a script with some globals besides the standard ones. It gives the first result, or else what was raised.
func (m *Machine) Evaluate(script *Script, globals map[string]Value) (Value, *Raised) {
	m.globals = globals
	results, raised := m.protect(script.main.close(&frame{Machine: m}), nil)
	return at(results, 0), raised
}

// Raise throws a value that pcall can catch.
func (m *Machine) Raise(value Value) { panic(&Raised{value}) }

// Stop ends the run with an error.
func (m *Machine) Stop(why error) { panic(stopped{why}) }

// Stopf is Stop, with the script's line.
func (m *Machine) Stopf(format string, args ...any) { failAt(m.line, format, args...) }

// Refuse stops a script at something that might give another result than in Redis.
func (m *Machine) Refuse(what string) { m.Stopf(refusal, what) }

const refusal = "Ringcohort's scripts do not support %.100s"

// Spend charges for memory that is about to be taken.
func (m *Machine) Spend(bytes int) {
	if bytes > maxBytes-m.bytes {
		m.Stopf("the script passed its limit of 256 MiB, and nothing was changed")
	}
	if m.bytes += bytes; m.bytes > lightBytes {
		m.becomeHeavy()
	}
}

func (m *Machine) step(count int) {
	if m.steps += count; m.steps > m.nextCheck {
		m.checkTime()
	}
}

// scan charges for reading a string.
func (m *Machine) scan(text string) { m.step(1 + len(text)/bytesPerStep) }

func (m *Machine) checkTime() {
	m.nextCheck = m.steps + lightSteps
	if m.becomeHeavy(); m.ctx.Err() != nil {
		m.Stop(m.ctx.Err())
	}
	if m.steps > leastSteps && time.Until(m.ends) < 0 {
		m.Stopf("the script passed its limit of 100 ms, and nothing was changed")
	}
}

func (m *Machine) becomeHeavy() {
	if m.heavy {
		return
	}
	left := time.Until(m.ends)
	select {
	case m.pool.heavy <- struct{}{}:
		m.heavy, m.ends = true, time.Now().Add(left)
	case <-m.ctx.Done():
		m.Stop(m.ctx.Err())
	}
}

// site is the line of a call, or one of these.
type site int

const (
	// noSite is a call that Redis gives no line: a library function's, or one whose caller has left by a tail call.
	noSite site = -iota
	// unknownSite is the call of a metamethod or an iterator.
	unknownSite
)

func (s site) String() string {
	if s == noSite {
		return ""
	}
	return fmt.Sprintf("user_script:%d: ", int(s))
}

func (m *Machine) call(callee Value, args []Value, from site, tail bool) []Value {
	function, is := callee.(*Function)
	if !is {
		if function, is = m.metamethod(callee, "__call").(*Function); !is {
			m.Stopf("attempt to call a %s value", typeOf(callee))
		}
		args = append([]Value{callee}, args...)
	}
	if tail && function.tokens > 0 {
		from = noSite
	}
	m.step(4 + len(args))
	line, units := m.line, callUnits+function.tokens+len(args)
	if m.stack += units; m.stack > maxStack {
		m.Stopf("stack overflow")
	} else if m.stack > m.deepest {
		m.Spend(stackUnitBytes * (m.stack - m.deepest))
		m.deepest = m.stack
	}
	m.sites = append(m.sites, from)
	results := function.run(Call{m, args})
	m.line, m.stack, m.sites = line, m.stack-units, m.sites[:len(m.sites)-1]
	return results
}

// callBack is a call that the script does not spell out.
func (m *Machine) callBack(from site, callee Value, args ...Value) []Value {
	if m.nested++; m.nested > maxCallbacks {
		m.Stopf("stack overflow")
	}
	results := m.call(callee, args, from, false)
	m.nested--
	return results
}

func (m *Machine) protect(callee Value, args []Value) (results []Value, raised *Raised) {
	stack, nested, sites := m.stack, m.nested, len(m.sites)
	switch thrown := catch(func() { results = m.callBack(noSite, callee, args...) }).(type) {
	case nil:
	case *Raised:
		m.step(100 + m.stack - stack) // for the unwinding
		raised, m.stack, m.nested, m.sites = thrown, stack, nested, m.sites[:sites]
	default:
		panic(thrown)
	}
	return results, raised
}

func catch(work func()) (thrown any) {
	defer func() { thrown = recover() }()
	work()
	return nil
}

// contain turns any panic into an error, so that no script can end the gateway.
func contain(work func()) error {
	switch thrown := catch(work).(type) {
	case nil:
		return nil
	case stopped:
		return thrown.why
	default:
		return fmt.Errorf("the evaluator failed: %v", thrown)
	}
}
