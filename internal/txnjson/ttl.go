package txnjson

import (
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
)

// ParseTTL reads a ttl as a URL or a command line gives it.
func ParseTTL(text string) (time.Duration, error) {
	ttl, err := time.ParseDuration(text)
	if err != nil || !client.ValidTTL(ttl) {
		return 0, Invalid("a ttl is from 1 ms to 10 years, with a unit, such as 500ms, 90s or 24h, and not %.40q", text)
	}
	return ttl, nil
}

// TTLOf is a ttl that was given in milliseconds.
func TTLOf(ms int64) (time.Duration, error) {
	if ms < 1 || ms > ringcohort.MaxTTL.Milliseconds() {
		return 0, Invalid("a ttl is from 1 ms to 10 years, and not %d ms", ms)
	}
	return time.Duration(ms) * time.Millisecond, nil
}
