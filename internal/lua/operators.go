package lua

import (
	"cmp"
	"math"
	"math/big"
)

// maxIndexChain is how many tables an index may pass through.
const maxIndexChain = 100

func (m *Machine) metamethod(value Value, event string) Value {
	if t, is := value.(*Table); is && t.meta != nil {
		return m.Get(t.meta, event)
	}
	if _, is := value.(string); is && event == "__index" {
		return standard["string"]
	}
	return nil
}

func (m *Machine) callMetamethod(method Value, args ...Value) Value {
	return at(m.callBack(unknownSite, method, args...), 0)
}

func (m *Machine) index(object, key Value) Value {
	for range maxIndexChain {
		t, isTable := object.(*Table)
		if isTable {
			if value := m.Get(t, key); value != nil {
				return value
			}
		}
		switch method := m.metamethod(object, "__index").(type) {
		case nil:
			if !isTable {
				m.Stopf("attempt to index a %s value", typeOf(object))
			}
			return nil
		case *Function:
			return m.callMetamethod(method, object, key)
		default:
			object = method
		}
	}
	m.Stopf("loop in gettable")
	return nil
}

func (m *Machine) setIndex(object, key, value Value) {
	for range maxIndexChain {
		t, isTable := object.(*Table)
		if !isTable {
			m.Stopf("attempt to index a %s value", typeOf(object))
		}
		place, method := m.place(t, key), m.metamethod(t, "__newindex")
		if *place != nil || method == nil {
			*place = value
			return
		}
		if _, is := method.(*Function); is {
			m.callMetamethod(method, t, key, value)
			return
		}
		object = method
	}
	m.Stopf("loop in settable")
}

// operator is a binary one. It binds its operands with the strengths left and right.
type operator struct {
	left, right int
	apply       func(m *Machine, a, b Value) Value
	// compute is set for arithmetic.
	compute func(a, b float64) (result float64, certain bool)
}

const unaryStrength = 8

// In %, the conversion to float64 keeps the compiler from fusing two operations.
var operators = map[string]operator{
	"or":  {left: 1, right: 1},
	"and": {left: 2, right: 2},
	"==":  comparison(func(m *Machine, a, b Value) Value { return m.equal(a, b) }),
	"~=":  comparison(func(m *Machine, a, b Value) Value { return !m.equal(a, b) }),
	"<":   comparison(func(m *Machine, a, b Value) Value { return m.less(a, b, false) }),
	">":   comparison(func(m *Machine, a, b Value) Value { return m.less(b, a, false) }),
	"<=":  comparison(func(m *Machine, a, b Value) Value { return m.less(a, b, true) }),
	">=":  comparison(func(m *Machine, a, b Value) Value { return m.less(b, a, true) }),
	"..":  {left: 5, right: 4, apply: (*Machine).join},
	"+":   arithmetic(6, 6, "__add", func(a, b float64) (float64, bool) { return a + b, true }),
	"-":   arithmetic(6, 6, "__sub", func(a, b float64) (float64, bool) { return a - b, true }),
	"*":   arithmetic(7, 7, "__mul", func(a, b float64) (float64, bool) { return a * b, true }),
	"/":   arithmetic(7, 7, "__div", func(a, b float64) (float64, bool) { return a / b, true }),
	"%":   arithmetic(7, 7, "__mod", func(a, b float64) (float64, bool) { return a - float64(math.Floor(a/b)*b), true }),
	"^":   arithmetic(10, 9, "__pow", power),
}

func comparison(apply func(m *Machine, a, b Value) Value) operator {
	return operator{left: 3, right: 3, apply: apply}
}

func arithmetic(left, right int, event string, compute func(a, b float64) (float64, bool)) operator {
	return operator{left: left, right: right, compute: compute, apply: func(m *Machine, a, b Value) Value {
		x, isX := m.toNumber(a)
		y, isY := m.toNumber(b)
		if !isX || !isY {
			return m.overloaded(event, "perform arithmetic on", a, b)
		}
		if event == "__pow" {
			m.step(powerSteps)
		}
		result, certain := compute(x, y)
		if !certain {
			m.Refuse("a power whose last digit depends on the C library")
		}
		return result
	}}
}

