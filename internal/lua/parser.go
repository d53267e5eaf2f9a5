package lua

import "slices"

// The parser makes one pass, and turns each expression and statement into a Go function of a frame.

// These are within what Redis's compiler takes.
const (
	maxNesting   = 180
	maxLocals    = 200
	maxCaptured  = 60
	maxRegisters = 240
)

// Script is compiled source. Any number of machines may run it at once.
type Script struct{ main *prototype }

// Compile checks and compiles a script.
func Compile(source string) (script *Script, err error) {
	err = contain(func() {
		p := &parser{tokens: tokensOf(source), scope: &scope{prototype: &prototype{variadic: true}}}
		p.body = p.block()
		p.expect(endOfScript)
		script = &Script{p.prototype}
	})
	return script, err
}

// prototype is a function's compiled source.
type prototype struct {
	body              statement
	parameters, slots int
	variadic          bool
	length            int
	// captures are the variables of the enclosing function that it uses.
	captures []variable
}

// variable is one of a function's own slots, or one of its captures.
type variable struct {
	index    int
	captured bool
}

// frame is one call of a script's function.
type frame struct {
	*Machine
	// locals gets a new cell at each declaration, since a function may have captured the last.
	locals, captured []*Value
	extra, results   []Value
}

func (f *frame) cell(v variable) *Value {
	if v.captured {
		return f.captured[v.index]
	}
	return f.locals[v.index]
}

func (f *frame) declare(first, count int, values []Value) {
	f.step(count)
	for i := range count {
		f.locals[first+i] = new(at(values, i))
	}
}

func (p *prototype) close(outer *frame) Value {
	outer.step(len(p.captures))
	outer.Spend(valueBytes * len(p.captures))
	captured := make([]*Value, len(p.captures))
	for i, v := range p.captures {
		captured[i] = outer.cell(v)
	}
	return &Function{tokens: p.length, serial: outer.newObject(), run: func(c Call) []Value {
		c.step(p.slots / 4)
		f := &frame{Machine: c.Machine, locals: make([]*Value, p.slots), captured: captured, extra: c.Args[min(p.parameters, len(c.Args)):]}
		f.declare(0, p.parameters, c.Args)
		p.body(f)
		return f.results
	}}
}

type parser struct {
	*scope
	tokens   []token
	lastLine int
	nesting  int
}

// scope is a function that is being parsed.
type scope struct {
	*prototype
	outer *scope
	// names has those of the locals in scope, by their slots.
	names []string
	// pending is at least how many values Redis would be holding for unfinished expressions.
	pending int
	loops   int
}

func (p *parser) fail(format string, args ...any) { failAt(p.tokens[0].line, format, args...) }

func (p *parser) sees(kinds ...string) bool { return slices.Contains(kinds, p.tokens[0].kind) }

func (p *parser) take() token {
	next := p.tokens[0]
	p.tokens, p.lastLine = p.tokens[1:], next.line
	p.length++
	return next
}

func (p *parser) accept(kind string) bool {
	seen := p.sees(kind)
	if seen {
		p.take()
	}
	return seen
}

func (p *parser) expect(kind string) token {
	if !p.sees(kind) {
		p.fail("'%s' expected near '%s'", kind, p.tokens[0].kind)
	}
	return p.take()
}

func (p *parser) name() string { return p.expect(nameToken).value.(string) }

// nest enters a block or an expression, whose pending values end with it.
func (p *parser) nest() (leave func()) {
	if p.nesting++; p.nesting > maxNesting {
		p.fail("chunk has too many syntax levels")
	}
	pending := p.pending
	return func() { p.nesting, p.pending = p.nesting-1, pending }
}

func (p *parser) hold(values int) {
	if p.pending += values; len(p.names)+p.pending > maxRegisters {
		p.fail("function or expression too complex")
	}
}

func (p *parser) declare(names ...string) (first int) {
	first, p.names = len(p.names), append(p.names, names...)
	if p.slots = max(p.slots, len(p.names)); p.slots > maxLocals {
		p.fail("a function has more than %d local variables", maxLocals)
	}
	return first
}

// resolve finds a local of a function or of those around it.
func (p *parser) resolve(s *scope, name string) (v variable, found bool) {
	if s == nil {
		return v, false
	}
	for slot, declared := range slices.Backward(s.names) {
		if declared != name {
			continue
		}
		if s.variadic && s.outer != nil && slot == s.parameters {
			p.fail(refusal, "the implicit arg of a function with ...")
		}
		return variable{index: slot}, true
	}
	if v, found = p.resolve(s.outer, name); !found {
		return v, false
	}
	if !slices.Contains(s.captures, v) {
		if s.captures = append(s.captures, v); len(s.captures) > maxCaptured {
			p.fail("a function has more than %d upvalues", maxCaptured)
		}
	}
	return variable{slices.Index(s.captures, v), true}, true
}

// function parses what follows a function's name.
func (p *parser) function(parameters ...string) expression {
	made := &prototype{}
	p.scope = &scope{prototype: made, outer: p.scope}
	p.expect("(")
	for more := !p.sees(")"); more; more = !p.variadic && p.accept(",") {
		if p.variadic = p.accept("..."); !p.variadic {
			parameters = append(parameters, p.name())
		}
	}
	p.expect(")")
	p.declare(parameters...)
	if p.parameters = len(parameters); p.variadic {
		p.declare("arg")
	}
	made.body = p.block()
	p.expect("end")
	p.scope = p.outer
	return expression{value: made.close}
}
