package lua

func tableLibrary() *Table {
	return Library(map[string]Value{
		"concat": Native(concat), "insert": Variadic(insert), "remove": Variadic(remove), "sort": Variadic(sort), "maxn": Native(maxn),
		"getn": Native(func(c Call) Value { return c.size(c.table(0)) }),
	}, "foreach", "foreachi", "setn")
}

func concat(c Call) Value {
	t, separator, joined := c.table(0), c.textOr(1, ""), builder{Machine: c.Machine}
	for i, last := c.integerOr(2, 1), c.lastIndex(3); i <= last; i++ {
		text, is := c.ToText(c.item(t, i))
		if !is {
			c.Stopf("invalid value (at index %d) in table for 'concat'", i)
		}
		if joined.add(text); i < last {
			joined.add(separator)
		}
	}
	return joined.String()
}

func insert(c Call) []Value {
	t := c.table(0)
	end := c.length(t) + 1
	position := end
	if len(c.Args) == 3 {
		position = c.integer(1)
	} else if len(c.Args) != 2 {
		c.Stopf("wrong number of arguments to 'insert'")
	}
	if position < 1 {
		c.Refuse("an insert that is out of bounds")
	}
	for i := end; i > position; i-- {
		c.setItem(t, i, c.item(t, i-1))
	}
	c.setItem(t, position, c.Args[len(c.Args)-1])
	return nil
}

func remove(c Call) []Value {
	t := c.table(0)
	last := c.length(t)
	position := c.integerOr(1, last)
	if position < 1 || position > last {
		return nil
	}
	removed := c.item(t, position)
	for i := position; i < last; i++ {
		c.setItem(t, i, c.item(t, i+1))
	}
	c.setItem(t, last, nil)
	return []Value{removed}
}

func maxn(c Call) Value {
	t, most := c.table(0), 0.0
	for key := c.next(t, nil)[0]; key != nil; key = c.next(t, key)[0] {
		if number, _ := key.(float64); number > most {
			most = number
		}
	}
	return most
}

func sort(c Call) []Value {
	s := sorter{Machine: c.Machine, table: c.table(0)}
	s.order, _ = at(c.Args, 1).(*Function)
	c.require(s.order != nil || !c.given(1), 1, "function")
	s.sort(1, c.length(s.table))
	return nil
}

// sorter makes the comparisons of Lua's quicksort in their order, since that decides where ties end up.
type sorter struct {
	*Machine
	table *Table
	order *Function
}

func (s sorter) at(i int) Value { return s.item(s.table, i) }

func (s sorter) before(a, b Value) bool {
	if s.order == nil {
		return s.less(a, b, false)
	}
	return truthy(at(s.callBack(noSite, s.order, a, b), 0))
}

// exchange stores what was read at two indexes the other way round. The order's function may have changed them since.
func (s sorter) exchange(i, j int, a, b Value) {
	s.setItem(s.table, i, b)
	s.setItem(s.table, j, a)
}

func (s sorter) putInOrder(i, j int) (exchanged bool) {
	a, b := s.at(i), s.at(j)
	if exchanged = s.before(b, a); exchanged {
		s.exchange(i, j, a, b)
	}
	return exchanged
}

func (s sorter) sort(low, high int) {
	for low < high {
		middle := (low + high) / 2
		if s.putInOrder(low, high); middle > low && !s.putInOrder(low, middle) {
			s.putInOrder(middle, high)
		}
		if high-low <= 2 {
			return
		}
		if split := s.partition(low, middle, high); split-low < high-split {
			s.sort(low, split-1)
			low = split + 1
		} else {
			s.sort(split+1, high)
			high = split - 1
		}
	}
}

func (s sorter) partition(low, middle, high int) (split int) {
	pivot := s.at(middle)
	s.exchange(middle, high-1, pivot, s.at(high-1))
	seek := func(i, step int, passes func(Value) bool) (int, Value) {
		for i += step; ; i += step {
			if value := s.at(i); !passes(value) {
				return i, value
			} else if i < low || i > high {
				s.Stopf("invalid order function for sorting")
			}
		}
	}
	for i, j := low, high-1; ; {
		var a, b Value
		i, a = seek(i, +1, func(value Value) bool { return s.before(value, pivot) })
		j, b = seek(j, -1, func(value Value) bool { return s.before(pivot, value) })
		if j < i {
			s.exchange(high-1, i, s.at(high-1), s.at(i))
			return i
		}
		s.exchange(i, j, a, b)
	}
}
