package txnjson

import (
	"cmp"
	"math"
	"net/url"
	"strconv"

	"github.com/lanternfield/ringcohort"
)

// ParseNumber reads a count or an item's id as a URL or a command line gives it.
func ParseNumber(text string, least uint64) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n < least {
		return 0, Invalid("%.40q is not a whole number of at least %d", text, least)
	}
	return n, nil
}

// ParsePage reads which items a URL's query asks for. It gives nil if that is the whole key.
func ParsePage(key string, query url.Values) (page *ringcohort.Op, err error) {
	given := false
	number := func(name string, least uint64) uint64 {
		if !query.Has(name) {
			return 0
		}
		n, bad := ParseNumber(query.Get(name), least)
		if given = true; bad != nil {
			err = cmp.Or(err, Invalid("%s: %s", name, ProblemOf(bad).Message()))
		}
		return n
	}
	count := func(name string) int { return int(min(number(name, 1), math.MaxInt32)) }
	page = &ringcohort.Op{Key: key, Item: number("after", 0), Limit: count("limit"), Before: number("before", 1), Last: count("last")}
	if query.Has("last") && query.Has("after") {
		err = Invalid("last goes with before, and not with after")
	}
	if err != nil || !given {
		return nil, err
	}
	return page, nil
}
