package lua

import "math"

type expression struct {
	value func(*frame) Value
	// values is set for a call and for ..., which give any number. tail is whether a return gives them straight back.
	values func(f *frame, tail bool) []Value
	// target is set for what can be assigned to.
	target *target
	ending
}

// ending is what Redis's compiler knows of an expression's last operand. That shows in two ways. An operator reads a
// local only when it runs, by when its other operand may have changed it. And constants are folded.
type ending struct {
	local    *variable
	constant *Value
	// leavesTrue and leavesFalse are whether an "or" or an "and" may skip that operand.
	leavesTrue, leavesFalse bool
}

func (e ending) certain() bool { return !e.leavesTrue && !e.leavesFalse }

func (e ending) numeral() (number float64, is bool) {
	if e.constant != nil && e.certain() {
		number, is = (*e.constant).(float64)
	}
	return number, is
}

// latest is an operand as its operator sees it.
func (e ending) latest(f *frame, evaluated Value) Value {
	if e.local != nil && e.certain() {
		return *f.cell(*e.local)
	}
	return evaluated
}

func literal(value Value) expression {
	return expression{value: func(*frame) Value { return value }, ending: ending{constant: &value}}
}

func several(values func(f *frame, tail bool) []Value) expression {
	return expression{values: values, value: func(f *frame) Value { return at(values(f, false), 0) }}
}

// folded refuses -0, which in Redis shares a constant with any 0 in its function.
func (p *parser) folded(number float64) ending {
	if number == 0 && math.Signbit(number) {
		p.fail(refusal, "the constant -0")
	}
	return literal(number).ending
}

type list []expression

func (p *parser) list() (l list) {
	for more := true; more; more = p.accept(",") {
		l = append(l, p.expression())
		p.hold(1)
	}
	return l
}

// evaluate appends the values to some others.
func (l list) evaluate(f *frame, values ...Value) []Value {
	values = append(make([]Value, 0, len(values)+len(l)), values...)
	for i := range l {
		if e := &l[i]; i == len(l)-1 && e.values != nil {
			values = append(values, e.values(f, false)...)
		} else {
			values = append(values, e.value(f))
		}
	}
	f.step(len(values))
	return values
}

func (p *parser) expression() expression { return p.operation(0) }

// operation takes the operators that bind more strongly than some strength.
func (p *parser) operation(strength int) (e expression) {
	defer p.nest()()
	if p.hold(1); p.sees("not", "-", "#") {
		e = p.unary(p.take().kind, p.operation(unaryStrength))
	} else {
		e = p.operand()
	}
	for operators[p.tokens[0].kind].left > strength {
		symbol := p.take().kind
		if symbol == ".." { // which copies its operands first
			e.local = nil
		}
		if op := operators[symbol]; op.apply == nil {
			e = logical(symbol == "or", e, p.operation(op.right))
		} else {
			e = p.binary(op, e, p.operation(op.right))
		}
	}
	return e
}

func (p *parser) unary(symbol string, operand expression) (e expression) {
	apply := (*Machine).size
	switch symbol {
	case "not":
		apply = func(_ *Machine, value Value) Value { return !truthy(value) }
		if e.leavesTrue, e.leavesFalse = operand.leavesFalse, operand.leavesTrue; operand.constant != nil {
			e.constant = new(apply(nil, *operand.constant))
		}
	case "-":
		apply = (*Machine).negate
		if number, is := operand.numeral(); is {
			e.ending = p.folded(-number)
		}
	}
	e.value = func(f *frame) Value {
		f.step(1)
		return apply(f.Machine, operand.value(f))
	}
	return e
}

func (p *parser) binary(op operator, left, right expression) (e expression) {
	x, isX := left.numeral()
	if y, isY := right.numeral(); isX && isY && op.compute != nil {
		if number, certain := op.compute(x, y); certain && !math.IsNaN(number) && (y != 0 || !math.IsInf(number, 0)) {
			e.ending = p.folded(number)
		}
	}
	e.value = func(f *frame) Value {
		f.step(1)
		a, b := left.value(f), right.value(f)
		return op.apply(f.Machine, left.latest(f, a), b)
	}
	return e
}

// logical makes an "or", which leaves on a true operand, or an "and", which leaves on a false one.
func logical(leavesOn bool, left, right expression) expression {
	e := expression{ending: right.ending, value: func(f *frame) Value {
		f.step(1)
		if value := left.value(f); truthy(value) == leavesOn {
			return value
		}
		return right.value(f)
	}}
	if mayLeave := left.constant == nil || truthy(*left.constant) == leavesOn; leavesOn {
		e.leavesTrue = e.leavesTrue || left.leavesTrue || mayLeave
	} else {
		e.leavesFalse = e.leavesFalse || left.leavesFalse || mayLeave
	}
	return e
}

func (p *parser) operand() expression {
	switch {
	case p.sees(numberToken, stringToken, "nil"):
		return literal(p.take().value)
	case p.sees("true", "false"):
		return literal(p.take().kind == "true")
	case p.sees("{"):
		return p.constructor()
	case p.accept("function"):
		return p.function()
	case p.variadic && p.accept("..."):
		return several(func(f *frame, _ bool) []Value { return f.extra })
	}
	e, _ := p.chain()
	return e
}

// chain parses a name or a bracket, and the fields and calls that follow it.
func (p *parser) chain() (e expression, isCall bool) {
	if p.accept("(") {
		e = p.expression()
		e.values, e.target = nil, nil
		p.expect(")")
	} else {
		e = p.variable(p.name())
	}
	for {
		switch {
		case p.accept("."):
			e = p.field(e, literal(p.name()))
		case p.accept("["):
			e = p.field(e, p.expression())
			p.expect("]")
		case p.accept(":"):
			e = p.call(e, p.name())
		case p.sees("(", "{", stringToken):
			e = p.call(e, nil)
		default:
			return e, e.values != nil
		}
	}
}

func (p *parser) variable(name string) expression {
	v, found := p.resolve(p.scope, name)
	if !found {
		return expression{target: &target{global: name}, value: func(f *frame) Value { return f.global(name) }}
	}
	e := expression{target: &target{variable: &v}, value: func(f *frame) Value { return *f.cell(v) }}
	if !v.captured {
		e.local = &v
	}
	return e
}

func (p *parser) field(object, key expression) expression {
	e := p.binary(operator{apply: (*Machine).index}, object, key)
	e.target = &target{operands: []expression{object, key}}
	return e
}

// call parses the arguments of a function, or of an object's method.
func (p *parser) call(callee expression, method Value) expression {
	defer p.nest()()
	p.hold(1)
	var args list
	line := p.tokens[0].line
	switch {
	case p.sees("{", stringToken):
		args = list{p.operand()}
	case line != p.lastLine:
		p.fail("ambiguous syntax (function call x new statement)")
	default:
		if p.expect("("); !p.sees(")") {
			args = p.list()
		}
		p.expect(")")
	}
	return several(func(f *frame, tail bool) []Value {
		value := callee.value(f)
		if method == nil {
			return f.call(value, args.evaluate(f), site(line), tail)
		}
		return f.call(f.index(value, method), args.evaluate(f, value), site(line), tail)
	})
}
