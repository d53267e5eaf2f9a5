package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Lookups describes new clients' searches for a cohort. The spreads are of those that found it.
type Lookups struct {
	Tried      int    `json:"tried"`
	Found      int    `json:"found"`
	Hops       Spread `json:"hops"`
	Ms         Spread `json:"ms"`
	Links      Spread `json:"links"`
	ProofBytes Spread `json:"proof_bytes"`
	ReplyBytes Spread `json:"reply_bytes"`
}

func (l *Lookups) String() string {
	return fmt.Sprintf("%d of %d found; p50/p99/max: %v hops, %v ms, proofs of %v links and %v bytes, %v bytes in all",
		l.Found, l.Tried, l.Hops, l.Ms, l.Links, l.ProofBytes, l.ReplyBytes)
}

// lookupsOf is nil if none began in the span.
func lookupsOf(all []record.Lookup, from, to time.Duration) *Lookups {
	tried := slices.DeleteFunc(slices.Clone(all), func(l record.Lookup) bool { return l.At < from || l.At >= to })
	if len(tried) == 0 {
		return nil
	}
	found := slices.DeleteFunc(slices.Clone(tried), func(l record.Lookup) bool { return !l.Found })
	spread := func(of func(*record.Lookup) int) Spread {
		numbers := make([]int, len(found))
		for i := range found {
			numbers[i] = of(&found[i])
		}
		return SpreadOf(numbers)
	}
	return &Lookups{
		Tried: len(tried), Found: len(found),
		Hops:       spread(func(l *record.Lookup) int { return l.Hops }),
		Ms:         spread(func(l *record.Lookup) int { return int(l.Took.Milliseconds()) }),
		Links:      spread(func(l *record.Lookup) int { return l.Links }),
		ProofBytes: spread(func(l *record.Lookup) int { return l.ProofBytes }),
		ReplyBytes: spread(func(l *record.Lookup) int { return l.ReplyBytes }),
	}
}
