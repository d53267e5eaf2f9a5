package lua

import "slices"

type statement func(*frame) flow

// flow is how a statement ended.
type flow int

const (
	onward flow = iota
	broke
	returned
)

func (p *parser) block() statement {
	locals := len(p.names)
	body := p.statements()
	p.names = p.names[:locals]
	return body
}

func (p *parser) blockEnds() bool { return p.sees("end", "else", "elseif", "until", endOfScript) }

func (p *parser) statements() statement {
	var all []statement
	var lines []int
	for last := false; !last && !p.blockEnds(); p.accept(";") {
		last, lines = p.sees("return", "break"), append(lines, p.tokens[0].line)
		all = append(all, p.statement())
	}
	return func(f *frame) flow {
		f.step(1)
		for i, run := range all {
			f.line = lines[i]
			f.step(1)
			if ended := run(f); ended != onward {
				return ended
			}
		}
		return onward
	}
}

func (p *parser) statement() statement {
	defer p.nest()()
	switch {
	case p.accept("if"):
		return p.conditional()
	case p.sees("do"):
		return p.doBlock()
	case p.sees("while", "repeat", "for"):
		return p.loop()
	case p.accept("function"):
		return p.namedFunction()
	case p.accept("local"):
		return p.local()
	case p.accept("return"):
		return p.result()
	case p.loops > 0 && p.accept("break"):
		return func(*frame) flow { return broke }
	}
	e, isCall := p.chain()
	if !isCall {
		return p.assignment(e)
	}
	return func(f *frame) flow {
		e.values(f, false)
		return onward
	}
}

func (p *parser) doBlock() statement {
	p.expect("do")
	body := p.block()
	p.expect("end")
	return body
}

func (p *parser) conditional() statement {
	var conditions list
	var branches []statement
	for more := true; more; more = p.accept("elseif") {
		conditions = append(conditions, p.expression())
		p.expect("then")
		branches = append(branches, p.block())
	}
	if p.accept("else") {
		conditions, branches = append(conditions, literal(true)), append(branches, p.block())
	}
	p.expect("end")
	return func(f *frame) flow {
		for i := range conditions {
			if f.step(1); truthy(conditions[i].value(f)) {
				return branches[i](f)
			}
		}
		return onward
	}
}

func (p *parser) namedFunction() statement {
	e := p.variable(p.name())
	for p.accept(".") {
		e = p.field(e, literal(p.name()))
	}
	var implicit []string
	if p.accept(":") {
		e, implicit = p.field(e, literal(p.name())), []string{"self"}
	}
	return assign([]*target{e.target}, list{p.function(implicit...)})
}

func (p *parser) nameList() (names []string) {
	for more := true; more; more = p.accept(",") {
		names = append(names, p.name())
	}
	return names
}

func (p *parser) local() statement {
	if p.accept("function") {
		slot, function := p.declare(p.name()), p.function()
		return func(f *frame) flow {
			f.declare(slot, 1, nil)
			*f.locals[slot] = function.value(f)
			return onward
		}
	}
	var values list
	names := p.nameList()
	if p.accept("=") {
		values = p.list()
	}
	first := p.declare(names...)
	return func(f *frame) flow {
		f.declare(first, len(names), values.evaluate(f))
		return onward
	}
}

func (p *parser) result() statement {
	var values list
	if !p.blockEnds() && !p.sees(";") {
		values = p.list()
	}
	return func(f *frame) flow {
		if len(values) == 1 && values[0].values != nil {
			f.results = values[0].values(f, true)
		} else {
			f.results = values.evaluate(f)
		}
		return returned
	}
}

// target is a variable, a global, or a field, whose operands are its table and its key.
type target struct {
	variable *variable
	global   string
	operands []expression
}

func (p *parser) assignment(e expression) statement {
	var targets []*target
	for ; ; e, _ = p.chain() {
		if e.target == nil {
			p.fail("syntax error near '%s'", p.tokens[0].kind)
		}
		p.hold(3)
		if targets = append(targets, e.target); !p.accept(",") {
			p.expect("=")
			return assign(targets, p.list())
		}
	}
}

// assign evaluates the targets and the values from the left, and stores from the right. A field whose table or key is a
// local reads that as it stores, unless the local is a later target: then it does so when that target's turn comes.
func assign(targets []*target, values list) statement {
	type use struct{ target, operand int }
	early := make([][]use, len(targets))
	for i, t := range targets {
		for j, operand := range t.operands {
			later := slices.IndexFunc(targets[i:], func(t *target) bool {
				return t.variable != nil && operand.local != nil && operand.certain() && *t.variable == *operand.local
			})
			if later >= 0 {
				early[i+later], t.operands[j].local = append(early[i+later], use{i, j}), nil
			}
		}
	}
	return func(f *frame) flow {
		f.step(len(targets))
		operands := make([][2]Value, len(targets))
		for i, t := range targets {
			for j := range t.operands {
				operands[i][j] = t.operands[j].value(f)
			}
			for _, u := range early[i] {
				operands[u.target][u.operand] = *f.cell(*t.variable)
			}
		}
		results := values.evaluate(f)
		for i, t := range slices.Backward(targets) {
			switch {
			case t.variable != nil:
				*f.cell(*t.variable) = at(results, i)
			case t.global != "":
				f.Stopf("Script attempted to set global variable '%.64s'", t.global)
			default:
				f.setIndex(t.operands[0].latest(f, operands[i][0]), t.operands[1].latest(f, operands[i][1]), at(results, i))
			}
		}
		return onward
	}
}
