package main

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
)

var negativeNumber = regexp.MustCompile(`^-[0-9]`)

// guards are the flags whose loss would change what a command does to data or to a card. An unset
// variable or a second use would drop one in silence.
var guards = []string{"request-id", "if-version", "min", "max", "receipt", "out", "expires", "quota", "prefix", "keep", "ttl"}

// asTyped replaces kong's own readers, which take 010 for eight and mangle text that is not UTF-8.
var asTyped = []kong.Option{
	kong.KindMapper(reflect.String, scalar(func(text string, into reflect.Value) error {
		into.SetString(text)
		return nil
	})),
	kong.KindMapper(reflect.Int, scalar(setDecimal)),
	kong.KindMapper(reflect.Uint8, scalar(setDecimal)),
	kong.KindMapper(reflect.Uint16, scalar(setDecimal)),
	kong.KindMapper(reflect.Uint32, scalar(setDecimal)),
	kong.KindMapper(reflect.Uint64, scalar(setDecimal)),
}

func scalar(set func(text string, into reflect.Value) error) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, into reflect.Value) error {
		token, err := ctx.Scan.PopValue("flag")
		if err != nil {
			return err
		}
		return set(token.String(), into)
	}
}

func setDecimal(text string, into reflect.Value) error {
	if n, err := strconv.ParseInt(text, 10, into.Type().Bits()); err == nil && into.CanInt() {
		into.SetInt(n)
	} else if n, err := strconv.ParseUint(text, 10, into.Type().Bits()); err == nil && into.CanUint() {
		into.SetUint(n)
	} else {
		return fmt.Errorf("%q is not a whole decimal number in its range", text)
	}
	return nil
}

func checkGuards(parsed *kong.Context) error {
	seen := map[string]bool{}
	for _, step := range parsed.Path {
		if step.Flag == nil || step.Flag.IsCumulative() || !slices.Contains(guards, step.Flag.Name) {
			continue
		}
		switch name, value := step.Flag.Name, step.Flag.Target; {
		case seen[name]:
			return fmt.Errorf("--%s is given twice", name)
		case value.Kind() == reflect.String && value.Len() == 0 && name != "prefix": // which a listing takes
			return fmt.Errorf("--%s is empty: give it a value, or leave it out", name)
		}
		seen[step.Flag.Name] = true
	}
	return nil
}

// verbatim is an argument kept byte for byte.
type verbatim string

// Decode also marks a negative number that follows as an argument, or it would be read as short flags.
func (v *verbatim) Decode(ctx *kong.DecodeContext) error {
	*v = verbatim(ctx.Scan.Pop().String())
	if next := ctx.Scan.Peek(); next.Type == kong.UntypedToken && negativeNumber.MatchString(next.String()) {
		ctx.Scan.PushTyped(ctx.Scan.Pop().Value, kong.PositionalArgumentToken)
	}
	return nil
}

// decimal is a signed number in base ten: 010 is ten, and a minus sign does not start a flag.
type decimal int64

func (d *decimal) Decode(ctx *kong.DecodeContext) error {
	text := ctx.Scan.Pop().String()
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not a whole number that fits in 64 signed bits", text)
	}
	*d = decimal(n)
	return nil
}

// lifetime is a positive duration that may also be given in days.
type lifetime time.Duration

func (l *lifetime) UnmarshalText(text []byte) error {
	duration := string(text)
	if count, ok := strings.CutSuffix(duration, "d"); ok {
		days, _ := strconv.ParseUint(count, 10, 32) // a bad count gives a duration that is refused below
		duration = fmt.Sprintf("%dh", 24*days)
	}
	parsed, err := time.ParseDuration(duration)
	if err != nil || parsed <= 0 {
		return errors.New("give a length of time such as 90d, 12h or 30m")
	}
	*l = lifetime(parsed)
	return nil
}

// size is a number of bytes, such as 20GB or 512MiB.
type size uint64

func (s *size) UnmarshalText(text []byte) error {
	amount := strings.TrimSuffix(string(text), "/s")
	bytes, err := humanize.ParseBytes(amount)
	switch bare, _ := strconv.ParseFloat(amount, 64); {
	case err != nil:
		return fmt.Errorf("%q is not a size such as 500MB or 20GB", text)
	case strings.Contains(amount, ","): // the library would drop it, and read 1,5GB as 15GB
		return fmt.Errorf("%q has a comma, which could mean two things: write it like 1.5GB or 1500MB", text)
	case bare > 0 && bare < humanize.KByte: // surely not bytes, and a quota under one would be no limit
		return fmt.Errorf("%q needs a unit, as in %[1]sMB or %[1]sGB", text)
	}
	*s = size(bytes)
	return nil
}