const powerSteps = 100

// power takes whole and half exponents. C's pow may round either way within a few hundredths of a tie.
func power(base, exponent float64) (result float64, certain bool) {
	const precision, doubt = 256, 0x1p-57
	halves := math.Abs(2 * exponent)
	if result = math.Pow(base, exponent); base == 0 || base == 1 || exponent == 0 || math.IsInf(base, 0) || math.IsNaN(result) {
		return result, true
	} else if halves != math.Trunc(halves) || halves > 1<<16 {
		return 0, false
	}
	exact, factor := big.NewFloat(1).SetPrec(precision), big.NewFloat(base).SetPrec(precision)
	if int(halves)%2 == 1 {
		exact.Sqrt(factor)
	}
	for n := int(halves) / 2; n > 0; n /= 2 {
		if n%2 == 1 {
			exact.Mul(exact, factor)
		}
		factor.Mul(factor, factor)
	}
	if exponent < 0 {
		exact.Quo(big.NewFloat(1), exact)
	}
	margin := new(big.Float).Mul(exact, big.NewFloat(doubt))
	result, _ = new(big.Float).Sub(exact, margin).Float64()
	other, _ := exact.Add(exact, margin).Float64()
	return result, result == other
}

func (m *Machine) overloaded(event, action string, a, b Value) Value {
	method := cmp.Or(m.metamethod(a, event), m.metamethod(b, event))
	if method == nil {
		m.Stopf("attempt to %s a %s value and a %s value", action, typeOf(a), typeOf(b))
	}
	return m.callMetamethod(method, a, b)
}

func (m *Machine) negate(value Value) Value {
	if number, is := m.toNumber(value); is {
		return -number
	}
	return m.overloaded("__unm", "perform arithmetic on", value, value)
}

func (m *Machine) size(value Value) Value {
	if t, is := value.(*Table); is {
		return float64(m.length(t))
	}
	text, is := value.(string)
	if !is {
		m.Stopf("attempt to get length of a %s value", typeOf(value))
	}
	return float64(len(text))
}

func (m *Machine) join(a, b Value) Value {
	x, isX := m.ToText(a)
	y, isY := m.ToText(b)
	if !isX || !isY {
		return m.overloaded("__concat", "concatenate", a, b)
	}
	m.Spend(len(x) + len(y))
	return x + y
}

func (m *Machine) rawEqual(a, b Value) bool {
	x, _ := a.(string)
	y, _ := b.(string)
	m.scan(x[:min(len(x), len(y))])
	return a == b
}

func (m *Machine) equal(a, b Value) bool {
	if m.rawEqual(a, b) {
		return true
	}
	result, _ := m.compareBy("__eq", a, b)
	return result
}

// compareBy needs both operands to have the same metamethod.
func (m *Machine) compareBy(event string, a, b Value) (result, has bool) {
	method := m.metamethod(a, event)
	if method == nil || !m.rawEqual(method, m.metamethod(b, event)) {
		return false, false
	}
	return truthy(m.callMetamethod(method, a, b)), true
}

func (m *Machine) less(a, b Value, orEqual bool) bool {
	switch x := a.(type) {
	case float64:
		if y, is := b.(float64); is {
			return x < y || orEqual && x == y
		}
	case string:
		if y, is := b.(string); is {
			return m.rawEqual(a, b) && orEqual || x < y
		}
	}
	if orEqual {
		if result, has := m.compareBy("__le", a, b); has {
			return result
		}
		a, b = b, a
	}
	result, has := m.compareBy("__lt", a, b)
	if !has {
		m.Stopf("attempt to compare a %s value and a %s value", typeOf(a), typeOf(b))
	}
	return result != orEqual
}
