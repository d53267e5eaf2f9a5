package lua

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

// longText is the length from which %s keeps what follows a NUL.
const longText = 100

var (
	directiveStart = regexp.MustCompile(`^([-+ #0]*)(\d{0,2})(\.\d{0,2})?([cdiouxXeEfgGqs])`)
	quoter         = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)
)

// directive is one of C's printf. Go's differ in their flags. A precision that is not given is -1.
type directive struct {
	flags            string
	width, precision int
	verb             byte
}

func format(c Call) Value {
	const maxFlags, maxDirectiveBytes = 5, 11
	result := builder{Machine: c.Machine}
	for template, i := c.text(0), 1; ; {
		c.step(16)
		plain, rest, found := strings.Cut(template, "%")
		if result.add(plain); !found {
			return result.String()
		}
		if template, found = strings.CutPrefix(rest, "%"); found {
			result.add("%")
			continue
		}
		parts := directiveStart.FindStringSubmatch(rest[:min(len(rest), maxDirectiveBytes)])
		if parts == nil || len(parts[1]) > maxFlags {
			c.Stopf("invalid format (an unknown option, or a width or precision of over two digits)")
		}
		d := directive{flags: parts[1], precision: -1, verb: parts[4][0]}
		if d.width, _ = strconv.Atoi(parts[2]); parts[3] != "" { // no digits are 0
			d.precision, _ = strconv.Atoi(parts[3][1:])
		}
		result.add(d.apply(c, i))
		template, i = rest[len(parts[0]):], i+1
	}
}

func (d directive) apply(c Call, i int) string {
	switch d.verb {
	case 'q':
		c.step(len(c.text(i)))
		c.Spend(4 * len(c.text(i)))
		return `"` + quoter.Replace(c.text(i)) + `"`
	case 'c':
		return BeforeNUL(d.pad("", string([]byte{byte(c.integer(i))}), false))
	case 's':
		text := c.text(i)
		if d.precision >= 0 {
			text = text[:min(len(text), d.precision)]
		} else if len(text) >= longText {
			return text
		}
		return d.pad("", BeforeNUL(text), false)
	case 'X', 'E', 'G':
		d.verb += 'a' - 'A'
		return recase(d.apply(c, i), 'a')
	case 'e', 'f', 'g':
		return d.fraction(c.Machine, c.number(i))
	}
	return d.whole(c.ToInteger(c.number(i)))
}

func (d directive) has(flag string) bool { return strings.Contains(d.flags, flag) }

func (d directive) fraction(m *Machine, number float64) string {
	if d.has("#") {
		m.Refuse("the flag # with a fraction")
	}
	if d.precision < 0 {
		d.precision = 6
	}
	return d.pad(d.sign(math.Signbit(number)), m.Spell(math.Abs(number), d.verb, d.precision), !math.IsInf(number, 0))
}

func (d directive) whole(n int64) string {
	var prefix, digits string
	switch d.verb {
	case 'o':
		digits = strconv.FormatUint(uint64(n), 8)
	case 'u':
		digits = strconv.FormatUint(uint64(n), 10)
	case 'x':
		if digits = strconv.FormatUint(uint64(n), 16); d.has("#") && n != 0 {
			prefix = "0x"
		}
	default:
		prefix, digits = d.sign(n < 0), strings.TrimPrefix(strconv.FormatInt(n, 10), "-")
	}
	if n == 0 && d.precision == 0 {
		digits = ""
	}
	digits = strings.Repeat("0", max(d.precision-len(digits), 0)) + digits
	if d.verb == 'o' && d.has("#") && !strings.HasPrefix(digits, "0") {
		prefix = "0"
	}
	return d.pad(prefix, digits, d.precision < 0)
}

func (d directive) sign(negative bool) string {
	switch {
	case negative:
		return "-"
	case d.has("+"):
		return "+"
	case d.has(" "):
		return " "
	}
	return ""
}

func (d directive) pad(prefix, text string, takesZeros bool) string {
	switch lacks := max(d.width-len(prefix)-len(text), 0); {
	case d.has("-"):
		return prefix + text + strings.Repeat(" ", lacks)
	case d.has("0") && takesZeros:
		return prefix + strings.Repeat("0", lacks) + text
	default:
		return strings.Repeat(" ", lacks) + prefix + text
	}
}
