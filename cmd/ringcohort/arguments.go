package main

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
)

var negativeNumber = regexp.MustCompile(`^-[0-9]`)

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
