package lua

import "math"

const radiansPerDegree = float64(math.Pi) / 180

// mathLibrary lacks the functions whose last digit is the C library's choice.
func mathLibrary() *Table {
	fmod := Native(func(c Call) Value {
		_, from := math.Frexp(c.number(0))
		_, to := math.Frexp(c.number(1))
		c.step(max(from-to, 0)) // it subtracts once for each bit
		return math.Mod(c.number(0), c.number(1))
	})
	return Library(map[string]Value{
		"huge": math.Inf(1), "pi": math.Pi, "fmod": fmod, "mod": fmod, "modf": Variadic(modf),
		"abs": ofNumber(math.Abs), "ceil": ofNumber(math.Ceil), "floor": ofNumber(math.Floor), "sqrt": ofNumber(math.Sqrt),
		"random": Native(random), "randomseed": Variadic(randomseed),

		"deg":   ofNumber(func(x float64) float64 { return x / radiansPerDegree }),
		"rad":   ofNumber(func(x float64) float64 { return x * radiansPerDegree }),
		"max":   extreme(func(a, b float64) bool { return a > b }),
		"min":   extreme(func(a, b float64) bool { return a < b }),
		"pow":   Native(func(c Call) Value { return operators["^"].apply(c.Machine, c.number(0), c.number(1)) }),
		"ldexp": Native(func(c Call) Value { return math.Ldexp(c.number(0), c.integer(1)) }),
		"frexp": Variadic(func(c Call) []Value {
			fraction, exponent := math.Frexp(c.number(0))
			return []Value{fraction, float64(exponent)}
		}),
	}, "acos", "asin", "atan", "atan2", "cos", "cosh", "exp", "log", "log10", "sin", "sinh", "tan", "tanh")
}

func ofNumber(compute func(float64) float64) *Function {
	return Native(func(c Call) Value { return compute(c.number(0)) })
}

func extreme(beats func(a, b float64) bool) *Function {
	return Native(func(c Call) Value {
		best := c.number(0)
		for i := 1; i < len(c.Args); i++ {
			if number := c.number(i); beats(number, best) {
				best = number
			}
		}
		return best
	})
}

func modf(c Call) []Value {
	whole, fraction := math.Modf(c.number(0))
	if math.IsInf(whole, 0) {
		fraction = math.Copysign(0, whole)
	}
	return []Value{whole, fraction}
}

// randomseed and random are POSIX's srand48 and lrand48. A script that sets no seed starts from a random one.
func randomseed(c Call) []Value {
	c.random = uint64(uint32(c.ToInteger(c.number(0))))<<16 | 0x330e
	return nil
}

func random(c Call) Value {
	c.random = (c.random*0x5deece66d + 0xb) % (1 << 48)
	share := float64(c.random>>17%math.MaxInt32) / math.MaxInt32
	if len(c.Args) == 0 {
		return share
	}
	least, most := 1.0, float64(c.integer(len(c.Args)-1))
	if len(c.Args) > 1 {
		least = float64(c.integer(0))
	}
	c.require(len(c.Args) <= 2 && least <= most && most-least < math.MaxInt32, 0, "interval of 1 to 2^31-1 numbers")
	return math.Floor(share*(most-least+1)) + least
}
