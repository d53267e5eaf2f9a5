package lua

// itemsPerBatch is how many of a constructor's items Lua evaluates before it stores them. Keyed fields are stored at once.
const itemsPerBatch = 50

// field is a part of a table's constructor. An item has no key.
type field struct {
	key *expression
	expression
}

func (p *parser) constructor() expression {
	defer p.nest()()
	p.hold(1)
	var fields []field
	items, keyed := 0, 0
	for p.expect("{"); !p.sees("}"); {
		key := p.fieldKey()
		if fields = append(fields, field{key, p.expression()}); key != nil {
			keyed++
		} else if items++; items <= itemsPerBatch {
			p.hold(1)
		}
		if !p.accept(",") && !p.accept(";") {
			break
		}
	}
	p.expect("}")
	var open list
	if last := len(fields) - 1; last >= 0 && fields[last].key == nil && fields[last].values != nil {
		fields, open, items = fields[:last], list{fields[last].expression}, items-1
	}
	return expression{value: func(f *frame) Value {
		t := f.NewTable()
		f.resize(t, roundedSize(items), roundedSize(keyed))
		f.fill(t, fields, open)
		return t
	}}
}

func (p *parser) fieldKey() (key *expression) {
	switch {
	case p.sees(nameToken) && p.tokens[1].kind == "=":
		key = new(literal(p.name()))
	case p.accept("["):
		key = new(p.expression())
		p.expect("]")
	default:
		return nil
	}
	p.expect("=")
	return key
}

// roundedSize rounds up to four significant bits, which is all that Lua's instruction has room for.
func roundedSize(size int) int {
	shift := 0
	for ; size >= 16; shift++ {
		size = (size + 1) / 2
	}
	return size << shift
}

// fill stores a constructor's fields, and then all the values of its open end.
func (f *frame) fill(t *Table, fields []field, open list) {
	var batch []Value
	stored := 0
	store := func() {
		if stored+len(batch) > len(t.array) {
			f.resize(t, stored+len(batch), len(t.nodes))
		}
		for _, value := range batch {
			stored++
			f.setItem(t, stored, value)
		}
		batch = batch[:0]
	}
	for _, field := range fields {
		if field.key != nil {
			key, value := field.key.value(f), field.value(f)
			f.Set(t, field.key.latest(f, key), value)
		} else if batch = append(batch, field.value(f)); len(batch) == itemsPerBatch {
			store()
		}
	}
	if batch = open.evaluate(f, batch...); len(batch)+len(open) > 0 {
		store()
	}
}
