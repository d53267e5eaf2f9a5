package lua

func (p *parser) loop() statement {
	var run statement
	locals := len(p.names)
	p.loops++
	switch p.take().kind {
	case "while":
		run = p.while()
	case "repeat":
		run = p.repeat()
	default:
		p.declare("", "", "") // Redis keeps the loop's state in locals, which count against its limit
		if names := p.nameList(); len(names) == 1 && p.accept("=") {
			run = p.numericFor(names[0])
		} else {
			run = p.genericFor(names)
		}
	}
	p.loops--
	p.names = p.names[:locals]
	return func(f *frame) flow {
		if run(f) == returned {
			return returned
		}
		return onward
	}
}

func (p *parser) while() statement {
	condition, body := p.expression(), p.doBlock()
	return func(f *frame) (ended flow) {
		for ended == onward && truthy(condition.value(f)) {
			ended = body(f)
		}
		return ended
	}
}

func (p *parser) repeat() statement {
	body := p.statements() // whose locals the condition sees
	p.expect("until")
	condition := p.expression()
	return func(f *frame) flow {
		for {
			if ended := body(f); ended != onward || truthy(condition.value(f)) {
				return ended
			}
		}
	}
}

func (p *parser) numericFor(name string) statement {
	bounds := p.list()
	if len(bounds) == 2 {
		bounds = append(bounds, literal(1.0))
	} else if len(bounds) != 3 {
		p.fail("a 'for' takes a start, a limit and perhaps a step")
	}
	slot, body := p.declare(name), p.doBlock()
	return func(f *frame) (ended flow) {
		var numbers [3]float64
		for i := range numbers {
			var is bool
			if numbers[i], is = f.toNumber(bounds[i].value(f)); !is {
				f.Stopf("a 'for' takes only numbers")
			}
		}
		start, limit, step := numbers[0], numbers[1], numbers[2]
		// Lua steps back before its first step, which may round.
		for i := start - step + step; ended == onward && (step > 0 && i <= limit || step <= 0 && i >= limit); i += step {
			f.declare(slot, 1, []Value{i})
			ended = body(f)
		}
		return ended
	}
}

func (p *parser) genericFor(names []string) statement {
	p.expect("in")
	values, first, body := p.list(), p.declare(names...), p.doBlock()
	return func(f *frame) (ended flow) {
		state := values.evaluate(f)
		for control := at(state, 2); ended == onward; ended = body(f) {
			results := f.callBack(unknownSite, at(state, 0), at(state, 1), control)
			if control = at(results, 0); control == nil {
				break
			}
			f.declare(first, len(names), results)
		}
		return ended
	}
}
